#include "bench/load/core_split.h"

#include <sched.h>

#include "base/check.h"
#include "net/descriptor.h"

namespace tidelock::bench {

// If the system refuses, the cores are only shared as before.
void run_on(std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  ::sched_setaffinity(0, sizeof set, &set);
}

CoreSplit::CoreSplit(std::size_t for_workers) {
  cpu_set_t set{};
  net::require(::sched_getaffinity(0, sizeof set, &set), "list the cores");
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) all_.push_back(core);
  }
  check(for_workers < all_.size(), "the servers keep a core");
  // Devices mostly interrupt the first and the last core, and a worker could not move away.
  const std::size_t first = (all_.size() - for_workers) / 2;
  std::vector<int> for_servers;
  for (std::size_t i = 0; i < all_.size(); ++i) {
    (i >= first && i < first + for_workers ? for_workers_ : for_servers).push_back(all_[i]);
  }
  run_on(for_servers);
}

}  // namespace tidelock::bench
