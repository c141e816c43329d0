#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.h"
#include "nopaxos/entry.h"

namespace tidelock::nopaxos {

// The earliest that the date can be, whatever the wall clocks say: the date of the log's last
// session, plus the time since this process first saw it. The instants count suspension.
class DateFloor {
 public:
  void observe(Date logged, const auto& now) {
    if (logged == logged_) return;
    logged_ = logged;
    seen_at_ = now();
  }

  // The hundredth is for drift.
  [[nodiscard]] Date at(Instant time) const {
    const Duration age = std::max(time - seen_at_, Duration{});
    return logged_ == Date{} ? Date{}
                             : logged_ + std::chrono::floor<DateTick>(age - age / 100).count();
  }

 private:
  Date logged_;
  Instant seen_at_;
};

}  // namespace tidelock::nopaxos
