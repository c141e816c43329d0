// The rules of cluster version 1, where they differ from today's by more than a condition. Nothing
// is served at that version. They replay its logs, and bind the clients that registered in one.
#pragma once

#include <variant>

#include "leases/admission/validation.h"
#include "leases/machine/state.h"
#include "leases/operations/versions.h"

namespace tidelock::leases {

// Called at the first configuration in the log, which ends version 1.
inline void note_limits_of_version_1(State& state) {
  PastLimits& past = state.past_limits;
  past.version_1_max_ttl = state.limits.max_ttl;
  past.version_1_max_wait = state.limits.max_wait;
  past.last_version_1_client = state.clients.last_id().value;
}

// Version 1 stored no result for a write that a limit refused, and a copy of that write may still
// arrive. So those limits bind the clients that registered under them, for as long as they exist.
[[nodiscard]] inline Problem problem_in_version_1(const State& state, const Request& request) {
  const PastLimits& past = state.past_limits;
  const auto* write = std::get_if<Write>(&request);
  if (state.config.version == nopaxos::kVersion1 || write == nullptr ||
      write->client.value > past.last_version_1_client ||
      version_needed(request) > nopaxos::kVersion1) {
    return {};
  }
  Problem problem = find_problem(
      request, {.max_ttl = past.version_1_max_ttl, .max_wait = past.version_1_max_wait});
  if (problem) *problem += ", as this client connected before `upgrade finalize`; restart it";
  return problem;
}

}  // namespace tidelock::leases
