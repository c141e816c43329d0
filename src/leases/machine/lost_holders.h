// For how long the holders of a lost history may go on believing, as far as its disks know.
#pragma once

#include "leases/operations/operations.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

struct Holds;
struct State;

// The longest TTL that the whole of a successor at that version must wait out. An anchor above
// max_ttl holds back only its own space, unless that version cannot do so. Reads all the claims.
[[nodiscard]] Millis longest_known_ttl(State& state, nopaxos::ClusterVersion version);
// The same for a write that was logged after `state`. No lease was longer than `ceiling`.
[[nodiscard]] Millis ttl_asked_by(const State& state, const Operation& operation, Millis ceiling);
// Has each space of the successor wait out those of its anchors that are longer than all the rest.
void inherit_anchor_waits(State& successor, const State& lost, const Holds* holds);

}  // namespace tidelock::leases
