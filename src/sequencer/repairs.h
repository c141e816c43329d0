#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/entry.h"
#include "protocol/group.h"

namespace tidelock::nopaxos {

// The stamps that have been sent again, and may still be on their way. A replica repeats its
// request sooner than a full link can answer, and to obey each would fill that link for good. See
// journal/filling-the-link.md.
class Repairs {
 public:
  // Whether to send `slot` to that replica. If so, it counts as on its way for `round_trip`.
  [[nodiscard]] bool begin(ReplicaIndex to, Slot slot, Duration round_trip, Instant now) {
    while (!until_.empty() && until_.begin()->second <= now) until_.erase(until_.begin());
    Instant& until = until_.try_emplace({slot, to}, now).first->second;
    if (until > now) return false;
    until = now + round_trip;
    return true;
  }

 private:
  absl::btree_map<std::pair<Slot, ReplicaIndex>, Instant> until_;
};

}  // namespace tidelock::nopaxos
