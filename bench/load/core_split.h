#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace tidelock::bench {

// Keeps the calling thread on these cores, and so all threads and processes that it then starts.
void run_on(std::span<const int> cores);

// While it lives, the calling thread and the servers that it starts leave some cores to the
// workers. Neither side then waits for the other's threads. See journal/region-at-ten-ms.md.
class CoreSplit {
 public:
  explicit CoreSplit(std::size_t for_workers);  // Fewer than this thread may use.
  CoreSplit(const CoreSplit&) = delete;
  ~CoreSplit() { run_on(all_); }

  [[nodiscard]] std::span<const int> for_workers() const { return for_workers_; }

 private:
  std::vector<int> all_;
  std::vector<int> for_workers_;
};

}  // namespace tidelock::bench
