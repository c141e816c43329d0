// Lease time: the only clock that the machine knows. It is made of the sequencers' readings in the
// log, so it is the same on every replica, and it never runs faster than real time.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "base/time.h"

namespace tidelock::leases {

using LeaseTime = std::chrono::time_point<struct LeaseClock, Duration>;

// Lease time advances by at most this much for each batch, so an outage expires nothing.
inline constexpr Duration kMaxTimeStep = 100ms;

struct LeaseClock {
  LeaseTime now;
  // Steps are taken from the highest reading, not the last, or readings of 100, 50 and 100 would
  // count the same 50 twice.
  std::optional<Duration> highest_reading;

  // No reading of a new sequencer can be compared with the old one's, so its first is a zero step.
  void begin_session() { highest_reading.reset(); }

  void advance(Duration reading) {
    const Duration from = highest_reading.value_or(reading);
    highest_reading = std::max(from, reading);
    now += std::min(*highest_reading - from, kMaxTimeStep);
  }
};

}  // namespace tidelock::leases
