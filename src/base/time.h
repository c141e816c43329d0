#pragma once

#include <chrono>

namespace tidelock {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A reading of one process's monotonic clock. Logic takes it as an argument and never reads a
// clock itself, so that the simulator can supply any time that it likes.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Instant kNever = Instant::max();

}  // namespace tidelock
