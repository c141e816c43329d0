#pragma once

#include "config/config.h"
#include "storage/owner.h"

namespace tidelock::server {

// A digest of what must be the same on all servers, or they would reach different results from one
// log: the cluster's id, the size of its group and its limits. Every disk and every message between
// servers carries it, so a server that disagrees can take no part.
using Charter = storage::ClusterId;

[[nodiscard]] Charter charter_of(const config::Config& config);

inline constexpr std::string_view kCharterRule =
    "cluster_id, the number of replicas and [limits] must be the same on all servers, and as they "
    "were at `tidelock init`";

}  // namespace tidelock::server
