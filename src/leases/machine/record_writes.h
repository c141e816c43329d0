// All that joins the record store to the leases: the counter of tokens, and conditions.
#pragma once

#include "leases/relay.h"

namespace tidelock::leases {

struct State;

[[nodiscard]] inline bool writes_records(const Operation& operation) {
  const LeaseOperation* wrapped = wrapped_in(operation);
  return wrapped != nullptr ? std::holds_alternative<RecordWrite>(*wrapped)
                            : std::holds_alternative<RecordWrite>(operation);
}

// `condition` is that of a Relay which has been unwrapped, or null.
Result write_records(State& state, const Operation& operation, const Condition* condition);

void inherit_records(State& successor, const State& lost);

}  // namespace tidelock::leases
