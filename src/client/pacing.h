// When a connection sends. The numbered rules are those of docs/protocol.md, which the Go and
// Python clients follow too.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "nopaxos/client_messages.h"

namespace tidelock::client {

class Pacing {
 public:
  static constexpr Duration kShortestSilence = 10ms;  // Rule 7.

  // Rule 2. A stall makes one sample late, and a queue in the network makes them all late.
  // So does a pause of this process, which the cap keeps from delaying retries for long.
  void on_advice(Duration round_trip, Duration wait) {
    round_trip = std::min(round_trip, kLongestRoundTrip);
    round_trip_ = std::min(round_trip, last_round_trip_);
    last_round_trip_ = round_trip;
    wait_ = std::min<Duration>(wait, nopaxos::kMaxWait);
  }
  [[nodiscard]] Duration wait() const { return wait_; }
  [[nodiscard]] Duration margin() const { return 2 * round_trip_; }
  [[nodiscard]] Duration timeout() const { return wait_ + margin(); }

  // Whether calls are queueing at the frontend, and not merely travelling far.
  [[nodiscard]] bool congested() const { return wait_ > nopaxos::kMaxWait / 3; }

  // Rule 3.
  [[nodiscard]] Duration spacing() const { return timeout() / 3; }

  // Rule 5. `random` spreads a fleet out, by up to a quarter either way.
  [[nodiscard]] Duration backoff(Duration waited, std::uint64_t random) const {
    constexpr int kSteps = 1024;
    const Duration usual =
        std::clamp(waited, std::min(4 * timeout(), kShortestBackoff), kLongestBackoff);
    const Duration spread =
        usual * 3 / 4 + usual * static_cast<int>(random % kSteps) / (2 * kSteps);
    return std::max(spread, timeout());
  }

  // Rule 4: each new call earns a quarter of an early retry.
  void earn() { budget_ = std::min(budget_ + 1, kMaxBudget); }
  [[nodiscard]] bool try_spend() {
    if (budget_ < kCallsPerRetry) return false;
    budget_ -= kCallsPerRetry;
    return true;
  }

 private:
  static constexpr Duration kShortestBackoff = 20ms;
  static constexpr Duration kLongestBackoff = 200ms;
  static constexpr Duration kLongestRoundTrip = 100ms;
  static constexpr int kCallsPerRetry = 4;
  static constexpr int kMaxBudget = 16 * kCallsPerRetry;

  Duration wait_ = 10ms;
  Duration round_trip_ = 5ms;
  Duration last_round_trip_ = kLongestRoundTrip;
  int budget_ = kMaxBudget;
};

}  // namespace tidelock::client
