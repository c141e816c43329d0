#pragma once

#include "protocol/batch.h"

namespace tidelock::leases {

struct State;

// `request` was logged after `state`, and only the lost disks knew whether it was saved. If it is a
// cordon or a principal's revocation, and `state` would not refuse it, `successor` takes it over.
// Nothing else is taken: had it not been saved, it could give what nobody was granted.
void inherit_restriction(State& successor, const State& state, const nopaxos::Request& request);

}  // namespace tidelock::leases
