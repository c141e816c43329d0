// The rules of cluster version 2 for gangs, where they differ by more than a condition. They serve
// its logs, a cluster whose upgrade is not finalized, and the gangs that began before it was.
#include "leases/failures.h"
#include "leases/machine/registrar.h"

namespace tidelock::leases {

// A gang joins its lines in the background, once it has all its names. Version 2 works on one gang
// at a time, and ranks each place by its own token.
//
// Afterwards such a gang gets a rank with its next place. Only the first in the queue can be half
// joined then, and it gets its rank before any other gang can. So all its places rank after those
// of every earlier gang, and before those of every later one.
void Registrar::join_line_late(const Gang& gang, const Claim& lease, ByteView name) {
  catch_up_on(name);
  const Witness::Acting acting(witness_, lease.owner, lease.provenance.host());
  if (version_ >= nopaxos::kVersion3) {
    if (gang.rank == Token{}) gangs_.counts_of(gang).rank = ++revision_;
    return join_line(gang, lease, name);
  }
  lines_.begin_request();
  if (!gang.waits && lines_.obstacle(name, gang.id, kExclusive).name != nullptr)
    return gangs_.refuse(gang, name);
  take_place(gang, lease, name);
}

// Every place counts. The members that have none yet count only against another gang.
std::optional<Failed> Registrar::lack_of_places_in_version_2(const Applicant& who,
                                                             std::size_t places,
                                                             bool is_gang) const {
  const Usage none;
  const Usage& promised = is_gang ? gangs_.promised() : none;
  if (claims_.waiters() + promised.total() + places > limits_.max_waiters)
    return full("waiters", limits_.max_waiters);
  const PrincipalId owner = who.principal();
  if (claims_.waiters_by_owner().of(owner) + places + promised.of(owner) > who.quota.waiters)
    return over_quota("waiters", who.quota.waiters);
  return std::nullopt;
}

}  // namespace tidelock::leases
