#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidelock::server {

// How often to try a link that counts as broken after `window` of silence.
[[nodiscard]] inline Duration link_check_interval(Duration window) {
  constexpr int kChecksPerWindow = 10;
  constexpr Duration kLongest = 100ms;  // A restarted server is healthy no sooner.
  return std::min(window / kChecksPerWindow, kLongest);
}

}  // namespace tidelock::server
