// All that joins the record store to the leases: the counter of tokens, and conditions.
#pragma once

#include "leases/operations/relay.h"

namespace tidelock::leases {

struct Account;
struct State;
class Dispatcher;

[[nodiscard]] inline bool writes_records(const Operation& operation) {
  const LeaseOperation* wrapped = wrapped_in(operation);
  return wrapped != nullptr ? std::holds_alternative<RecordWrite>(*wrapped)
                            : std::holds_alternative<RecordWrite>(operation);
}

// `condition` is that of a Relay which has been unwrapped, or null.
Result write_records(State& state, const Operation& operation, const Condition* condition);

// Whether it is a write of records that uses no lease, and so needs no meeting of the lanes.
[[nodiscard]] inline bool needs_only_records(const Request& request) {
  const auto* write = std::get_if<Write>(&request);
  const auto* records = write != nullptr ? std::get_if<RecordWrite>(&write->operation) : nullptr;
  return records != nullptr && !records->manages_space();
}
// For such a write that is valid and allowed. False unless it is the first copy, with room for
// its result: then it needs a meeting after all.
[[nodiscard]] bool try_to_write_records(State& state, Dispatcher& dispatcher,
                                        const Account& account, const nopaxos::Caller& caller,
                                        const Write& write);

void tidy_records(State& state, std::size_t steps);  // With each batch.
void inherit_records(State& successor, const State& lost, std::uint64_t slot);

}  // namespace tidelock::leases
