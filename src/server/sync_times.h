#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace tidelock::server {

// How long writes of the WAL took. A replica's report has no room for more buckets.
struct SyncTimes {
  // A bucket is for times up to its bound. One more takes the rest.
  static constexpr std::array<Duration, 4> kBounds{1ms, 4ms, 16ms, 64ms};

  std::array<std::uint64_t, kBounds.size() + 1> counts{};
  std::uint64_t total_us = 0;

  void add(Duration time) {
    ++counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()];
    total_us += time / 1us;
  }
};

}  // namespace tidelock::server
