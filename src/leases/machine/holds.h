#pragma once

#include "leases/tails/tail.h"

namespace tidelock::leases {

struct State;

// `successor` has inherited the cordons and the suspended principals of `state`. If that was a
// leader's, it has run its own tail. So this replaces whatever the holds name, whether it is there
// or not. It needs no kind of state that cluster version 2 lacks.
void impose(const Holds& holds, State& successor, const State& state);

}  // namespace tidelock::leases
