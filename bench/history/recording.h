// All that the clients of a run, or of one of its load machines, have written down.
#pragma once

#include <vector>

#include "bench/history/archive.h"
#include "bench/plan/plan.h"

namespace tidelock::bench {

// What the workers count by themselves, since no record shows it.
struct Counts {
  std::uint64_t datagrams = 0;  // From the start of the measured time until the last answer.
  std::vector<std::uint64_t> datagrams_by_window;
  std::uint64_t beliefs_lapsed = 0;
  std::uint64_t preloads_seen_held = 0;
  std::uint64_t preloads_missing = 0;

  void operator+=(const Counts& more);
};

struct Recording {
  struct Facts {
    Instant start;  // Of the measured time.
    Instant ended;  // The last worker stopped waiting for answers.
    Counts counts;
    std::vector<Duration> worker_cpu;
  };

  Facts facts;
  Archive archive;
};

}  // namespace tidelock::bench
