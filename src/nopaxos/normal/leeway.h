#pragma once

#include <utility>

#include "base/time.h"

namespace tidelock::nopaxos {

// Whether a laggard's restore and replay may wait for spare CPU time. Another program could starve
// them for ever, so that lasts only for a while. See journal/yielding-to-the-voters.md.
class Leeway {
 public:
  static constexpr Duration kLasts = 10s;  // From when it has the log, or begins to rebuild.

  struct Facts {
    bool needed = false;      // The group waits for its state, or may at any moment.
    bool lacks_log = false;   // It is cut off, or still fetches what the others have committed.
    bool rebuilding = false;  // Its state, from a snapshot.
    bool executes_late = false;
  };

  void observe(const Facts& facts, Instant now) {
    const bool was_rebuilding = std::exchange(was_rebuilding_, facts.rebuilding);
    if (facts.lacks_log || (facts.rebuilding && !was_rebuilding)) {
      until_ = now + kLasts;
    } else if (!facts.rebuilding && !facts.executes_late) {
      until_ = {};
    }
    may_yield_ = !facts.needed && now < until_;
  }
  [[nodiscard]] bool may_yield() const { return may_yield_; }

 private:
  Instant until_;
  bool was_rebuilding_ = false;
  bool may_yield_ = false;
};

}  // namespace tidelock::nopaxos
