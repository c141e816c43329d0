#pragma once

#include <vector>

#include "admin/status/diagnosis.h"

namespace tidelock::server {

// The part of diagnose() that is about proxies. Proxies with the same problem share one finding.
[[nodiscard]] std::vector<Finding> diagnose_proxies(const ClusterStatus& status,
                                                    const config::Config& config);

}  // namespace tidelock::server
