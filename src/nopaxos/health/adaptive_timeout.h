#pragma once

#include <algorithm>

#include "nopaxos/timing.h"

namespace tidelock::nopaxos {

// Stretches the timeouts while they keep expiring, so that a busy machine fails over late rather
// than all the time. One alarm alone changes nothing, since it is probably a real failure.
class AdaptiveTimeout {
 public:
  explicit AdaptiveTimeout(const Timing& base) : base_(base), timing_(base) {}

  [[nodiscard]] const Timing& timing() const { return timing_; }

  void note_alarm(Instant now) {
    if (now - alarm_at_ < base_.calm) set_factor(factor_ * kGrowth);
    alarm_at_ = calm_since_ = now;
  }

  void advance(Instant now) {
    if (now - calm_since_ < base_.calm) return;
    set_factor(factor_ / 2);
    calm_since_ = now;
  }

 private:
  static constexpr double kGrowth = 1.5;
  static constexpr double kMaxFactor = 4;

  void set_factor(double factor) {
    factor_ = std::clamp(factor, 1.0, kMaxFactor);
    timing_ = base_.stretched(factor_);
  }

  Timing base_;
  Timing timing_;
  double factor_ = 1;
  Instant alarm_at_;
  Instant calm_since_;
};

}  // namespace tidelock::nopaxos
