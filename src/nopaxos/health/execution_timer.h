#pragma once

#include <algorithm>
#include <optional>

#include "nopaxos/timing.h"
#include "protocol/entry.h"

namespace tidelock::nopaxos {

// Tells a state machine that is busy from one that is stuck. Followers execute the same slots, and
// do not wait for the leader to, so only they can show that a slot need not take so long.
struct ExecutionTimer {
  Slot executed;
  std::optional<Instant> began_at;      // The next slot has been with the state machine since then.
  std::optional<Instant> overtaken_at;  // When a peer first said that it had executed that slot.

  void observe(Slot done, Slot given, Instant now) {
    if (done != executed || given <= done) *this = {done};
    if (given > done && !began_at) began_at = now;
  }

  void heard_peer(Slot done, Instant now) {
    if (began_at && !overtaken_at && done > executed) overtaken_at = now;
  }

  [[nodiscard]] Duration pending(Instant now) const { return now - began_at.value_or(now); }

  // If no peer overtakes it, one that it does not hear might.
  [[nodiscard]] Instant stuck_at(const Timing& timing) const {
    return std::min(began_at ? *began_at + timing.probation : kNever,
                    overtaken_at ? *overtaken_at + 2 * timing.stall_timeout : kNever);
  }
};

}  // namespace tidelock::nopaxos
