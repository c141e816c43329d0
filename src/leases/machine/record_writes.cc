#include "leases/machine/record_writes.h"

#include "leases/machine/dispatcher.h"
#include "leases/machine/reads.h"
#include "leases/machine/state.h"

namespace tidelock::leases {
namespace {

auto token_source(State& state) {
  return [&state] {
    state.lanes.home().count_tokens_from(state.registrar.revision().next());
    return state.registrar.revision();
  };
}

}  // namespace

void tidy_records(State& state, std::size_t steps) {
  state.records.tidy(steps, token_source(state));
}

Result write_records(State& state, const Operation& operation, const Condition* condition) {
  const auto is_met = [&](const Condition& held) {
    const ClaimTable& lane = state.tables[state.tables.lane_of(ByteView(held.name))];
    return read(Validate{held.name, held.token}, lane, state.clock.now).current;
  };
  const LeaseOperation* wrapped = wrapped_in(operation);
  return state.records.apply(
      wrapped != nullptr ? std::get<RecordWrite>(*wrapped) : std::get<RecordWrite>(operation),
      wrapped != nullptr ? condition_of(operation) : condition,
      {token_source(state), is_met, state.registrar.grants_from(), state.config.version});
}

bool try_to_write_records(State& state, Dispatcher& dispatcher, const Account& account,
                          const nopaxos::Caller& caller, const Write& write) {
  const Client* found = state.clients.by_id().find(write.client);
  if (found == nullptr) return false;
  Client* client = state.clients.begin_write(caller, account.policy.quota, *found, write.number,
                                             write.acknowledged);
  if (client == nullptr) return false;
  dispatcher.store(write, *client, write_records(state, write.operation, nullptr));
  return true;
}

// The successor counts from above every token that the lost cluster can have issued.
void inherit_records(State& successor, const State& lost, std::uint64_t slot) {
  successor.records.inherit(lost.records, slot, successor.registrar.revision(),
                            successor.config.version, token_source(successor));
}

}  // namespace tidelock::leases
