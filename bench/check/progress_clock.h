#pragma once

#include <cstdint>
#include <vector>

#include "bench/history/archive.h"

namespace tidelock::bench {

// A clock that stands still whenever the service may have stalled. Lease time stands still during
// an outage, so only time on this clock can show that a lease has lasted too long.
class ProgressClock {
 public:
  // The clock runs through each tick in which an offered operation completed promptly. A late
  // answer may have left the service before a stall, so it proves nothing.
  static constexpr Duration kTick = 20ms;
  static constexpr Duration kPrompt = 250ms;

  explicit ProgressClock(const Archive& archive);

  [[nodiscard]] Duration at(Instant time) const;

 private:
  std::int64_t first_tick_ = 0;
  std::vector<std::uint32_t> served_before_{0};  // For each tick from the first, and one more.
};

}  // namespace tidelock::bench
