#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.h"
#include "nopaxos/client_messages.h"

namespace tidelock::frontend {

// Tells clients how long to wait. One client sees eight latencies a second, and a frontend sees
// tens of thousands, so the frontend notices a change within milliseconds.
//
// The advice need not be exact. The frontend defers any call that takes longer, so too short a wait
// costs one datagram, and too long a wait delays only the calls that the network lost.
class Advisor {
 public:
  static constexpr Duration kShortestWait = 200us;
  static constexpr Duration kLongestDeferral = 200ms;

  // A single stalled call moves the estimate little, and a standing queue moves it quickly.
  void record(Duration latency) {
    const Duration error = std::min(latency, 2 * estimate()) - mean_;
    mean_ += error / kSamples;
    deviation_ += (std::chrono::abs(error) - deviation_) / kSamples;
  }

  // `delay` is how long the oldest call in flight has waited. In a stall no latency is recorded,
  // and the delay tells clients to space their datagrams all the same.
  [[nodiscard]] Duration wait(Duration delay) const {
    const Duration stall = delay > kShortestStall ? std::min(delay, kLongestStall) : 0ns;
    return std::min<Duration>(std::max(estimate(), stall), nopaxos::kMaxWait);
  }

  // For a call that has waited `age`. If its answer is then lost, the client waits this long. A
  // long backlog is mostly of calls that are not urgent, and each deferral of them costs a
  // datagram.
  [[nodiscard]] Duration deferral(Duration age, bool may_wait_long) const {
    const Duration longest = may_wait_long ? nopaxos::kMaxDeferral : kLongestDeferral;
    return std::max(std::min(4 * age, longest), wait(0ns));
  }

 private:
  static constexpr int kSamples = 128;
  static constexpr Duration kShortestStall = 20ms;
  // The fault may be this frontend's. A client needs a few of its timeouts to find another.
  static constexpr Duration kLongestStall = 50ms;

  // About the 95th percentile.
  [[nodiscard]] Duration estimate() const {
    return std::max(mean_ + 2 * deviation_, kShortestWait);
  }

  Duration mean_ = 2ms;
  Duration deviation_{};
};

}  // namespace tidelock::frontend
