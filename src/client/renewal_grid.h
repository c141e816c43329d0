// When leases are renewed automatically. See "Renewing together" in docs/protocol.md.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidelock::client {

// Rounds renewal times down to regular instants, so that a client's renewals share datagrams. Each
// grid has a random phase, so the renewals of a fleet stay spread out.
class RenewalGrid {
 public:
  // A client with more leases uses several grids, so that its renewals never come in a large burst.
  static constexpr int kMaxLeases = 64;

  explicit RenewalGrid(std::uint64_t phase) : phase_(phase) {}

  // Two steps are just under the time from one renewal until the next is needed, so only a lease's
  // first renewal is much earlier than that. The millisecond offsets the one in believe_until(),
  // which would make that time less than two steps for the shortest TTLs.
  [[nodiscard]] Instant renewal_time(Instant believed_until, Duration ttl) const {
    const Instant latest = believed_until + 1ms - ttl * 2 / 3;
    const auto step = static_cast<std::uint64_t>((ttl * 16 / 100).count());
    const auto position = static_cast<std::uint64_t>(latest.time_since_epoch().count()) + phase_;
    return latest - Duration(position % step);
  }

 private:
  std::uint64_t phase_;
};

}  // namespace tidelock::client
