#pragma once

#include <string>

#include "monitor/viewer.h"

namespace tidelock::monitor {

// In Prometheus's text format. A silent server has `tidelock_up` 0 and no other metric.
[[nodiscard]] std::string metrics_text(const Sighting& sighting, const Viewer& viewer);

}  // namespace tidelock::monitor
