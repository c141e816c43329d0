#pragma once

#include "admin/status/diagnosis.h"

namespace tidelock::server {

// What may do no harm now, but would as soon as another server stopped.
[[nodiscard]] std::vector<Finding> diagnose_spares(const ClusterStatus& status,
                                                   const config::Config& config);

}  // namespace tidelock::server
