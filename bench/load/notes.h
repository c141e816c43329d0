// How requests and results go on record, for the library's clients and for rows alike.
#pragma once

#include "bench/history/operation.h"

namespace tidelock::bench {

[[nodiscard]] Operation with_terms(Operation operation, Kind kind, const leases::Terms& terms);
void note_sighting(Operation& operation, const leases::Lease& lease);
[[nodiscard]] Outcome outcome_of(const leases::Result& result);

// A renewal that never left its client. Without a record, the loss of its lease would not count.
[[nodiscard]] Operation unsent_renewal(const Operation& grant, Token lease, Instant began);

// When a lease would next renew by itself, had it shared no keep-alive. A keep-alive takes leases
// along early, and that is no offered operation.
class OwnPace {
 public:
  // For each automatic renewal, which was `due` then. False if it is one of those early ones.
  [[nodiscard]] bool counts(bool in_keep_alive, Duration ttl, Instant due, Instant now);

 private:
  Instant due_;
};

}  // namespace tidelock::bench
