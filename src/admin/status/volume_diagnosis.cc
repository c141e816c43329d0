#include "admin/status/volume_diagnosis.h"

#include <fmt/core.h>

namespace tidelock::server {

std::vector<Finding> diagnose_volumes(const ClusterStatus& status) {
  std::vector<Finding> findings;
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    if (!status.replicas[index]) continue;
    if (status.replicas[index]->status.damaged) {
      findings.push_back(
          {fmt::format("replica {} has damaged files, and is replacing them from its memory",
                       index),
           "do not stop it before it has; if this lasts, start the replicas that are down, and "
           "check its disk"});
    }
    if (!status.replicas[index]->volume) continue;
    const auto [free, wanted] = *status.replicas[index]->volume;
    if (free >= wanted) continue;
    findings.push_back(
        {fmt::format("replica {} is short of disk space: {} MiB are free, and it may need {} MiB",
                     index, free >> 20, ((wanted - 1) >> 20) + 1),
         "make room on its volume, or enlarge it; a replica exits when a write fails, and all "
         "journals grow together"});
  }
  return findings;
}

}  // namespace tidelock::server
