#pragma once

#include <span>
#include <string>

#include "admin/cluster_status.h"
#include "leases/operations.h"

namespace tidelock::server {

// Names the connected clients that a change of replicas would cut off, or is empty if there are
// none. A principal that is not among `principals` is named by its id.
[[nodiscard]] std::string describe_old_clients(const ClusterStatus& status,
                                               std::span<const leases::Principal> principals = {});

// A frontend knows only of the clients that have called it since it started, and a holder may be
// quiet for minutes. Whether the leader has a client that may be old, and that they may have
// missed.
[[nodiscard]] bool may_hide_old_clients(const ClusterStatus& status);

}  // namespace tidelock::server
