// The part of Registrar that answers a GangStep. See journal/gangs.md.
#include <algorithm>
#include <utility>

#include "leases/admission/gang_names.h"
#include "leases/machine/gang_at_work.h"
#include "leases/machine/reads.h"
#include "leases/machine/registrar.h"
#include "leases/operations/failures.h"

namespace tidelock::leases {
namespace {

constexpr std::uint64_t kFirstGangId = std::uint64_t{1} << 62;  // No client's id is that high.
constexpr std::size_t kMembersAtOnce = 32;  // The requests of a gang no larger do all its work.
constexpr Millis kWorkingPause = 4ms;
constexpr Millis kWaitingPause = 50ms;
constexpr std::size_t kGangsPerMillisecond = 10;  // That all the pending ones may ask.

Failed invalid_step(std::string_view why) { return {Failed::Reason::kInvalid, Bytes(why)}; }

bool is_waiting(const Result& result) {
  const auto* state = std::get_if<GangState>(&result);
  return state != nullptr && state->stage == GangStage::kWaiting;
}

}  // namespace

Result Registrar::gang_step(const Applicant& who, const GangStep& request) {
  const Claim* lease = find_live(request.lease);
  if (lease == nullptr || !lease->held()) return gone();
  const GangAtWork noted(lease);
  const bool cancels = std::holds_alternative<GangStep::Cancel>(request.step);
  if (lease->revoked && !cancels) return revoked();
  if (lease->limit != kExclusive) return invalid_step("only an exclusive lease can have a gang");
  if (lease->owner != who.principal()) {
    return Failed{Failed::Reason::kDenied, "only the principal that has a lease can get it a gang"};
  }
  if (std::holds_alternative<GangStep::Begin>(request.step))
    return begin_gang(who, *lease, request);

  const Gang* gang = gangs_.of_lease(lease->token);
  if (gang == nullptr || gang->digest != request.digest) return GangState{.pause = kWaitingPause};
  // An abandoned call must not end the wait of the retry that has taken over.
  if (cancels && gang->is_pending() && gang->caller != ClientId{} && gang->caller != who.client)
    return GangState{.pause = kWaitingPause};
  const LeaseTime last_heard = gang->lapses_at - kGangSilence;
  if (gang->is_pending()) {
    gangs_.change(*gang, [&](Gang& heard) { heard.lapses_at = now_ + kGangSilence; });
    if (cancels) gangs_.end(*gang, GangEnding::kLapsed);
  }
  // Members have their lease's host, since a gateway's steps do not say for whom they are sent.
  const AuditContext::Acting acting(audit_, lease->owner, lease->provenance.host());
  if (const auto* add = std::get_if<GangStep::Add>(&request.step)) return add_members(*gang, *add);
  if (now_.in_doubt() && !cancels) press_on_names(*gang, last_heard);
  if (cancels) return advance_gang(*gang);
  Result state = confirm_gang(*gang);
  // A gang's notices go to whoever has confirmed it last, which may be a retry's connection.
  if (const Claim* waiter = is_waiting(state) ? wait_queues_.resting_waiter_of(*gang) : nullptr)
    claims_.set_connection(*waiter, who.caller.connection);
  return state;
}

Result Registrar::begin_gang(const Applicant& who, const Claim& lease, const GangStep& request) {
  const auto [size, wait] = std::get<GangStep::Begin>(request.step);
  const Gang* old = gangs_.of_lease(lease.token);
  if (old != nullptr && old->stage != GangStage::kEnded) {
    if (old->is_over() || old->digest == request.digest) return begin_again(who, *old, wait);
    return invalid_step(
        "this lease has or awaits a gang of other names; a lease can have one gang");
  }
  const bool waits = wait > 0ms;
  if (auto failure = lack_of_room(who, size)) return *failure;
  if (auto failure = waits ? lack_of_room_for_waiters(who, size, /*is_gang=*/true) : std::nullopt)
    return *failure;
  if (old != nullptr) gangs_.remove(*old);
  claims_.set_provenance(lease, lease.provenance, /*has_gang=*/true);
  const Token rank = ++revision_;
  return advance_gang(
      gangs_.add({{.id = {kFirstGangId + rank.value},
                   .lease = lease.token,
                   .digest = request.digest,
                   .owner = lease.owner,
                   .waits = waits,
                   .size = size,
                   .promised = size,
                   .wait_ends = now_ + std::min({wait, who.quota.wait, limits_.max_wait}),
                   .lapses_at = now_ + kGangSilence},
                  version_ >= nopaxos::kVersion3 ? GangOrigins{rank, who.client} : GangOrigins{}}));
}

// A retry takes over a pending gang and its places. It can begin a wait, but it cannot prolong one,
// or it would evade the limits on waits.
Result Registrar::begin_again(const Applicant& who, const Gang& gang, Millis wait) {
  if (!gang.is_pending() || version_ < nopaxos::kVersion3) return advance_gang(gang);
  const bool begins_wait = wait > 0ms && !gang.waits;
  if (auto failure =
          begins_wait ? lack_of_room_for_waiters(who, gang.size, /*is_gang=*/true) : std::nullopt)
    return *failure;
  gangs_.change(gang, [&](Gang& retried) {
    retried.caller = who.client;
    retried.lapses_at = now_ + kGangSilence;
    if (!begins_wait) return;
    retried.waits = true;
    retried.wait_ends = now_ + std::min({wait, who.quota.wait, limits_.max_wait});
  });
  return advance_gang(gang);
}

std::optional<Failed> Registrar::lack_of_room_for_waiters(const Applicant& who, std::size_t count,
                                                          bool is_gang) const {
  if (version_ < nopaxos::kVersion3) return lack_of_room_in_version_2(who, count, is_gang);
  const Holdings held = holdings_of(who);
  if (held.all_waiters + count > limits_.max_waiters) return full("waiters", limits_.max_waiters);
  if (held.waiters + count > who.quota.waiters) return over_quota("waiters", who.quota.waiters);
  return std::nullopt;
}

// A caller that tries again may send a part that has come already.
Result Registrar::add_members(const Gang& gang, const GangStep::Add& add) {
  if (gang.stage != GangStage::kFilling) return advance_gang(gang);
  std::vector names = unpack_names(add.names).value_or(std::vector<Bytes>{});
  const auto count = static_cast<std::uint32_t>(names.size());
  if (std::ranges::equal(gangs_.names().from(gang.id, add.first), names)) return advance_gang(gang);
  if (std::ranges::binary_search(names, Bytes(claims_.find(gang.lease)->name->text))) {
    return invalid_step("the name of a gang's lease cannot be among its members");
  }
  if (std::uint64_t{add.first} + count > gang.size ||
      !gangs_.names().add({gang.id, add.first, std::move(names)})) {
    return invalid_step(
        "that part overlaps another, is out of order, or ends beyond the gang's size");
  }
  gangs_.counts_of(gang).named += count;
  if (gang.rank == Token{}) {  // It began at version 2.
    if (gang.named == gang.size) gangs_.begin_work(gang, GangStage::kJoining);
    return advance_gang(gang);
  }
  for (const Bytes& name : gangs_.names().from(gang.id, add.first)) {
    wait_queues_.challenge(name, kExclusive);
    if (!gang.is_over()) join_queue(gang, *claims_.find(gang.lease), name);
  }
  if (gang.named == gang.size && !gang.is_over()) gangs_.end_work(gang, GangStage::kWaiting);
  return advance_gang(gang);
}

// This is the moment of the grant. From here on, nothing but the end of the lease takes a member
// away.
Result Registrar::confirm_gang(const Gang& gang) {
  const bool has_more = version_ >= nopaxos::kVersion3 && !catch_up_on_names(gang);
  advance_gang(gang);
  if (gang.stage == GangStage::kWaiting && gang.ready == gang.size) {
    grant_members(gang, GangCause::Kind::kHeld);
  } else if (gang.stage == GangStage::kWaiting && gang.wait_ends <= now_) {
    gangs_.end(gang, GangEnding::kLapsed);
  }
  Result state = advance_gang(gang, has_more);
  // Its refusal waits until its places are gone, so that a gang that has failed is in nobody's way.
  if (gang.stage != GangStage::kEnded || gang.ending == GangEnding::kLapsed) return state;
  if (gang.ending == GangEnding::kCleared) {
    return Failed{Failed::Reason::kGone,
                  "an operator has cleared the line of one of the gang's names"};
  }
  const Name* blocker = claims_.names().find(gang.blocker);
  return blocker != nullptr ? busy(*blocker, claims_, now_) : Busy{{gang.blocker}};
}

// The work can end an overdue lease. It then stops, since more of it would remove the gang's row.
Result Registrar::advance_gang(const Gang& gang, bool has_more) {
  while (gang.has_lease() && gang.size <= kMembersAtOnce && gang.turn != 0 &&
         (version_ >= nopaxos::kVersion3 || gangs_.first_at_work() == &gang)) {
    work_on(gang);
  }
  if (!gang.has_lease()) return gone();
  const Millis pause = gang.turn != 0 || has_more ? kWorkingPause : kWaitingPause;
  const Millis crowd(gangs_.pending() / kGangsPerMillisecond);
  return GangState{
      gang.stage,
      std::min(std::clamp(crowd, pause, kLongestWaitersPause),
               std::max(time_to_vacancy(gang), kWorkingPause)),
      Bytes(gang.stage == GangStage::kHeld ? claims_.find(gang.lease)->name->text.view() : "")};
}

std::size_t Registrar::claims_gained(const Claim& lease, PrincipalId heir) const {
  const Gang* gang = gangs_.of_lease(lease.token);
  if (gang == nullptr || !gang->is_granted()) return 1;
  return 1 + (version_ >= nopaxos::kVersion5 ? gang->size : members_gained(*gang, heir));
}

// A gang can return to a principal before all of its members have left it.
std::uint32_t Registrar::members_gained(const Gang& gang, PrincipalId heir) const {
  if (version_ < nopaxos::kVersion3) return gang.size;
  return gang.size - std::min(gang.size, claims_.members_owned(gang.id, heir));
}

// Only its holder confirms a gang, so one that is not granted yet does not pass on.
void Registrar::move_gang(const Claim& lease, Token successor, PrincipalId owner, Stage stage) {
  const Gang* gang = gangs_.of_lease(lease.token);
  if (gang == nullptr) return;
  gangs_.change(*gang, [&](Gang& moved) { moved.lease = successor; });
  if (gang->is_pending()) gangs_.end(*gang, GangEnding::kLapsed);
  if (gang->is_over()) return;
  gangs_.change(*gang, [&](Gang& moved) {
    if (std::exchange(moved.owner, owner) != owner) moved.promised = members_gained(moved, owner);
  });
  using enum GangCause::Kind;
  grant_members(*gang, stage == Stage::kHeld ? kHeld : kInTransfer);
}

void Registrar::grant_members(const Gang& gang, GangCause::Kind cause) {
  version_ >= nopaxos::kVersion3 ? gangs_.add_cause(gang, cause)
                                 : gangs_.begin_work(gang, GangStage::kGranting);
}

GangCause Registrar::present_cause() const {
  return {.principal = audit_.principal(),
          .host = Bytes(audit_.host()),
          .date = audit_.date(),
          .token = revision_,
          .revision = history_.newest()};
}

}  // namespace tidelock::leases
