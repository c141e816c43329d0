#pragma once

#include <vector>

#include "admin/status/diagnosis.h"

namespace tidelock::server {

// The part of diagnose() that is about replicas whose volumes are running out of room.
[[nodiscard]] std::vector<Finding> diagnose_volumes(const ClusterStatus& status);

}  // namespace tidelock::server
