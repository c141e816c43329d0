// The part of Lines that calls gangs' members, and takes them out of the way.
#include <algorithm>

#include "leases/machine/lines.h"

namespace tidelock::leases {
namespace {

// A member is exclusive, so at most one holds the name or has it kept.
const Claim* member_with(const Name& name) {
  if (const Claim* holder = name.holders.front()) return holder->in_gang() ? holder : nullptr;
  return name.line ? name.line->called_member() : nullptr;
}

bool has_turn(const Gang* gang) {
  return gang != nullptr && gang->stage == GangStage::kWaiting && gang->ready == gang->size;
}

}  // namespace

const Claim* Lines::member_of(const Gang& gang, ByteView name) const {
  const Name* found = claims_.names().find(name);
  if (found == nullptr) return nullptr;
  const Claim* holder = found->holders.front();
  const Claim* claim =
      holder != nullptr && holder->client == gang.id ? holder : claims_.find_place(*found, gang.id);
  return claim != nullptr && claim->in_gang() ? claim : nullptr;
}

const Claim* Lines::resting_place_of(const Gang& gang) const {
  if (version_ < nopaxos::kVersion4 || gang.stage != GangStage::kWaiting || gang.size == 0)
    return nullptr;
  const std::span names = claims_.gangs().names().from(gang.id, gang.next % gang.size);
  const Claim* place = names.empty() ? nullptr : member_of(gang, names.front());
  return place != nullptr && !place->granted() ? place : nullptr;
}

// A gang is told once its last name is kept for it. Its turn has no end but its own silence.
void Lines::call_member(const Claim& member) {
  claims_.set_alarm(member, kNoAlarm);
  claims_.move_in_line(member, Stage::kCalled, kMembersDeadline);
  const Gang* gang = claims_.gangs().find(member.client);
  if (const Claim* place = has_turn(gang) ? resting_place_of(*gang) : nullptr)
    remind_gang(*place, 0);
}

void Lines::remind_gang(const Claim& member, unsigned sent) {
  const Gang* gang = claims_.gangs().find(member.client);
  if (!has_turn(gang) || gang->lapses_at <= now_) return claims_.set_alarm(member, kNoAlarm);
  wakeups_.push_back({member.connection, YourTurn{gang->lease}});
  remind_again(member, sent + 1);
}

bool Lines::is_left_over(const Claim& claim) const {
  if (!claim.in_gang() || version_ < nopaxos::kVersion3) return false;
  const Gang* gang = claims_.gangs().find(claim.client);
  if (gang == nullptr) return false;  // By a damaged snapshot.
  const Claim* lease = claims_.find(gang->lease);
  return gang->is_over() || (lease != nullptr && lease->expired(now_));
}

// A member has no handle. Once it is granted, its secret holds the lowest revision that a cause can
// have if the member has yet to follow it.
void Lines::follow_adoptions(const Gang& gang, const Claim& member) {
  const GangCause* transfer = gang.transfer_that_ended(member.token);
  const bool ended_at_version_2 = transfer == nullptr && member.token < gang.lease;
  if (!member.held() || ended_at_version_2) return;
  for (const GangCause& cause : gang.causes) {
    if (&cause == transfer) return;
    if (cause.kind != GangCause::Kind::kHeld || cause.revision.value < member.secret.value)
      continue;
    const PrincipalId adopter = cause.principal.value_or(member.owner);
    if (adopter == member.owner && cause.host == member.provenance.host().view()) continue;
    const Witness::Reenacting acting(witness_, adopter, cause.host, cause.date);
    claims_.rewrite(member, [&](ClaimState& state) {
      state.owner = adopter;
      state.secret = {cause.revision.value + 1};
    });
    claims_.set_provenance(member, witness_.provenance(), /*has_gang=*/false);
    history_.record(Change::Kind::kGranted, member, member.token);
  }
}

void Lines::drop_member(const Claim& member) {
  using enum GangCause::Kind;
  const Gang& gang = *claims_.gangs().find(member.client);
  follow_adoptions(gang, member);
  // A member that has not followed a transfer ended then, whatever became of the gang afterwards.
  const GangCause* transfer = gang.transfer_that_ended(member.token);
  const auto record = [&](Change::Kind kind, const GangCause& cause) {
    const WallTime date = (transfer != nullptr ? *transfer : cause).date;
    const Witness::Reenacting acting(witness_, cause.principal, cause.host, date);
    history_.record(kind, member);
  };
  if (const GangCause* cause = gang.last_cause(kRevoked); cause != nullptr && !member.revoked)
    record(Change::Kind::kRevoked, *cause);
  const auto kind =
      gang.ending == GangEnding::kReleased ? Change::Kind::kReleased : Change::Kind::kExpired;
  if (const GangCause* cause = gang.last_cause(kEnded)) {
    record(kind, *cause);
  } else {  // Version 2 kept no causes.
    const Witness::Acting acting(witness_, member.owner, member.provenance.host());
    history_.record(kind, member);
  }
  claims_.remove(member);
}

void Lines::pass_left_overs(Name& name, std::size_t most) {
  const Claim* first = name.first_waiter(now_);
  if (first == nullptr || !is_left_over(*first)) return;
  begin_request();
  make_room(name);
  for (; most > 0 && is_being_cleared(name, kShared); --most)
    claims_.remove(*name.first_waiter(now_));
  settle(name);
}

bool Lines::is_being_cleared(const Name& name, std::uint16_t limit) const {
  const Claim* first = name.admits(limit) ? name.first_waiter(now_) : nullptr;
  return first != nullptr && is_left_over(*first);
}

// It drops at most one member, so it need not wait for a step.
void Lines::make_room_of_gangs(Name& name) {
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
  if (member->granted() || !gang->is_pending() || !name.line->overrules(*member, now_)) return;
  take_back(*member);
}

const Claim* Lines::member_that_passed(const Claim& place) const {
  const Claim* member = place.name->line->called_member();
  if (member == nullptr || version_ < nopaxos::kVersion3 || !Line::precedes(place, *member))
    return nullptr;
  const Gang* gang = claims_.gangs().find(member->client);
  return gang != nullptr && gang->is_pending() ? member : nullptr;
}

void Lines::take_back(const Claim& member) {
  const Gang& gang = *claims_.gangs().find(member.client);
  claims_.move_in_line(member, Stage::kWaiting, kMembersDeadline);
  if (!gang.waits && version_ >= nopaxos::kVersion3)
    claims_.gangs().refuse(gang, member.name->text);
}

// A lone waiter does not depend on the work on a dead holder's gang. A waiting gang does, or its
// thousands of alarms would ring in every TTL.
LeaseTime Lines::next_vacancy(const Name& name, const Claim& waiter) const {
  const Claim* holder = name.first_to_expire();
  if (holder != nullptr && !waiter.in_gang() && version_ >= nopaxos::kVersion3)
    holder = claims_.governor_of(*holder);
  return holder != nullptr ? holder->deadline : kNoAlarm;
}

}  // namespace tidelock::leases
