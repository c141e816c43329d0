// How many workers a workload needs, and how much memory each. See journal/a-million-clients.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "bench/plan/plan.h"

namespace tidelock::bench {

// Waits and gangs are always the library's business.
[[nodiscard]] constexpr bool rows_carry(Verb verb) {
  return verb != Verb::kAcquireWait && verb != Verb::kAcquireAll;
}
// How many of the `members` of one socket are rows. The others are clients of the library.
[[nodiscard]] std::uint32_t count_rows(const Workload& workload, const Population& population,
                                       std::uint32_t members);

// How many workers a population would keep busy, with room for retries.
[[nodiscard]] double workers_for(const Workload& workload, const Population& population);

// Raises this process's limit on descriptors as far as it goes. Throws Error.
[[nodiscard]] std::uint32_t count_workers(const Plan& plan, Share machine);

// How many cores the workers get to themselves beside a cluster on this machine, at one each. Zero
// unless the load needs a good part of a large machine, and that part is enough for it.
[[nodiscard]] std::uint32_t count_own_cores(const Plan& plan);

// How often a worker wakes to do all that has gathered. Zero if it meets each event as it comes.
[[nodiscard]] Duration beat_for(const Workload& workload, Share worker);

[[nodiscard]] std::size_t expected_heap(const Workload& workload, Share worker);

}  // namespace tidelock::bench
