#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidelock {

struct Rate {
  std::uint32_t per_second = 1;
  std::uint32_t burst = 1;  // How many may come at once after a quiet time.
};

// A token bucket, kept as the time at which it will be full again.
struct RateLimit {
  Instant full_at{};

  [[nodiscard]] bool admit(Rate rate, Instant now, std::uint32_t tokens = 1) {
    const Duration each = Duration(1s) / rate.per_second;
    const Instant after = std::max(full_at, now) + each * tokens;
    if (after - now > each * rate.burst) return false;
    full_at = after;
    return true;
  }
};

}  // namespace tidelock
