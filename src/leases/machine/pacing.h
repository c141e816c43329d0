// Upkeep is paced by lease time. So it comes in small pieces while batches are frequent and someone
// is waiting for each, and in larger ones when there are only ticks.
#pragma once

#include <algorithm>
#include <cstddef>

#include "leases/lease_clock.h"

namespace tidelock::leases {

inline constexpr Duration kAlarmBeat =
    3200ns;                                // Two steps for each of 12,000 waiters, in four ticks.
inline constexpr Duration kGcBeat = 32us;  // Round a million clients in half a minute.
inline constexpr Duration kExpiryBeat = 1250ns;  // A million in 1.25 s, for a fifth of a core.
inline constexpr Duration kVersion1ExpiryBeat = 50us;
inline constexpr Duration kSearchBeat =
    25us;                                   // Through a million leases that were renewed in 1.6 s.
inline constexpr Duration kGangBeat = 4us;  // The largest gang is granted, or gone, in 66 ms.

// The lease time that one batch has added.
struct Stride {
  LeaseTime from;
  LeaseTime to;

  [[nodiscard]] std::size_t beats(Duration beat) const {
    constexpr Duration kLongestCatchUp = 20ms;
    return std::min(to.time_since_epoch() / beat - from.time_since_epoch() / beat,
                    kLongestCatchUp / beat);
  }
};

}  // namespace tidelock::leases
