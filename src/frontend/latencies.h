#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace tidelock::frontend {

// How many calls took how long, in few enough buckets to travel in a report.
struct Latencies {
  // A bucket is for times up to its bound. One more takes the rest.
  static constexpr std::array<Duration, 19> kBounds{
      100us,  200us, 300us, 500us, 750us, 1ms,   1500us, 2ms,   3ms, 5ms,
      7500us, 10ms,  20ms,  35ms,  50ms,  100ms, 250ms,  500ms, 1s};

  std::array<std::uint64_t, kBounds.size() + 1> counts{};
  std::uint64_t total_us = 0;

  void add(Duration latency) {
    ++counts[std::ranges::lower_bound(kBounds, latency) - kBounds.begin()];
    total_us += latency / 1us;
  }

  Latencies& operator+=(const Latencies& more) {
    for (std::size_t i = 0; i < counts.size(); ++i) counts[i] += more.counts[i];
    total_us += more.total_us;
    return *this;
  }
};

}  // namespace tidelock::frontend
