// All that the clients of a run, or of one of its load machines, have written down.
#pragma once

#include <vector>

#include "bench/history/archive.h"
#include "bench/history/hearing.h"
#include "bench/history/validity_counts.h"
#include "bench/plan/plan.h"

namespace tidelock::bench {

// What the workers count by themselves, since no record shows it.
struct Counts {
  std::uint64_t datagrams = 0;  // From the start of the measured time until the last answer.
  std::vector<std::uint64_t> datagrams_by_window;
  std::uint64_t server_datagrams = 0;  // That reached the clients, in the same time as `datagrams`.
  ValidityCounts beliefs;
  std::uint64_t names_unread = 0;  // A lease's last renewal failed, and so did the final read.
  std::uint64_t preloads_seen_held = 0;
  std::uint64_t preloads_missing = 0;
  double steal_percent = 0;       // On the load machine that lost most.
  Duration busy{};                // The time of all workers, but for their waits for work.
  Duration busiest{};             // The same, of one.
  std::uint64_t keep_alives = 0;  // That named a lease, and were answered in the measured time.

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
  std::vector<Hearing>
      hearings;  // One for each population of watchers, on the bench's own cluster.
};

}  // namespace tidelock::bench
