#pragma once

#include <vector>

#include "admin/status/diagnosis.h"

namespace tidelock::server {

// One for each replica whose repair is copying a peer's snapshot. Those need no help.
[[nodiscard]] std::vector<Finding> diagnose_copying_repairs(const ClusterStatus& status);

// One for each replica that is fetching what its damaged disk lacks.
[[nodiscard]] std::vector<Finding> diagnose_repairs(const ClusterStatus& status);

}  // namespace tidelock::server
