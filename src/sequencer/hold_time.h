#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace tidelock::nopaxos {

// How long a frontend's ordinary window should last (frontend/credit.h). It must cover a call's
// journey with room to spare, and must not follow the queue that the windows themselves make. That
// queue waits for execution, which a vote does not wait for. So the journey is the time to commit,
// or the pause between two answers if that is longer. See journal/one-credit-window.md.
class HoldTime {
 public:
  explicit HoldTime(Instant now) : period_began_at_(now), answered_at_(now) {}

  // Each moment counts alike, and not each answer: on a machine that keeps stalling, most answers
  // come in the brief times in which it is fast.
  void note_answer(Duration time_to_commit, Instant now) {
    const Duration pause = now - std::exchange(answered_at_, now);
    sum_ += std::max(time_to_commit, pause) * (pause / 1.0s);
    const Duration period = now - period_began_at_;
    if (period < kPeriod) return;
    period_began_at_ = now;
    const auto mean = std::chrono::ceil<Duration>(std::exchange(sum_, {}) / (period / 1.0s));
    // One stall says nothing of the time after it, when the backlog comes.
    journey_ = std::min(mean, std::exchange(mean_before_, mean));
  }

  // For a frontend whose heartbeats take `round_trip`.
  [[nodiscard]] Duration at(Duration round_trip) const {
    return kLeast + 2 * (journey_ + round_trip);
  }

 private:
  static constexpr Duration kLeast = 10ms;
  static constexpr Duration kPeriod = 100ms;

  Instant period_began_at_;
  Instant answered_at_;
  std::chrono::duration<double, Duration::period> sum_{};
  Duration mean_before_ = Duration::max();
  Duration journey_{};
};

}  // namespace tidelock::nopaxos
