#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidelock {

struct Rate {
  std::uint32_t per_second = 1;
  std::uint64_t burst = 1;  // How many may come at once after a quiet time.
};

// A token bucket, kept as the time at which it will be full again.
struct RateLimit {
  Instant full_at{};

  // Takes the tokens even if the bucket lacks them.
  void charge(std::uint32_t per_second, Instant now, std::uint32_t tokens) {
    full_at = std::max(full_at, now) + Duration(1s) / per_second * tokens;
  }
  [[nodiscard]] bool admit(Rate rate, Instant now, std::uint32_t tokens = 1) {
    RateLimit after = *this;
    after.charge(rate.per_second, now, tokens);
    if (after.full_at - now >
        Duration(1s) / rate.per_second * static_cast<Duration::rep>(rate.burst))
      return false;
    *this = after;
    return true;
  }
};

}  // namespace tidelock
