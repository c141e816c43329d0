#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.h"
#include "nopaxos/client_messages.h"

namespace tidelock::frontend {

// Estimates how long calls are taking, which tells clients when to retry. One client sees eight
// latencies a second, and a frontend sees tens of thousands, so the frontend notices a change
// within milliseconds. The estimate sizes no window, so it cannot feed back into the latency.
class Advisor {
 public:
  explicit Advisor(std::uint32_t samples) : samples_(samples) {}

  // A single stalled call moves the estimate little, and a standing queue moves it quickly.
  void record(Duration latency) {
    const Duration error = std::min({latency, 2 * usual_latency(), kLongest}) - mean_;
    mean_ += error / samples_;
    deviation_ += (std::chrono::abs(error) - deviation_) / samples_;
  }

  // About 19 calls in 20 take no longer. As in TCP, it is the mean plus some mean deviations.
  [[nodiscard]] Duration usual_latency() const {
    return std::max(mean_ + 3 * deviation_, kShortest);
  }

 private:
  static constexpr Duration kShortest = 200us;
  // No client is advised to wait longer, and a larger estimate would only take longer to forget.
  static constexpr Duration kLongest = nopaxos::kMaxWait;

  std::uint32_t samples_;
  Duration mean_ = 10 * kShortest;
  Duration deviation_{};
};

}  // namespace tidelock::frontend
