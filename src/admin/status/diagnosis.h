#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_status.h"

namespace tidelock::server {

// Something that is wrong with a cluster, for an operator.
struct Finding {
  std::string problem;
  std::string advice;
};

// Empty if all is well. If the cluster is not serving, the first says why.
[[nodiscard]] std::vector<Finding> diagnose(const ClusterStatus& status,
                                            const config::Config& config);

// Why `accept-loss` must change nothing in a group with this status, if it must not.
[[nodiscard]] std::optional<std::string> objection_to_loss(const ClusterStatus& status,
                                                           const config::Config& config);

// For a group that does not serve.
[[nodiscard]] std::optional<Finding> diagnose_away_disks(const ClusterStatus& status);

}  // namespace tidelock::server
