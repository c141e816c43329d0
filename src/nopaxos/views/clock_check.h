#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "base/time.h"
#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// Compares the rate of one sequencer's clock with our own. Delay only ever adds to the offset
// between the two, so the least offset in each interval is the true one, and should not move.
class ClockCheck {
 public:
  void sample(Duration theirs, Instant ours, const Settings& settings) {
    const Duration offset = ours.time_since_epoch() - theirs;
    if (!least_) interval_began_ = ours;
    least_ = std::min(least_.value_or(offset), offset);
    const Duration elapsed = ours - interval_began_;
    if (elapsed < settings.clock_check_interval) return;
    if (earlier_least_) {
      const Duration moved = std::chrono::abs(*least_ - *earlier_least_);
      disagrees_ = moved > elapsed * settings.max_clock_disagreement;
    }
    earlier_least_ = std::exchange(least_, std::nullopt);
  }

  [[nodiscard]] bool disagrees() const { return disagrees_; }

 private:
  Instant interval_began_;
  std::optional<Duration> least_;
  std::optional<Duration> earlier_least_;
  bool disagrees_ = false;
};

}  // namespace tidelock::nopaxos
