#include "leases/containers/parallel.h"

#include <algorithm>
#include <atomic>
#include <system_error>
#include <thread>
#include <vector>

#include "base/background_thread.h"
#include "base/cores.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kMostThreads = 16;  // More would only wait for memory.

}  // namespace

void run_in_parallel(std::size_t tasks, std::size_t rows,
                     absl::FunctionRef<void(std::size_t)> run) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t task = next++; task < tasks; task = next++) run(task);
  };
  const std::size_t threads =
      std::min({tasks, rows / kRowsPerBlock + 1, usable_cores(), kMostThreads});
  std::vector<std::thread> helpers;
  try {
    while (helpers.size() + 1 < threads) helpers.push_back(start_background_thread(work));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads will do.
  }
  work();
  for (std::thread& helper : helpers) helper.join();
}

}  // namespace tidelock::leases
