#include "nopaxos/normal/leeway.h"

#include <utility>

namespace tidelock::nopaxos {

void Leeway::observe(const Facts& facts, Instant now) {
  lag_.observe(facts.saved, facts.executed, kForAFollower, now);
  const bool began_to_rebuild =
      !std::exchange(was_rebuilding_, facts.rebuilding) && facts.rebuilding;
  if (facts.lacks_log || began_to_rebuild) {
    excused_until_ = now + kForALaggard;
  } else if (!facts.rebuilding && !lag_.late(now)) {
    excused_until_ = {};
  }
  // The sequencer soon takes its reads away from a laggard.
  const bool serves_reads = now - facts.asked_to_read_at < kReadsKeepItFor;
  may_yield_ = !facts.needed && (now < excused_until_ || (!lag_.late(now) && !serves_reads));
}

}  // namespace tidelock::nopaxos
