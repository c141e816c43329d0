#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::nopaxos {

// The clock that a sequencer puts in its batches. It stands still while nothing is saved and
// answered: the stamps of an outage are saved in the end, and their readings would count against
// every lease.
class ServiceClock {
 public:
  // Several ticks, so that a late save does not stop the clock.
  static constexpr Duration kRunsAfterSave = 95ms;

  explicit ServiceClock(Instant now) : saved_at_(now) {}

  [[nodiscard]] Duration read(Instant now) const {
    return at_save_ + std::min(now - saved_at_, kRunsAfterSave);
  }
  void note_save(Instant now) {
    at_save_ = read(now);
    saved_at_ = now;
  }

 private:
  Instant saved_at_;
  Duration at_save_{};
};

}  // namespace tidelock::nopaxos
