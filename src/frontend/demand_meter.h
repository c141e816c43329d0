#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tidelock::frontend {

// How much is being asked, in units of cost a second.
class DemandMeter {
 public:
  void note(std::uint32_t cost) { arrived_ += cost; }

  // Ends a period. A burst counts for about a second, or bursts at one frontend after another
  // would each find the whole of `limit` free.
  //
  // What is queued counts too. Otherwise clients that wait for their answers before they call again
  // would seem content with any allowance.
  [[nodiscard]] std::uint32_t measure(Duration period, std::uint64_t queued, std::uint32_t limit) {
    const std::uint64_t arrived = std::exchange(arrived_, 0);
    const std::uint64_t millis = period / 1ms;
    const std::uint64_t kept = average_ * (1000 - std::min<std::uint64_t>(millis, 1000)) / 1000;
    average_ = std::min(kept + arrived, 2 * std::uint64_t{limit});
    return std::min<std::uint64_t>(average_ + queued * 1000 / millis, limit);
  }

  // Of this period alone.
  [[nodiscard]] std::uint64_t latest(Duration period) const {
    return arrived_ * 1000 / (period / 1ms);
  }

 private:
  std::uint64_t arrived_ = 0;
  std::uint64_t average_ = 0;
};

}  // namespace tidelock::frontend
