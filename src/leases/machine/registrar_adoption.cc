// The part of Registrar that passes a lease to its holder's successor. See journal/adoption.md.
#include <algorithm>
#include <utility>

#include "leases/machine/registrar.h"
#include "leases/operations/failures.h"

namespace tidelock::leases {

Result Registrar::hand_off(const HandOff& request) {
  const Claim* lease = find_live(request.lease);
  if (lease == nullptr || !(lease->held() || lease->stage == Stage::kHandedOff)) return gone();
  if (lease->revoked) return revoked();
  if (lease->stage == Stage::kHandedOff) return HandedOff{};
  claims_.rewrite(*lease, [&](ClaimState& state) {
    state.stage = Stage::kHandedOff;
    state.client = {};
    state.alarm = {};
    state.deadline = std::max(state.deadline, now_ + state.ttl);
  });
  // Nobody can confirm or cancel a gang that still waits.
  const Gang* gang = version_ >= nopaxos::kVersion3 ? gangs_.of_lease(lease->token) : nullptr;
  if (gang != nullptr && gang->is_pending()) gangs_.end(*gang, GangEnding::kLapsed);
  return HandedOff{};
}

Result Registrar::adopt(const Applicant& who, const Adopt& request) {
  const Claim* old = find_live(request.handle);
  if (old == nullptr || !old->granted() || old->stage == Stage::kInTransfer) return gone();
  if (old->revoked) return revoked();
  if (old->stage != Stage::kAdopting && request.secret == old->secret) {
    return Failed{Failed::Reason::kInvalid, "an adoption needs a new secret"};
  }
  if (auto failure = refuse_new_owner(who, *old, old->ttl)) return *failure;

  ClaimState next = *old;
  next.secret = request.secret;
  next.owner = who.principal();
  next.connection = who.caller.connection;
  next.client = who.client;
  next.alarm = {};
  next.deadline = std::max(old->deadline, now_ + old->ttl);
  if (old->held() || (old->stage == Stage::kAdopting && now_ < old->active_until)) {
    return await_deadline(*old, std::move(next));
  }
  Adopted adopted{old->token, old->ttl, Bytes(old->name->text), old->limit};
  if (old->stage == Stage::kAdopting) {
    adopted.token = reissue(*old, std::move(next), Stage::kHeld);
    return adopted;
  }
  next.stage = Stage::kAdopted;
  if (old->provenance.has_gang()) move_gang(*old, old->token, next.owner, Stage::kHeld);
  claims_.rewrite(*old, [&](ClaimState& lease) { lease = std::move(next); });
  claims_.set_provenance(*old, audit_.provenance(), old->provenance.has_gang());
  history_.record(Change::Kind::kGranted, *old, old->token);
  return adopted;
}

// Puts a ticket in the place of a lease that may be believed until its deadline, or prolongs one.
Result Registrar::await_deadline(const Claim& old, ClaimState ticket) {
  ticket.active_until = old.held() ? old.deadline : old.active_until;
  ticket.stage = Stage::kAdopting;
  ticket.client = {};
  if (old.held()) {
    wait_queues_.prompt(old);
    ticket.token = reissue(old, ticket, Stage::kAdopting);
  } else {
    ticket.owner = old.owner;  // This makes no change, and moves no gang.
  }
  claims_.rewrite(*claims_.find(ticket.token), [&](ClaimState& state) { state = ticket; });
  return AdoptionPending{ticket.token, ticket.ttl,
                         std::max(std::chrono::ceil<Millis>(ticket.active_until - now_), 1ms)};
}

}  // namespace tidelock::leases
