#include "leases/machine/record_writes.h"

#include "leases/machine/reads.h"
#include "leases/machine/state.h"

namespace tidelock::leases {

Result write_records(State& state, const Operation& operation, const Condition* condition) {
  const auto draw_token = [&] {
    state.registrar.restore_revision(state.registrar.revision().next());
    return state.registrar.revision();
  };
  const auto is_met = [&](const Condition& held) {
    return read(Validate{held.name, held.token}, state.claims, state.clock.now).current;
  };
  const LeaseOperation* wrapped = wrapped_in(operation);
  return state.records.apply(
      wrapped != nullptr ? std::get<RecordWrite>(*wrapped) : std::get<RecordWrite>(operation),
      wrapped != nullptr ? condition_of(operation) : condition, {draw_token, is_met});
}

// The successor counts from above every token that the lost cluster can have issued.
void inherit_records(State& successor, const State& lost) {
  successor.records.inherit(lost.records, successor.registrar.revision());
}

}  // namespace tidelock::leases
