#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::server {

// For how long after a call a busy proxy may sleep, and leave the next ones in its socket.
//
// It forwards once in each `linger`, which is long only where the replicas are far away.
// A wait of a third of that is then little beside a call's journey, and lets many datagrams share
// one turn. A shorter sleep would cost more than it saves. See journal/patient-frontends.md.
[[nodiscard]] constexpr Duration patience_for(Duration linger) {
  constexpr Duration kLeast = 100us;
  constexpr Duration kMost = 250us;
  return linger / 3 < kLeast ? 0ns : std::min(linger / 3, kMost);
}

}  // namespace tidelock::server
