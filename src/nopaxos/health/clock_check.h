#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "base/time.h"
#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// Compares the rate of one sequencer's clock with our own. Delay only ever adds to the offset
// between the two, so the least offset in each period is the true one, and should not move.
//
// The clocks disagree if the offset has moved the same way in each of the latest periods. So a
// clock that has been corrected is not faulted for its past, nor is a change of the network's
// delay.
class ClockCheck {
 public:
  void sample(Duration theirs, Instant ours, const Settings& settings) {
    const Duration offset = ours.time_since_epoch() - theirs;
    if (!least_) period_began_ = ours;
    least_ = std::min(least_.value_or(offset), offset);
    const Duration elapsed = ours - period_began_;
    if (elapsed < settings.clock_check_interval / kPeriods) return;
    const Duration moved = *least_ - earlier_least_.value_or(*least_);
    const auto tolerated = elapsed * settings.max_clock_disagreement;
    periods_fast_ = -moved > tolerated ? std::min(periods_fast_ + 1, kPeriods) : 0;
    periods_slow_ = moved > tolerated ? std::min(periods_slow_ + 1, kPeriods) : 0;
    earlier_least_ = std::exchange(least_, std::nullopt);
  }

  [[nodiscard]] bool disagrees() const {
    return std::max(periods_fast_, periods_slow_) == kPeriods;
  }

 private:
  static constexpr int kPeriods = 4;  // In one `clock_check_interval`.

  Instant period_began_;
  std::optional<Duration> least_;
  std::optional<Duration> earlier_least_;
  int periods_fast_ = 0;  // In a row, up to the latest.
  int periods_slow_ = 0;
};

}  // namespace tidelock::nopaxos
