// Tells the AuditContext who makes each write, and puts operators' actions into words for the
// ActionLog.
#pragma once

#include <absl/functional/function_ref.h>

#include "leases/operations/operations.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

class Lane;
struct State;

// `apply` runs `operation`, which is that of `write` or the one that it relays.
Result run_audited(State& state, Lane& lane, PrincipalId principal, const Write& write,
                   const Operation& operation, absl::FunctionRef<Result()> apply);
// For a configuration that has just replaced `before`.
void note_reconfiguration(State& state, const nopaxos::ClusterConfig& before);

}  // namespace tidelock::leases
