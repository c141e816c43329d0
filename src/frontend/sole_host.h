#pragma once

#include <cstdint>

#include "frontend/call.h"

namespace tidelock::frontend {

// Notices whether all of the last two seconds' calls came from one host.
class SoleHost {
 public:
  void note(const Host& host, Instant now) {
    if (host != latest_) other_at_ = latest_at_;
    latest_ = host;
    latest_at_ = now;
  }

  // Zero if there were several hosts. Otherwise it is the same at every frontend.
  [[nodiscard]] std::uint16_t digest(Instant now) const {
    if (other_at_ > now - 2s) return 0;
    std::uint32_t digest = 0;
    for (const std::uint8_t byte : latest_) digest = (digest * 257 + byte) % 65'521;
    return static_cast<std::uint16_t>(digest + 1);
  }

 private:
  Host latest_{};
  Instant latest_at_ = Instant::min();
  Instant other_at_ = Instant::min();
};

}  // namespace tidelock::frontend
