#pragma once

#include <sys/types.h>

#include <atomic>
#include <deque>
#include <future>
#include <span>
#include <vector>

#include "bench/history/recording.h"
#include "bench/load/ledger.h"
#include "bench/load/steal.h"
#include "bench/plan/draws.h"
#include "client/frontend_list.h"
#include "config/config.h"

namespace tidelock::bench {

[[nodiscard]] client::KnownFrontends resolve_frontends(const config::Config& config);

// The load generator of one machine: as many worker processes as its sockets and its rate need.
// No worker outlives this object. A worker's failure is thrown, as an Error, by the next question.
class Fleet {
 public:
  // The workers begin to set up at once. They will be told to start by `latest_start`.
  // If there are `own_cores`, each of them gets one worker.
  Fleet(const Plan& plan, const config::Config& config, Share machine, Instant latest_start,
        std::span<const int> own_cores = {});
  Fleet(const Fleet&) = delete;
  ~Fleet() { disbanded_ = true; }

  [[nodiscard]] bool ready() { return all_reached(Ledger::Stage::kReady); }
  void start_at(Instant start);  // Of the measured time; the warm-up comes before it.
  [[nodiscard]] bool finished() { return all_reached(Ledger::Stage::kFinished); }

  [[nodiscard]] Recording recording();  // Once it has finished.

 private:
  struct Process {
    Process() = default;
    Process(const Process&) = delete;
    ~Process();

    Ledger ledger;
    pid_t pid = 0;
  };

  [[nodiscard]] bool all_reached(Ledger::Stage stage);
  void archive_records();
  void sample_cpu_ticks();

  const Plan& plan_;
  std::deque<Process> workers_;
  std::shared_ptr<Shelves> shelves_;
  std::vector<CpuTicks> cpu_ticks_;  // At the start of the measured time, and at its end.
  std::atomic<bool> disbanded_ = false;
  std::future<void> archiving_;
};

}  // namespace tidelock::bench
