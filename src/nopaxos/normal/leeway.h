#pragma once

#include "base/time.h"
#include "nopaxos/health/lag_timer.h"

namespace tidelock::nopaxos {

// Whether a replica's execution may wait for spare CPU time. No client waits for a follower's
// execution, but the next leader must finish it first, so the lag that this causes is bounded.
// See journal/yielding-to-the-voters.md.
class Leeway {
 public:
  static constexpr Duration kForAFollower = 100ms;
  static constexpr Duration kForALaggard = 10s;  // From when it has the log.
  static constexpr Duration kReadsKeepItFor = 1s;

  struct Facts {
    bool needed = false;      // The group waits for its state, or may at any moment.
    bool lacks_log = false;   // It is cut off, or still fetches what the others have saved.
    bool rebuilding = false;  // Its state, from a snapshot.
    Instant asked_to_read_at;
    Slot saved;
    Slot executed;
  };

  void observe(const Facts& facts, Instant now);
  [[nodiscard]] bool may_yield() const { return may_yield_; }

 private:
  LagTimer lag_;
  bool was_rebuilding_ = false;
  Instant excused_until_;
  bool may_yield_ = false;
};

}  // namespace tidelock::nopaxos
