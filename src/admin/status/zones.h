// Whether a cluster would survive the loss of a zone. See docs/zones.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_status.h"

namespace tidelock::server {

// Empty for a controller, and for a server whose table names none.
[[nodiscard]] std::string zone_of(Member member, const config::Config& config);

struct ZoneOutlook {
  struct Zone {
    std::string name;
    std::size_t voters = 0;
    std::string shortfall;  // What its loss would leave too little of, or empty.
  };

  std::vector<Zone> zones;  // By name. Empty if no server has a zone.

  // Whether any one zone could be lost. Nothing if there are no zones.
  [[nodiscard]] std::optional<bool> survives() const;
  [[nodiscard]] std::string summary() const;  // The same for a person, or empty.
};

// A server with no zone may be in any, so it counts as lost with each.
[[nodiscard]] ZoneOutlook zone_outlook(const ClusterStatus& status, const config::Config& config);
[[nodiscard]] ZoneOutlook zone_outlook(const config::Config& config);  // With every server well.

}  // namespace tidelock::server
