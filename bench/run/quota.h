// The bench's clients use the principal `default`. A workload of the fleet's size runs under its
// usual quota, and so shows that the quota fits. A larger one is there to find the service's
// limits.
#pragma once

#include "bench/plan/workload.h"
#include "config/config.h"

namespace tidelock::bench {

[[nodiscard]] bool fits_usual_quota(const Workload& workload);

void lift_quota(const config::Config& config);  // Needs the cluster key. Throws Error.

}  // namespace tidelock::bench
