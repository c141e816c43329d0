#pragma once

#include <algorithm>
#include <cstdint>

#include "leases/lease_clock.h"
#include "leases/limits.h"

namespace tidelock::leases {

// How far the rivals of one lease have come, since its last renewal, in showing that the service
// hears calls for its name. A lease keeps this in its `alarm`, which is zero if it has no rival.
class Challenge {
 public:
  // What one call proves. With it, four calls prove the default time, however slow each is.
  static constexpr Millis kMostPerCall = 1500ms;

  Challenge(LeaseTime now, Millis left)
      : heard_at_(std::chrono::floor<Millis>(now.time_since_epoch())), left_(left) {}
  explicit Challenge(LeaseTime alarm)
      : heard_at_(alarm.time_since_epoch().count() >> kLeftBits),
        left_(alarm.time_since_epoch().count() & ((1 << kLeftBits) - 1)) {}
  [[nodiscard]] LeaseTime as_alarm() const {
    return LeaseTime(Duration(heard_at_.count() << kLeftBits | left_.count()));
  }

  [[nodiscard]] bool has_begun() const { return as_alarm() != LeaseTime{}; }
  [[nodiscard]] bool is_won() const { return has_begun() && left_ == 0ms; }
  [[nodiscard]] Millis left() const { return left_; }  // For which rivals have yet to be heard.
  [[nodiscard]] Millis since_heard(LeaseTime now) const {
    return std::max(std::chrono::floor<Millis>(now.time_since_epoch()) - heard_at_, 0ms);
  }
  [[nodiscard]] Challenge after_call(LeaseTime now) const {
    return {now, left_ - std::min({since_heard(now), kMostPerCall, left_})};
  }

 private:
  static constexpr int kLeftBits = 16;
  static_assert(kLongestRivalTime.count() >> kLeftBits == 0);

  Millis heard_at_;
  Millis left_;
};

}  // namespace tidelock::leases
