// The part of Fleet that gets gangs, and gets in their way.
#include <algorithm>

#include "fleet.h"

namespace tidelock::leases::fuzzer {

Bytes Fleet::member(std::uint64_t pool, std::uint64_t index) const {
  return fmt::format("{}g{}/{}", mix_.stem, pool, index);
}

void Fleet::drive_gang() {
  using enum Stake::Gang;
  const auto is_live = [&](const StakePtr& stake) {
    return stake && !stake->has_ended && state().tables.find(stake->handle.token) != nullptr;
  };
  StakePtr& lease = drivers_[dice_.below(drivers_.size())];
  if (!is_live(lease) || (lease->gang == kGranted && dice_.one_in(3))) lease = nullptr;
  for (int tries = 0; tries < 20 && lease == nullptr; ++tries) {
    const StakePtr next = pick(Stake::Kind::kLease);
    if (is_live(next) && next->limit == kExclusive && next->gang == kNone) lease = next;
  }
  if (lease == nullptr) {
    Ask ask = blank();
    ask.names = {dice_.coin() ? name() : fmt::format("{}j{}", mix_.stem, dice_.below(20))};
    ask.terms = {terms().ttl};
    return write(ask, Acquire{ask.names[0], ask.secrets[0], ask.terms});
  }

  const Ask ask{.runner = lease->runner, .stake = lease};
  const auto step = [&](auto next) {
    write(ask, GangStep{lease->handle, lease->plan.digest, next});
  };
  if (lease->gang == kNone || (lease->gang == kEnded && dice_.coin())) return begin_gang(ask);
  if (lease->parts_sent < lease->plan.parts.size())
    return step(lease->plan.parts[lease->parts_sent++]);
  if (dice_.one_in(30)) return step(GangStep::Cancel{});
  if (dice_.one_in(30)) return step(GangStep::Begin{lease->plan.size, 5000 * dice_.millis(2)});
  if (dice_.one_in(mix_.gangs_renewal_odds)) return write(ask, Renew{lease->handle});
  step(GangStep::Confirm{});
}

void Fleet::begin_gang(Ask ask) {
  Stake& lease = *ask.stake;
  std::set<Bytes> names;
  if (mix_.large_gang > 0 && dice_.coin()) {
    const std::uint64_t pool = dice_.below(3);
    for (auto i = dice_.one_in(3) ? dice_.below(mix_.large_gang) : 0; i < mix_.large_gang; ++i)
      names.insert(member(pool, i));
  } else {
    for (auto left = 1 + dice_.below(dice_.one_in(6) ? 140 : 5); left > 0; --left)
      names.insert(name());
  }
  names.erase(lease.name);
  if (names.empty()) return;
  if (lease.gang == Stake::Gang::kNone || dice_.coin()) {
    lease.members = {names.begin(), names.end()};
    require(!plan_gang(lease.members, lease.plan), "the fuzzer's gangs are valid");
  }
  lease.parts_sent = 0;
  lease.gang = Stake::Gang::kAsked;
  const Millis wait = dice_.one_in(3) ? 0ms : 1ms + dice_.millis(20'000);
  write(ask, GangStep{lease.handle, lease.plan.digest, GangStep::Begin{lease.plan.size, wait}});
}

// Waits behind one of a gang's members, is a rival of its lease, or revokes that.
void Fleet::harass_gang() {
  const StakePtr lease = drivers_[dice_.below(drivers_.size())];
  if (lease == nullptr || lease->members.empty()) return;
  if (dice_.coin()) return acquire(lease->members[dice_.below(lease->members.size())], true);
  if (lease->gang == Stake::Gang::kGranted && dice_.coin()) return write({}, Revoke{lease->name});
  // This is mostly refused at its first name. It then makes the lease yield, yet leaves it there.
  Ask ask = blank();
  const StakePtr& other = drivers_[dice_.below(drivers_.size())];
  ask.names = {other != nullptr && other != lease ? other->name : name(), lease->name};
  if (lease->members.size() % 2 == 0) ask.names[0] = lease->members.front();
  ask.secrets.push_back({dice_.bits()});
  ask.terms = {kMinTtl};
  write(ask, AcquireSome{{ask.names}, ask.secrets, ask.terms});
}

}  // namespace tidelock::leases::fuzzer
