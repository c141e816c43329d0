#include "leases/tables/claim_table.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "leases/admission/validation.h"
#include "leases/containers/snapshot_format.h"
#include "wire/nib.h"

namespace tidelock::leases {
namespace {

Position end_of_run(Position position) {
  return static_cast<Position>((position / ExpiryIndex::kRun + 1) * ExpiryIndex::kRun);
}

[[gnu::flatten]] void save_with_deadline(Bytes& out, Position position, const Claim& claim,
                                         LeaseTime deadline) {
  constexpr std::size_t kMaxFraming = 160;
  std::array<char, kMaxFraming + kMaxHost + kMaxName + kMaxValue> record;
  wire::Nib pen{record.data()};
  const Provenance& from = claim.provenance;
  wire::put(pen, from.empty() ? RecordKind::kClaim : RecordKind::kClaimFrom);
  wire::put(pen, position);
  if (!from.empty())
    wire::put(pen, SavedProvenance{from.host().view(), from.second(), from.has_gang()});
  put(pen, claim.name->text);
  boost::pfr::for_each_field(
      static_cast<const ClaimState&>(claim), [&]<class Field>(const Field& field) {
        if constexpr (std::same_as<Field, LeaseTime>) {
          if (&field == &claim.deadline) return put(pen, deadline);
          if (&field == &claim.active_until && claim.granted() && claim.stage != Stage::kAdopting)
            return put(pen, LeaseTime{});
        }
        put(pen, field);
      });
  out.append(record.data(), pen.next - record.data());
}

}  // namespace

void save(Bytes& out, Position position, const Claim& claim) {
  save_with_deadline(out, position, claim, claim.deadline);
}

void save_unamended(Bytes& out, Position position, const Claim& claim) {
  save_with_deadline(out, position, claim, claim.unamended_deadline());
}

void prefetch_to_save(const Claim& claim) {
  prefetch_line(claim.name);
  claim.value.prefetch();
}

const Claim& ClaimTable::add(Name& name, ClaimState&& state, Provenance&& provenance) {
  return index(rows_.add_made([&] {
    return Claim{std::move(state), &name, std::move(provenance)};
  }));
}

const Claim& ClaimTable::index(const Claim& claim) {
  Name& name = *claim.name;
  by_token_.insert(claim);
  filter_.add(claim.token);
  count(claim);
  if (claim.stage == Stage::kCordon) [[unlikely]] {
    if (!name.wait_queue) name.wait_queue = std::make_unique<WaitQueue>();
    name.wait_queue->set_cordon(&claim);
    return claim;
  }
  if (claim.granted()) {
    name.holders.add(claim);
    return claim;
  }
  if (claim.alarm != kNoAlarm) alarms_.emplace(std::pair(claim.alarm, claim.token), &claim);
  waiters_by_owner_.add(claim.owner);
  if (claim.in_gang()) members_queued_.add(claim.owner);
  if (!name.wait_queue) name.wait_queue = std::make_unique<WaitQueue>();
  name.wait_queue->insert(claim);
  waiters_.insert(claim);
  return claim;
}

void ClaimTable::count(const Claim& claim) {
  expiries_.note(Table<Claim>::position_of(claim), sweep_time(claim));
  if (claim.unrecorded) unrecorded_.insert(Table<Claim>::position_of(claim));
  by_owner_.add(claim.owner);
  count_members(claim, 1);
}

void ClaimTable::count_members(const Claim& claim, int change) {
  if (!claim.in_gang()) [[likely]]
    return;
  change > 0 ? member_rows_.add(claim.owner, change) : member_rows_.remove(claim.owner, -change);
  const auto entry = members_owned_.try_emplace({claim.client, claim.owner}).first;
  entry->second += change;
  if (entry->second == 0) members_owned_.erase(entry);
}

std::uint32_t ClaimTable::members_owned(ClientId gang, PrincipalId owner) const {
  const auto found = members_owned_.find({gang, owner});
  return found != members_owned_.end() ? static_cast<std::uint32_t>(found->second) : 0;
}

// A gang ends with its lease. Until it is granted, it also ends with any of its places.
void ClaimTable::end_gang_without(const Claim& claim) {
  const Gang* gang = claim.in_gang() ? gangs_.find(claim.client) : gangs_.of_lease(claim.token);
  if (gang == nullptr || (claim.in_gang() && !gang->is_pending())) return;
  gangs_.end(*gang, claim.in_gang() ? GangEnding::kCleared : GangEnding::kExpired);
}

void ClaimTable::remove(const Claim& claim) {
  if (claim.in_gang() || claim.provenance.has_gang()) [[unlikely]] {
    end_gang_without(claim);
  }
  Name& name = *claim.name;
  if (claim.stage == Stage::kCordon) [[unlikely]] {
    name.wait_queue->set_cordon(nullptr);
    if (name.wait_queue->unused()) name.wait_queue.reset();
  } else if (claim.granted()) {
    name.holders.remove(claim);
  } else {
    if (claim.reserved()) reservations_.remove(claim.token);
    waiters_.erase(claim);
    name.wait_queue->erase(claim);
    if (name.wait_queue->unused()) name.wait_queue.reset();
    waiters_by_owner_.remove(claim.owner);
    if (claim.in_gang()) members_queued_.remove(claim.owner);
    if (claim.alarm != kNoAlarm) alarms_.erase({claim.alarm, claim.token});
  }
  if (claim.unrecorded) unrecorded_.erase(Table<Claim>::position_of(claim));
  by_owner_.remove(claim.owner);
  count_members(claim, -1);
  by_token_.erase(claim);
  filter_.remove(claim.token);
  rows_.remove(claim);
}

void ClaimTable::forget_if_unused(Name& name) {
  if (name.holders.empty() && !name.wait_queue) names_.erase(name);
}

void ClaimTable::extend(const Claim& claim, LeaseTime deadline) {
  if (deadline <= claim.deadline) return;
  if (claim.granted()) [[likely]] {
    overdue_.renewed += claim.deadline <= now_ ? 1 : 0;
    if (claim.challenge().has_begun()) [[unlikely]]
      rows_.edit(claim).alarm = {};
  }
  // The limit is tested first so that renewing an exclusive lease does not read its name.
  if (claim.limit > kExclusive && claim.granted() && claim.name->holders.sharers() != nullptr) {
    auto& by_deadline = claim.name->holders.sharers()->by_deadline;
    by_deadline.erase({claim.deadline, claim.token});
    by_deadline.emplace(std::pair(deadline, claim.token), &claim);
  }
  (claim.granted() ? rows_.amend(claim) : rows_.edit(claim)).deadline = deadline;
}

void ClaimTable::rewrite(const Claim& holder, absl::FunctionRef<void(ClaimState&)> change) {
  holder.name->holders.remove(holder);
  by_owner_.remove(holder.owner);
  count_members(holder, -1);
  change(rows_.edit(holder));
  count_members(holder, 1);
  by_owner_.add(holder.owner);
  holder.name->holders.add(holder);
}

void ClaimTable::set_unrecorded(const Claim& claim, bool unrecorded) {
  if (unrecorded == claim.unrecorded) return;
  const Position position = Table<Claim>::position_of(claim);
  rows_.edit(claim).unrecorded = unrecorded;
  unrecorded ? unrecorded_.insert(position) : unrecorded_.erase(position);
  if (sweep_time(claim) != LeaseTime::max()) expiries_.note(position, sweep_time(claim));
}

void ClaimTable::set_alarm(const Claim& waiter, LeaseTime alarm) {
  if (alarm == waiter.alarm) return;
  if (waiter.alarm != kNoAlarm) alarms_.erase({waiter.alarm, waiter.token});
  rows_.edit(waiter).alarm = alarm;
  if (waiter.alarm != kNoAlarm) alarms_.emplace(std::pair(waiter.alarm, waiter.token), &waiter);
}

void ClaimTable::move_in_queue(const Claim& waiter, Stage stage, LeaseTime active_until) {
  if (stage == waiter.stage && active_until == waiter.active_until) return;
  if (waiter.in_gang() && stage != waiter.stage)
    gangs_.note_offer(waiter.client, stage == Stage::kCalled);
  const LeaseTime old_end = waiter.end();
  waiter.name->wait_queue->erase(waiter);
  Claim& moved = rows_.edit(waiter);
  moved.stage = stage;
  moved.active_until = active_until;
  waiter.name->wait_queue->insert(waiter);
  if (waiter.end() < old_end) expiries_.note(Table<Claim>::position_of(waiter), waiter.end());
}

bool ClaimTable::awaits_victim(const Claim& waiter) const {
  const Reservation* reservation = waiter.reserved() ? reservations_.find(waiter.token) : nullptr;
  if (reservation == nullptr) return false;
  const std::optional<Token> named = reservation->victim;
  const Claim* victim =
      named && named != kNoNewVictim ? find(*named) : waiter.name->holders.front();
  if (victim == nullptr || victim->name != waiter.name || !victim->granted()) return false;
  // An expired holder was not revoked, but until it is removed it can hide some that were.
  return victim->token < waiter.token && (victim->revoked || !named);
}

bool ClaimTable::is_due(Alarms::const_iterator alarm) const {
  if (alarm == alarms_.end()) return false;
  const LeaseTime time = alarm->first.first;
  return time <= (time < LeaseTime(kByHorizon) ? LeaseTime(now_) : now_.horizon + kByHorizon);
}

ClaimTable::Alarms::const_iterator ClaimTable::next_alarm() const {
  return is_due(alarms_.begin()) ? alarms_.begin()
                                 : alarms_.lower_bound({LeaseTime(kByHorizon), Token{}});
}

const Claim* ClaimTable::ringing() const {
  if (alarms_.empty()) return nullptr;
  const auto next = next_alarm();
  return is_due(next) ? next->second : nullptr;
}

// As in Lookahead, each link of the chain is fetched for all the alarms before the next link.
void ClaimTable::prefetch_ringing() const {
  absl::InlinedVector<const Claim*, kAlarmsPrefetched> waiters;
  for (auto next = next_alarm(); is_due(next) && waiters.size() < kAlarmsPrefetched; ++next) {
    prefetch_row(waiters.emplace_back(next->second));
  }
  for (const Claim* waiter : waiters) prefetch_row(waiter->name);
  for (const Claim* waiter : waiters) {
    prefetch_row(waiter->name->wait_queue.get());
    waiter->name->text.prefetch();
    if (!waiter->name->holders.empty()) prefetch_row(waiter->name->holders.front());
  }
  PrefetchBurst burst;
  for (const Claim* waiter : waiters) {
    waiter->name->wait_queue->prefetch();
    if (const Claim* holder = waiter->name->holders.front())
      by_token_.prefetch(holder->token, burst);
  }
  burst.issue();
}

LeaseTime ClaimTable::sweep_time(const Claim& claim) const {
  if (!claim.unrecorded) return claim.end();
  return version_ == nopaxos::kVersion1 ? LeaseTime{} : LeaseTime::max();
}

ExpiryIndex::Finding ClaimTable::read_run(Position first, LeaseTime now) const {
  ExpiryIndex::Finding finding;
  if (version_ == nopaxos::kVersion1) {
    rows_.each_among(first, ExpiryIndex::kRun, [&](const Claim& claim, bool exists) {
      finding.add(exists ? sweep_time(claim) : LeaseTime::max(), now);
    });
    return finding;
  }
  // The same, with no branch on holes and marks.
  rows_.each_among(first, ExpiryIndex::kRun, [&](const Claim& claim, bool exists) {
    const auto is_left_out = static_cast<Duration::rep>(int{exists} <= int{claim.unrecorded});
    const Duration::rep end = claim.end().time_since_epoch().count();
    finding.add(LeaseTime(Duration((end | -is_left_out) & Duration::max().count())), now);
  });
  return finding;
}

// A dead fleet's leases expire one to a run. Each would miss the cache for its run, its token, its
// name and that name's bucket, one after the other.
void ClaimTable::prefetch_due_runs(Position first, LeaseTime now, bool to_sweep) {
  if (prefetched_due_.covers(first) && now == prefetched_at_) return;
  ExpiryIndex::Runs room{};
  const std::span runs = expiries_.look_ahead(now, first, room);
  if (runs.empty()) return;
  prefetched_due_ = {runs.front(), end_of_run(runs.back())};
  prefetched_at_ = now;
  PrefetchBurst burst;
  for (const Position run : runs) {
    rows_.prefetch_way_to(run, burst);
    if (!to_sweep) burst.add_line(unrecorded_.word_of(run));
  }
  burst.issue();
  for (const Position run : runs) rows_.prefetch_among(run, ExpiryIndex::kRun);
  if (!to_sweep) return;
  Swept due;
  for (const Position run : runs) {
    if (due.size() + ExpiryIndex::kRun > kSweptAtOnce) break;
    prefetched_due_.end = end_of_run(run);
    read_run(run, now).each_due([&](unsigned row) { due.push_back(&rows_.known_at(run + row)); });
  }
  prefetch_to_sweep(due);
}

const Claim* ClaimTable::first_to_sweep(LeaseTime now, std::size_t& misses) {
  const std::optional first = expiries_.first_due(now, misses, [&](Position run) {
    prefetch_due_runs(run, now, /*to_sweep=*/true);
    return read_run(run, now);
  });
  if (first && version_ >= nopaxos::kVersion2) ++misses;  // Its run will be read again.
  return first ? rows_.at(*first) : nullptr;
}

std::size_t ClaimTable::put_off(LeaseTime now, std::size_t& misses, std::size_t runs) {
  if (runs == 0) return 0;
  std::size_t marked = 0;
  std::ignore = expiries_.first_due(now, misses, [&](Position run) {
    prefetch_due_runs(run, now, /*to_sweep=*/false);
    ExpiryIndex::Finding finding = read_run(run, now);
    if (finding.due == 0) return finding;
    finding.each_due([&](unsigned row) { set_unrecorded(rows_.known_at(run + row), true); });
    ++misses;                              // It was not read in vain.
    if (++marked < runs) finding.due = 0;  // So the search goes on.
    return finding;
  });
  return marked;
}

const Claim* ClaimTable::first_unrecorded() {
  if (unrecorded_.empty()) {
    prefetched_unrecorded_ = {};
    return nullptr;
  }
  const Position first = unrecorded_.lowest();
  if (!prefetched_unrecorded_.covers(first)) {
    Swept next;
    for (std::optional at = first; at && next.size() < kSweptAtOnce;
         at = unrecorded_.next_after(*at)) {
      next.push_back(&rows_.known_at(*at));
      prefetched_unrecorded_ = {first, *at + 1};
    }
    prefetch_to_sweep(next);
  }
  return rows_.at(first);
}

void ClaimTable::prefetch_to_sweep(const Swept& claims) const {
  for (const Claim* claim : claims) prefetch_aligned_row(claim);
  PrefetchBurst burst;
  for (const Claim* claim : claims) {
    by_token_.prefetch(claim->token, burst);
    prefetch_to_remove(*claim, burst);
  }
  burst.issue();
  for (const Claim* claim : claims) names_.prefetch_to_erase(*claim->name, burst);
  burst.issue();
}

}  // namespace tidelock::leases
