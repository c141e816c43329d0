#pragma once

#include <algorithm>
#include <span>

#include "base/time.h"

namespace tidelock::server {

// How often to try a link that counts as broken after `window` of silence.
[[nodiscard]] inline Duration link_check_interval(Duration window) {
  constexpr int kChecksPerWindow = 10;
  constexpr Duration kLongest = 100ms;  // A restarted server is healthy no sooner.
  return std::min(window / kChecksPerWindow, kLongest);
}

// Of the proofs that still count. Each does so for `window`, until its time in `counts_until`.
[[nodiscard]] inline Duration age_of_oldest_proof(std::span<const Instant> counts_until,
                                                  Duration window, Instant now) {
  Duration least_left = window;
  for (const Instant until : counts_until) {
    if (now < until && until < now + least_left) least_left = until - now;
  }
  return window - least_left;
}

}  // namespace tidelock::server
