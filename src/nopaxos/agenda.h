#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::nopaxos {

// The time, and the earliest deadline that anyone is waiting for. There are no timers to set or
// cancel: each turn asks about its deadlines again.
class Agenda {
 public:
  void set_time(Instant now) { now_ = now; }
  [[nodiscard]] Instant now() const { return now_; }

  // Whether `deadline` has come. If not, the next turn will be no later.
  [[nodiscard]] bool reached(Instant deadline) {
    if (now_ >= deadline) return true;
    next_turn_ = std::min(next_turn_, deadline);
    return false;
  }
  // Whether `next` has come; if so, it moves on by `interval`.
  [[nodiscard]] bool every(Duration interval, Instant& next) {
    if (!reached(next)) return false;
    next = now_ + interval;
    next_turn_ = std::min(next_turn_, next);
    return true;
  }
  void continue_by(Instant deadline) { next_turn_ = std::min(next_turn_, deadline); }
  void continue_at_once() { next_turn_ = now_; }

  // Ends a turn, and says how long to wait for the next.
  [[nodiscard]] Duration end_turn(Duration at_most) {
    const Duration wait = std::min(next_turn_, now_ + at_most) - now_;
    next_turn_ = kNever;
    return std::max(wait, Duration::zero());
  }

 private:
  Instant now_;
  Instant next_turn_ = kNever;
};

}  // namespace tidelock::nopaxos
