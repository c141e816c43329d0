// The rules of cluster version 2, where they differ from today's by more than a condition. Nothing
// is served at that version. They replay its logs, and finish the gangs that began in one.
#include "leases/machine/reads.h"
#include "leases/machine/registrar.h"
#include "leases/operations/failures.h"

namespace tidelock::leases {

// A gang joins its wait queues in the background, once it has all its names. Version 2 works on one
// gang at a time, and ranks each waiter by its own token.
//
// Afterwards such a gang gets a rank when its next member joins. Only the first in the queue can be
// half joined then, and it gets its rank before any other gang can. So all its places rank after
// those of every earlier gang, and before those of every later one.
void Registrar::join_queue_late(const Gang& gang, const Claim& lease, ByteView name) {
  catch_up_on(name);
  const AuditContext::Acting acting(audit_, lease.owner, lease.provenance.host());
  if (version_ >= nopaxos::kVersion3) {
    if (gang.rank == Token{}) gangs_.counts_of(gang).rank = ++revision_;
    return join_queue(gang, lease, name);
  }
  wait_queues_.begin_request();
  if (!gang.waits && wait_queues_.obstacle(name, gang.id, kExclusive).name != nullptr)
    return gangs_.refuse(gang, name);
  add_waiter(gang, lease, name);
}

// Every waiter counts. The members that are not queued yet count only against another gang.
std::optional<Failed> Registrar::lack_of_room_in_version_2(const Applicant& who, std::size_t count,
                                                           bool is_gang) const {
  const Usage none;
  const Usage& promised = is_gang ? gangs_.promised() : none;
  if (claims_.waiters() + promised.total() + count > limits_.max_waiters)
    return full("waiters", limits_.max_waiters);
  const PrincipalId owner = who.principal();
  if (claims_.waiters_by_owner().of(owner) + count + promised.of(owner) > who.quota.waiters)
    return over_quota("waiters", who.quota.waiters);
  return std::nullopt;
}

// This one waits only for room, and is busy whenever its victim has gone and the name is not free.
Result Registrar::preempt_at_version_2(const Applicant& who, const Preempt& request) {
  const auto& [text, secret, terms, wait] = request.acquire;
  const auto [taken, own, skipped] = wait_queues_.obstacle(text, who.client, terms.limit);
  if (taken != nullptr) {
    const Claim* victim = request.victim ? claims_.find(*request.victim) : nullptr;
    const bool misses =
        request.victim && (victim == nullptr || victim->name != taken || !victim->granted() ||
                           victim->expired(now_) || (own && victim->client != who.client));
    if (misses || taken->cordon() != nullptr ||
        claims_.find_waiter(*taken, who.client) != nullptr) {
      return Busy{summarize(*taken, claims_, now_)};
    }
  }
  if (auto failure = lack_of_room(who, skipped ? 0 : 1)) return *failure;

  const Revoke revocation{text, request.victim};
  ClaimState state = draft(who, secret, terms);
  if (taken == nullptr) {
    revoke(revocation);
    Name& name = wait_queues_.enter(text, who.client);
    return Granted{issue(name, std::move(state), Stage::kHeld, terms.ttl), terms.ttl};
  }
  if (auto failure = lack_of_room_for_waiter(who)) return *failure;
  state.revoked = true;
  const Queued queued = enqueue(who, *taken, std::move(state), wait);
  revoke(revocation);
  return queued;
}

}  // namespace tidelock::leases
