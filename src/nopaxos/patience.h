#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::nopaxos {

// How long silence may last before it means failure. False alarms lengthen it and calm shortens it
// again, so a busy machine fails over late rather than all the time.
class Patience {
 public:
  explicit Patience(Duration least) : least_(least), timeout_(least) {}

  [[nodiscard]] Duration timeout() const { return timeout_; }

  void grow(Instant now) {
    timeout_ = std::min(timeout_ * 3 / 2, least_ * kMostTimes);
    changed_at_ = now;
  }
  // Failovers in quick succession were probably false alarms.
  void note_failover(Instant now) {
    if (now - failed_over_at_ < timeout_ * kQuickSuccession) grow(now);
    failed_over_at_ = now;
  }
  void relax(Instant now) {
    if (now - changed_at_ < least_ * kCalm) return;
    timeout_ = std::max(timeout_ * 2 / 3, least_);
    changed_at_ = now;
  }

 private:
  // All in timeouts.
  static constexpr int kMostTimes = 32;
  static constexpr int kQuickSuccession = 10;
  static constexpr int kCalm = 100;

  Duration least_;
  Duration timeout_;
  Instant changed_at_;
  Instant failed_over_at_;
};

}  // namespace tidelock::nopaxos
