#pragma once

#include <cmath>

#include "sim/timeline.h"

namespace tidelock::sim {

// One machine's monotonic clock. It counts through pauses, from its own origin, at its own rate.
class Clock {
 public:
  Clock(Instant origin, double rate) : reading_(origin), rate_(rate) {}

  [[nodiscard]] Instant read(TrueTime now) const {
    return reading_ + Duration(std::llround(static_cast<double>((now - since_).count()) * rate_));
  }
  // The first true time, give or take a nanosecond, at which it reads `reading`.
  [[nodiscard]] TrueTime reaches(Instant reading) const {
    const double ticks = static_cast<double>((reading - reading_).count()) / rate_;
    return since_ + Duration(std::llround(ticks) + 1);
  }

  [[nodiscard]] double rate() const { return rate_; }
  void set(Instant reading, TrueTime now) {
    reading_ = reading;
    since_ = now;
  }
  void set_rate(double rate, TrueTime now) {
    set(read(now), now);
    rate_ = rate;
  }

 private:
  TrueTime since_{};
  Instant reading_;
  double rate_;
};

}  // namespace tidelock::sim
