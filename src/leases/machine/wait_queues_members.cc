// The part of WaitQueues that calls gangs' members, and takes them out of the way.
#include <algorithm>

#include "leases/machine/wait_queues.h"

namespace tidelock::leases {
namespace {

// A member is exclusive, so at most one holds the name or has it kept.
const Claim* member_with(const Name& name) {
  if (const Claim* holder = name.holders.front()) return holder->in_gang() ? holder : nullptr;
  return name.wait_queue ? name.wait_queue->called_member() : nullptr;
}

bool has_offer(const Gang* gang) {
  return gang != nullptr && gang->stage == GangStage::kWaiting && gang->ready == gang->size;
}

}  // namespace

const Claim* WaitQueues::member_of(const Gang& gang, ByteView name) const {
  const Name* found = claims_.names().find(name);
  if (found == nullptr) return nullptr;
  const Claim* holder = found->holders.front();
  const Claim* claim = holder != nullptr && holder->client == gang.id
                           ? holder
                           : claims_.find_waiter(*found, gang.id);
  return claim != nullptr && claim->in_gang() ? claim : nullptr;
}

const Claim* WaitQueues::resting_waiter_of(const Gang& gang) const {
  if (version_ < nopaxos::kVersion4 || gang.stage != GangStage::kWaiting || gang.size == 0)
    return nullptr;
  const std::span names = claims_.gangs().names().from(gang.id, gang.next % gang.size);
  const Claim* waiter = names.empty() ? nullptr : member_of(gang, names.front());
  return waiter != nullptr && !waiter->granted() ? waiter : nullptr;
}

// A gang is told once its last name is kept for it. Its offer has no end but its own silence.
void WaitQueues::call_member(const Claim& member) {
  claims_.set_alarm(member, kNoAlarm);
  claims_.move_in_queue(member, Stage::kCalled, kMembersDeadline);
  const Gang* gang = claims_.gangs().find(member.client);
  if (const Claim* waiter = has_offer(gang) ? resting_waiter_of(*gang) : nullptr)
    remind_gang(*waiter, 0);
}

void WaitQueues::remind_gang(const Claim& member, unsigned sent) {
  const Gang* gang = claims_.gangs().find(member.client);
  if (!has_offer(gang) || gang->lapses_at <= now_) return claims_.set_alarm(member, kNoAlarm);
  wakeups_.push_back({member.connection, Offer{gang->lease}});
  remind_again(member, sent + 1);
}

bool WaitQueues::is_left_over(const Claim& claim) const {
  if (!claim.in_gang() || version_ < nopaxos::kVersion3) return false;
  const Gang* gang = claims_.gangs().find(claim.client);
  if (gang == nullptr) return false;  // By a damaged snapshot.
  const Claim* lease = claims_.find(gang->lease);
  return gang->is_over() || (lease != nullptr && lease->expired(now_));
}

// A member has no handle. Once it is granted, its secret holds the lowest revision that a cause can
// have if the member has yet to follow it.
void WaitQueues::follow_adoptions(const Gang& gang, const Claim& member) {
  const GangCause* transfer = gang.transfer_that_ended(member.token);
  const bool ended_at_version_2 = transfer == nullptr && member.token < gang.lease;
  if (!member.held() || ended_at_version_2) return;
  for (const GangCause& cause : gang.causes) {
    if (&cause == transfer) return;
    if (cause.kind != GangCause::Kind::kHeld || cause.revision.value < member.secret.value)
      continue;
    const PrincipalId adopter = cause.principal.value_or(member.owner);
    if (adopter == member.owner && cause.host == member.provenance.host().view()) continue;
    const AuditContext::Reenacting acting(audit_, adopter, cause.host, cause.date);
    claims_.rewrite(member, [&](ClaimState& state) {
      state.owner = adopter;
      state.secret = {cause.revision.value + 1};
    });
    claims_.set_provenance(member, audit_.provenance(), /*has_gang=*/false);
    history_.record(Change::Kind::kGranted, member, member.token);
  }
}

void WaitQueues::drop_member(const Claim& member) {
  using enum GangCause::Kind;
  const Gang& gang = *claims_.gangs().find(member.client);
  follow_adoptions(gang, member);
  // A member that has not followed a transfer ended then, whatever became of the gang afterwards.
  const GangCause* transfer = gang.transfer_that_ended(member.token);
  const auto record = [&](Change::Kind kind, const GangCause& cause) {
    const WallTime date = (transfer != nullptr ? *transfer : cause).date;
    const AuditContext::Reenacting acting(audit_, cause.principal, cause.host, date);
    history_.record(kind, member);
  };
  if (const GangCause* cause = gang.last_cause(kRevoked); cause != nullptr && !member.revoked)
    record(Change::Kind::kRevoked, *cause);
  const auto kind =
      gang.ending == GangEnding::kReleased ? Change::Kind::kReleased : Change::Kind::kExpired;
  if (const GangCause* cause = gang.last_cause(kEnded)) {
    record(kind, *cause);
  } else {  // Version 2 kept no causes.
    const AuditContext::Acting acting(audit_, member.owner, member.provenance.host());
    history_.record(kind, member);
  }
  claims_.remove(member);
}

void WaitQueues::pass_left_overs(Name& name, std::size_t most) {
  const Claim* first = name.first_waiter(now_);
  if (first == nullptr || !is_left_over(*first)) return;
  begin_request();
  make_room(name);
  for (; most > 0 && is_being_cleared(name, kShared); --most)
    claims_.remove(*name.first_waiter(now_));
  settle(name);
}

bool WaitQueues::is_being_cleared(const Name& name, std::uint16_t limit) const {
  const Claim* first = name.admits(limit) ? name.first_waiter(now_) : nullptr;
  return first != nullptr && is_left_over(*first);
}

// It drops at most one member, so it need not wait for a step.
void WaitQueues::make_room_of_gangs(Name& name) {
  const Claim* member = member_with(name);
  const Gang* gang = member != nullptr ? claims_.gangs().find(member->client) : nullptr;
  if (gang == nullptr) return;
  if (is_left_over(*member)) {
    take_step(name);
    // Watchers hear of the lease's end before any member's. Its own waiters have their alarm.
    if (const Claim* lease =
            member->granted() && !gang->is_over() ? claims_.find(gang->lease) : nullptr) {
      Name& leases_name = *lease->name;
      expire(*lease);
      if (&leases_name != &name) claims_.forget_if_unused(leases_name);
    }
    return drop_member(*member);
  }
  // A granted gang's member is no longer a waiter, though it may have yet to get its token.
  if (member->granted() || !gang->is_pending() || !name.wait_queue->overrules(*member, now_))
    return;
  take_back(*member);
}

const Claim* WaitQueues::member_that_passed(const Claim& waiter) const {
  const Claim* member = waiter.name->wait_queue->called_member();
  if (member == nullptr || version_ < nopaxos::kVersion3 || !WaitQueue::precedes(waiter, *member))
    return nullptr;
  const Gang* gang = claims_.gangs().find(member->client);
  return gang != nullptr && gang->is_pending() ? member : nullptr;
}

void WaitQueues::take_back(const Claim& member) {
  const Gang& gang = *claims_.gangs().find(member.client);
  claims_.move_in_queue(member, Stage::kWaiting, kMembersDeadline);
  if (!gang.waits && version_ >= nopaxos::kVersion3)
    claims_.gangs().refuse(gang, member.name->text);
}

// A lone waiter does not depend on the work on a dead holder's gang. A waiting gang does, or its
// thousands of alarms would ring in every TTL.
LeaseTime WaitQueues::next_vacancy(const Name& name, const Claim& waiter) const {
  const Claim* holder = name.first_to_expire();
  if (holder != nullptr && !waiter.in_gang() && version_ >= nopaxos::kVersion3)
    holder = claims_.governor_of(*holder);
  return holder != nullptr ? holder->deadline : kNoAlarm;
}

}  // namespace tidelock::leases
