#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidelock::nopaxos {

// The clock that a sequencer puts in its batches. A lease may always last longer than its TTL, so
// this clock loses time whenever the service keeps holders from renewing:
//
// - It stands still while nothing is saved and answered. The stamps of an outage are saved in the
//   end, and their readings would count against every lease.
// - It runs slowly while the frontends do not serve due renewals. It does not stop then, so a dead
//   holder's lease passes on even in an overload that never ends.
class ServiceClock {
 public:
  // Several ticks, so that a late save does not stop the clock.
  static constexpr Duration kRunsAfterSave = 95ms;

  explicit ServiceClock(Instant now) : since_(now), runs_until_(now + kRunsAfterSave) {}

  [[nodiscard]] Duration read(Instant now) const {
    return reading_ + std::max(std::min(now, runs_until_) - since_, 0ns) / slowdown_;
  }
  void note_save(Instant now) {
    restart(now);
    runs_until_ = now + kRunsAfterSave;
  }
  void set_slowdown(std::uint32_t slowdown, Instant now) {  // 1 is full speed.
    if (slowdown == slowdown_) return;
    restart(now);
    slowdown_ = slowdown;
  }

 private:
  void restart(Instant now) {
    reading_ = read(now);
    since_ = std::max(since_, now);
  }

  Duration reading_{};  // At `since_`.
  Instant since_;
  Instant runs_until_;
  std::uint32_t slowdown_ = 1;
};

}  // namespace tidelock::nopaxos
