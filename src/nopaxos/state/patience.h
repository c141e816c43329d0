#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::nopaxos {

// How long silence may last before it means failure. False alarms lengthen it a little, so that a
// busy machine fails over late rather than all the time. Only view changes that keep timing out
// lengthen it much, and a few seconds of calm undo it all.
class Patience {
 public:
  explicit Patience(Duration least) : least_(least), timeout_(least) {}

  [[nodiscard]] Duration timeout() const { return timeout_; }

  // The leader was heard again. After a silence that no timeout may outlast, the alarm was right.
  void note_silence(Duration silence, Instant now) {
    const bool false_alarm = silence >= timeout_ && silence < least_ * kMostForFalseAlarms;
    if (false_alarm) grow(kMostForFalseAlarms, now);
  }
  // A leader was given up with no proof that it had failed. Twice in quick succession is suspect.
  void note_unproven_failure(Instant now) {
    if (now - gave_up_at_ < timeout_ * kQuickSuccession) grow(kMostForFalseAlarms, now);
    gave_up_at_ = now;
  }
  void note_failed_candidacy(Instant now) { grow(kMostForViewChanges, now); }

  void advance(bool calm, Instant now) {
    if (!calm) calm_since_ = now;
    if (now - calm_since_ < kHalfLife) return;
    timeout_ = std::max(timeout_ / 2, least_);
    calm_since_ = now;
  }

 private:
  static constexpr Duration kHalfLife = 1s;
  // All in timeouts.
  static constexpr int kMostForFalseAlarms = 4;
  static constexpr int kMostForViewChanges = 32;
  static constexpr int kQuickSuccession = 10;

  void grow(int most_times, Instant now) {
    timeout_ = std::max(timeout_, std::min(timeout_ * 3 / 2, least_ * most_times));
    calm_since_ = now;
  }

  Duration least_;
  Duration timeout_;
  Instant calm_since_;
  Instant gave_up_at_;
};

}  // namespace tidelock::nopaxos
