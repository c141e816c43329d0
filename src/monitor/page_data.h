// What the page's script is given to show.
#pragma once

#include <nlohmann/json.hpp>

#include "monitor/viewer.h"

namespace tidelock::monitor {

[[nodiscard]] nlohmann::ordered_json overview_json(const Sighting& sighting, const Viewer& viewer);
[[nodiscard]] nlohmann::ordered_json found_json(const Found& found);
[[nodiscard]] nlohmann::ordered_json found_json(const std::vector<trail::Tenure>& tenures);

}  // namespace tidelock::monitor
