#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidelock::bench {

// How the local validities of the auto-renewing holders fared.
struct ValidityCounts {
  std::uint64_t watched = 0;  // Leases.
  std::uint64_t lapsed = 0;
  Duration least_left = Duration::max();  // Zero if one lapsed.
  std::uint64_t keep_alives = 0;          // That named a lease, and were answered.
};

}  // namespace tidelock::bench
