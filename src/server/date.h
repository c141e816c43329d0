#pragma once

#include <algorithm>
#include <chrono>

#include "nopaxos/entry.h"

namespace tidelock::server {

using DateTick = std::chrono::duration<std::int64_t, std::ratio<1, 10'000'000>>;

inline nopaxos::Date date_now() {
  constexpr std::chrono::sys_days kFirstTick = std::chrono::year(2025) / 1 / 1;
  const auto since = std::chrono::floor<DateTick>(std::chrono::system_clock::now() - kFirstTick);
  return {static_cast<std::uint64_t>(std::max(since, DateTick{}).count())};
}

}  // namespace tidelock::server
