#include "admin/status/repair_diagnosis.h"

#include <fmt/core.h>

namespace tidelock::server {

std::vector<Finding> diagnose_copying_repairs(const ClusterStatus& status) {
  std::vector<Finding> findings;
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    const std::optional<ReplicaReport>& replica = status.replicas[index];
    if (!replica || !replica->lacks || replica->status.fetched_percent == 0) continue;
    findings.push_back(
        {fmt::format("replica {} is repairing its damaged disk, and has {}% of a peer's snapshot",
                     index, replica->status.fetched_percent),
         "that needs no help; stop no replica, and accept no loss"});
  }
  return findings;
}

std::vector<Finding> diagnose_repairs(const ClusterStatus& status) {
  std::vector<Finding> findings;
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    if (!status.replicas[index] || !status.replicas[index]->lacks) continue;
    const auto [first, last] = *status.replicas[index]->lacks;
    findings.push_back(
        {fmt::format("replica {} is repairing its damaged disk, and lacks slots {} to {}", index,
                     first.value, last.value),
         "start every replica that still has its disk, since any may have them, and delete no "
         "file; if this lasts though all are up, none has them, and that disk stays lost"});
  }
  return findings;
}

}  // namespace tidelock::server
