// The part of WaitQueues that lets an overdue lease yield to a rival. See
// journal/doubt-and-rivals.md.
#include <algorithm>

#include "leases/machine/wait_queues.h"

namespace tidelock::leases {
namespace {

// A crowd of rivals makes no more work than one that calls this often.
constexpr Millis kShortestCredit = 100ms;
constexpr std::size_t kFreeHolders = 8;  // To credit more of one name's holders takes a step.

bool should_have_renewed(const Claim& lease, LeaseTime now) {
  return lease.deadline - kRenewalLead <= now;
}

}  // namespace

bool WaitQueues::is_open_to_challenge(const Claim& holder) const {
  return now_.in_doubt() && should_have_renewed(holder, now_);
}

void WaitQueues::challenge(ByteView name, std::uint16_t limit) {
  const Name* found = now_.in_doubt() ? claims_.names().find(name) : nullptr;
  if (found != nullptr && !found->admits(limit)) hear_rival(*found);
}

void WaitQueues::challenge_for(const Claim& waiter) {
  if (now_.in_doubt() && waiter.stage == Stage::kWaiting && is_blocked(waiter))
    hear_rival(*waiter.name);
}

void WaitQueues::press(const Claim& member) {
  challenge_for(member);
  advance(*member.name);
}

void WaitQueues::hear_rival(const Name& name) {
  if (name.cordon() != nullptr) return;  // No rival could have the name.
  // Doubt keeps a silent gang's places too, but not a name that it would leave idle.
  if (const Claim* member = name.wait_queue ? name.wait_queue->called_member() : nullptr) {
    const Gang* gang = claims_.gangs().find(member->client);
    if (gang != nullptr && gang->is_pending() && gang->lapses_at <= now_)
      claims_.gangs().end(*gang, GangEnding::kLapsed);
  }
  const Claim* first = first_lease_of(name);
  if (first == nullptr || !credit(*first) || name.holders.sharers() == nullptr) return;
  std::size_t seen = 0;
  for (const auto& [key, holder] : name.holders.sharers()->by_deadline) {
    if (!should_have_renewed(*holder, now_) || (++seen == kFreeHolders && !take_step(name))) return;
    credit(*holder);
  }
}

// Returns whether the call counted.
bool WaitQueues::credit(const Claim& lease) {
  if (!should_have_renewed(lease, now_)) return false;
  const Challenge old = lease.challenge();
  if (old.has_begun() && old.since_heard(now_) < kShortestCredit) return false;
  claims_.set_challenge(lease, old.has_begun()
                                   ? old.after_call(now_)
                                   : Challenge(now_, principals_.rival_time(lease.owner)));
  return true;
}

const Claim* WaitQueues::first_lease_of(const Name& name) const {
  const Claim* holder = name.first_to_expire();
  const Claim* lease = holder != nullptr ? claims_.governor_of(*holder) : nullptr;
  return lease != nullptr && lease->granted() ? lease : nullptr;
}

// Nobody can renew a revoked lease, so its rivals have nothing to prove.
bool WaitQueues::end_overdue(Name& name) {
  const Claim* lease = now_.in_doubt() && name.cordon() == nullptr ? first_lease_of(name) : nullptr;
  if (lease == nullptr || now_ < lease->deadline) return false;
  if (!(lease->revoked || lease->challenge().is_won()) || !take_step(name)) return false;
  // A gang's lease has another name. That name's own waiters find it free with their next calls.
  Name& leases_name = *lease->name;
  claims_.count_yield();
  expire(*lease);
  if (&leases_name != &name) claims_.forget_if_unused(leases_name);
  make_room(name);
  return true;
}

}  // namespace tidelock::leases
