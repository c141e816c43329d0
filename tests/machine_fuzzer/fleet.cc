#include "fleet.h"

#include <algorithm>
#include <utility>

#include "leases/admission/traits.h"
#include "leases/operations/relay.h"

namespace tidelock::leases::fuzzer {
namespace {

using enum Stake::Kind;
constexpr std::size_t kMostStakes = 400;
constexpr std::size_t kMostRecent = 8;

}  // namespace

std::vector<Ask> Fleet::next_batch() {
  if (!is_ready()) {
    set_up();
    return std::exchange(batch_, {});
  }
  for (std::size_t left = dice_.below(mix_.requests_in_a_slot); left > 0; --left) ask_anything();
  return std::exchange(batch_, {});
}

Slot::Call Fleet::call_of(const Ask& ask) const {
  return {runners_[ask.runner].caller, wire::encode(ask.request)};
}

bool Fleet::take(const Ask& ask, const Result& result) {
  Runner& runner = runners_[ask.runner];
  if (const auto* registered = std::get_if<Registered>(&result))
    runner = {runner.caller, registered->client};
  if (const auto* principal = std::get_if<Principal>(&result)) {
    credentials_.resize(std::max<std::size_t>(credentials_.size(), principal->name[1] - '0' + 1));
    credentials_[principal->name[1] - '0'] = principal->credential;
  }
  const auto* failed = std::get_if<Failed>(&result);
  if (failed != nullptr && (failed->reason == Failed::Reason::kUnknownClient ||
                            (failed->reason == Failed::Reason::kDenied && dice_.one_in(4)))) {
    runner.must_register = true;
  }
  const auto* write = std::get_if<Write>(&ask.request);
  if (write == nullptr || failed != nullptr) return true;
  return !std::holds_alternative<Recorded>(result) &&
         answered_.emplace(write->client, write->number).second;
}

void Fleet::add(StakePtr stake) {
  if (stakes_.size() == kMostStakes)
    stakes_.erase(stakes_.begin(), stakes_.begin() + kMostStakes / 2);
  stakes_.push_back(std::move(stake));
}

void Fleet::end_all() {
  for (const StakePtr& stake : stakes_) stake->has_ended = true;
  std::ranges::fill(drivers_, nullptr);
}

Bytes Fleet::name() {
  if (mix_.large_gang > 0 && dice_.one_in(20)) {
    const std::uint64_t pool = dice_.below(3);
    return member(pool, dice_.below(mix_.large_gang));
  }
  return fmt::format("{}/{}", mix_.stem, dice_.below(mix_.names));
}

Terms Fleet::terms() {
  const bool is_shared = dice_.below(4) < mix_.shared_in_4;
  return {kMinTtl + dice_.millis(mix_.ttl_range),
          is_shared ? dice_.one_of<std::uint16_t>({2, 3, 4, kShared, kShared}) : kExclusive,
          value()};
}

Bytes Fleet::value() {
  return Bytes(mix_.has_long_values ? kMaxValue - dice_.below(2) : dice_.below(40), 'v');
}

// It favours recent stakes, and those with gangs.
StakePtr Fleet::pick(Stake::Kind kind) {
  if (dice_.one_in(3)) {
    const auto with_gang = std::find_if(stakes_.rbegin(), stakes_.rend(), [&](const StakePtr& it) {
      return it->gang == Stake::Gang::kGranted && it->kind == kind && !it->has_ended &&
             !dice_.one_in(3);
    });
    if (with_gang != stakes_.rend()) return *with_gang;
  }
  for (int tries = 0; tries < 12 && !stakes_.empty(); ++tries) {
    const StakePtr& stake = stakes_.rbegin()[dice_.below(1 + dice_.below(stakes_.size()))];
    if (stake->kind == kind && (!stake->has_ended || dice_.one_in(20))) return stake;
  }
  return nullptr;
}

Ask Fleet::blank() { return {.runner = dice_.below(runners_.size()), .secrets = {{dice_.bits()}}}; }

std::optional<Ask> Fleet::use(Stake::Kind kind) {
  Ask ask = blank();
  ask.stake = pick(kind);
  if (ask.stake == nullptr) return std::nullopt;
  if (!dice_.one_in(8)) ask.runner = ask.stake->runner;
  return ask;
}

void Fleet::write(Ask ask, Operation operation) {
  ask.operation = operation;
  const bool can_be_wrapped =
      std::visit([]<class One>(const One&) { return std::constructible_from<LeaseOperation, One>; },
                 operation);
  if (can_be_wrapped && dice_.one_in(4 * mix_.rare_odds)) {
    const StakePtr term = dice_.coin() ? pick(kLease) : nullptr;
    operation = on_condition(term ? Condition{term->name, term->handle.token} : Condition{},
                             std::move(operation));
    if (term == nullptr) operation = Relay{LeaseOperation(*wrapped_in(operation)), {}, {}, host()};
  }
  Runner& runner = runners_[ask.runner];
  if (mix_.churn > 0 && dice_.one_in(300))
    runner.unacknowledged = dice_.coin() ? 1 : 1 + dice_.below(600);
  ++runner.number;
  const std::uint64_t behind =
      std::min(runner.number.value, runner.unacknowledged + dice_.below(3));
  ask.request = Write{runner.id, runner.number, {runner.number.value - behind}, operation};
  if (recent_.size() == kMostRecent) recent_.erase(recent_.begin());
  recent_.push_back(ask);
  batch_.push_back(std::move(ask));
}

// The keys are so few that they are often used again, with the same request or another.
void Fleet::write_with_key(Ask ask, LeaseOperation operation) {
  const IdempotencyKey key{{{dice_.below(300)}, {1}},
                           {(std::uint64_t{1} << 52) + dice_.below(2)},
                           {dice_.below(2)},
                           {dice_.below(2)}};
  write(std::move(ask), Relay{std::move(operation), key});
}

void Fleet::ask_anything() {
  Ask ask = blank();
  if (runners_[ask.runner].must_register && !dice_.one_in(4)) return register_again(ask);
  if (dice_.below(4000) < mix_.churn) return administer();
  if (dice_.below(10) < mix_.records_in_10) return write_records();
  if (const bool leaves = dice_.below(1000) < mix_.churn; leaves || dice_.one_in(12)) {
    ask.request = leaves ? Goodbye{runners_[ask.runner].id} : any_read();
    return batch_.push_back(ask);
  }
  if (dice_.one_in(30)) return send_copy();
  if (dice_.below(8) < mix_.gangs_in_8) return drive_gang();
  if (dice_.one_in(mix_.is_stormy ? 2 : 40)) return harass_gang();
  dice_.one_in(mix_.rare_odds) ? ask_rare() : ask_everyday();
}

// The first runner registers and adds two principals. Then the others register, one in each slot.
void Fleet::set_up() {
  if (runners_.empty() || principals_asked_ == 4) {
    const nopaxos::Credential key = credentials_[dice_.below(credentials_.size())];
    runners_.push_back({{{runners_.size() + 1}, key}});
    return batch_.push_back({runners_.size() - 1, RegisterFrom{{dice_.bits()}, {}, host()}});
  }
  const Bytes name = fmt::format("p{}", 1 + principals_asked_ / 2);
  if (principals_asked_++ % 2 == 1)
    return write({}, Administer{name, Administer::RivalTime{mix_.is_stormy ? 0s : 4s}});
  Quota quota;
  if (dice_.coin()) quota.leases = 5 + dice_.small(mix_.large_gang > 0 ? 900 : 80);
  if (dice_.one_in(3)) quota.waiters = 2 + dice_.small(60);
  if (mix_.has_odd_limits) {
    if (dice_.coin()) quota.clients = 1 + dice_.small(mix_.runners);
    if (dice_.coin()) quota.results = 1 + dice_.small(30);
    if (dice_.one_in(4)) quota.ttl = kMinTtl + dice_.millis(mix_.ttl_range);
  }
  const Policy policy{{{Right::kAdmin, dice_.coin() ? "" : "n"}}, quota};
  write({}, Administer{name, Administer::Add{policy, fresh_serial(1, 1)}});
}

void Fleet::register_again(Ask ask) {
  if (ask.runner > 0 && dice_.coin())
    runners_[ask.runner].caller.credential = credentials_[dice_.below(credentials_.size())];
  const StakePtr shown = dice_.coin() ? pick_lease_or_waiter() : nullptr;
  std::optional handle = shown ? std::optional(shown->handle) : std::nullopt;
  if (mix_.records_in_10 > 0 && dice_.one_in(4)) handle = anchors_handle(space());
  ask.request = RegisterFrom{{dice_.bits()}, handle, host()};
  batch_.push_back(std::move(ask));
}

void Fleet::administer() {
  const Policy policy{{{dice_.one_in(4) ? Right(dice_.below(2)) : Right::kAdmin,
                        dice_.one_of<const char*>({"", "", "n", "n/1"})}}};
  const Serial serial = fresh_serial(2 + answered_.size(), 1);
  const Bytes name = principal();
  switch (dice_.below(6)) {
    case 0:
      return write({}, Administer{name, Administer::Remove{}});
    case 1:
      return write({}, Administer{name, Administer::Amend{policy}});
    case 2:
      return write({}, Administer{name, Administer::Rotate{dice_.millis(2000), true, serial}});
    case 3: {
      const ShortenWait word{state().registrar.loss(), kMinTtl + dice_.millis(300), dice_.coin()};
      if (dice_.coin()) return write({}, word);
      return write({}, ShortenWaits{word, kMinTtl + dice_.millis(3000)});
    }
    default:
      return write({}, Administer{name, Administer::Add{policy, serial}});
  }
}

void Fleet::send_copy() {
  if (recent_.empty()) return;
  Ask& copy = batch_.emplace_back(recent_[dice_.below(recent_.size())]);
  if (dice_.one_in(4)) std::get<Write>(copy.request).operation = Resolve{};
}

void Fleet::ask_everyday() {
  const std::uint64_t percent = dice_.below(100);
  if (percent < 42 && !dice_.one_in(1 + mix_.reluctance)) return;
  if (percent < 35) return acquire(name(), dice_.coin());
  if (percent < 42) return acquire_several();
  if (percent >= 82) return keep_alive();
  const bool is_for_waiter = percent < 56 || (percent >= 72 && percent < 74);
  std::optional ask = use(is_for_waiter ? kWaiter : kLease);
  if (!ask) return;
  const Stake& stake = *ask->stake;
  if (percent < 56) return write(*ask, Confirm{stake.handle});
  if (percent < 66)
    return write(*ask, Renew{stake.handle, dice_.one_in(4) ? kMinTtl + dice_.millis(3000) : 0ms});
  if (percent < 72) {
    ask->request = Validate{stake.name, stake.handle.token};
    return batch_.push_back(*ask);
  }
  if (stake.gang != Stake::Gang::kGranted || dice_.one_in(5)) write(*ask, Release{stake.handle});
}

void Fleet::acquire(Bytes name, bool may_wait) {
  Ask ask = blank();
  ask.names = {name};
  ask.terms = terms();
  const Millis wait = may_wait ? 1ms + dice_.millis(dice_.one_of({300, 40'000})) : 0ms;
  write(ask, Acquire{std::move(name), ask.secrets[0], ask.terms, wait});
}

void Fleet::acquire_several() {
  Ask ask = blank();
  for (std::size_t left = 1 + dice_.below(dice_.one_of({4, 4, 64})); left > 0; --left) {
    if (Bytes next = name(); std::ranges::count(ask.names, next) == 0) ask.names.push_back(next);
  }
  ask.terms = terms();
  const std::size_t most = std::min<std::size_t>(ask.names.size(), dice_.one_of({3, 16}));
  for (std::size_t more = dice_.below(most); more > 0; --more)
    ask.secrets.push_back({dice_.bits()});
  if (dice_.coin()) return write(ask, AcquireSome{{ask.names}, ask.secrets, ask.terms});
  AcquireAll all{{}, ask.terms};
  for (const Secret secret : ask.secrets)
    all.members.push_back({ask.names[all.members.size()], secret});
  write(ask, all);
}

void Fleet::keep_alive() {
  Ask ask = blank();
  Runner& runner = runners_[ask.runner];
  KeepAlive request{runner.id, ++runner.beat, {}, dice_.small(40) / 17};
  for (std::size_t left = dice_.below(6); left > 0; --left) {
    const StakePtr stake = pick_lease_or_waiter();
    if (stake == nullptr) continue;
    const auto seat = static_cast<Seat>(ask.seats.size());
    request.joins.push_back({seat, stake->handle});
    add_seat(stake->kind == kWaiter ? request.waiters : request.leases, seat);
    ask.seats.push_back(stake);
  }
  if (dice_.coin()) {  // These are empty, or keep what an earlier one put there.
    add_seat(request.leases, static_cast<Seat>(5 + dice_.below(3)));
    add_seat(request.waiters, static_cast<Seat>(ask.seats.size() + dice_.below(3)));
  }
  ask.request = request;
  batch_.push_back(std::move(ask));
}

void Fleet::ask_rare() {
  const std::uint64_t kind = dice_.below(14);
  if (kind < 4 && !dice_.one_in(1 + mix_.reluctance)) return;
  const Ask ask = blank();
  if (kind == 0) return preempt();
  if (kind == 1) return write(ask, Revoke{name()});
  if (kind == 2) return write(ask, ClearWaitQueue{name()});
  if (kind == 3 && dice_.one_in(6))
    return write(ask, Cordon{name(), value().substr(0, kMaxReason)});
  if (kind == 3) return write(ask, Uncordon{name()});
  if (kind == 4) {
    if (dice_.coin())
      return write({}, Administer{principal(), Administer::RivalTime{700 * dice_.millis(3)}});
    Administer::Edit edit{.quotas_set = 0b110};
    edit.quota.leases = 5 + dice_.small(mix_.large_gang > 0 ? 1200 : 120);
    edit.quota.waiters = 2 + dice_.small(mix_.large_gang > 0 ? 800 : 80);
    return write({}, Administer{principal(), edit});
  }
  if (kind > 5) return pass_on();
  const Acquire keyed{
      fmt::format("{}k{}", mix_.stem, dice_.below(4)), {7}, terms(), 3000 * dice_.millis(2)};
  if (dice_.coin()) return write_with_key(ask, keyed);
  if (dice_.coin()) return write_with_key(ask, Preempt{keyed});
  write_with_key(ask, Confirm{{{state().registrar.revision().value - dice_.below(8)}, {7}}});
}

void Fleet::preempt() {
  Ask ask = blank();
  const StakePtr aim = dice_.coin() ? pick(kLease) : nullptr;
  ask.names = {aim ? aim->name : name()};
  ask.terms = terms();
  std::optional victim = aim ? std::optional(aim->handle.token) : std::nullopt;
  if (dice_.one_in(8)) victim = kNoNewVictim;
  write(ask, Preempt{{ask.names[0], ask.secrets[0], ask.terms, 1ms + dice_.millis(8000)}, victim});
}

// Takes a lease one step on its way to another holder, or changes its value.
void Fleet::pass_on() {
  std::optional ask = use(dice_.one_of({kLease, kLease, kTicket, kAdoption}));
  if (!ask) return;
  const Handle handle = ask->stake->handle;
  const Stake::Kind kind = ask->stake->kind;
  if (kind != kLease && dice_.one_in(5)) return write(*ask, Release{handle});
  if (kind == kAdoption) {
    ask->secrets = {handle.secret};
    return write(*ask, Adopt{handle, handle.secret});
  }
  const std::uint64_t way = dice_.below(4);
  if (kind == kLease && way == 0) return write(*ask, Transfer{handle, ask->secrets[0]});
  if (kind == kLease && way == 1) return write(*ask, HandOff{handle});
  if (kind == kLease && way == 2) return write(*ask, SetValue{handle, value()});
  ask->runner = dice_.below(runners_.size());
  if (kind == kLease) return write(*ask, Adopt{handle, ask->secrets[0]});
  write(*ask, Redeem{handle, ask->secrets[0], terms().ttl});
}

}  // namespace tidelock::leases::fuzzer
