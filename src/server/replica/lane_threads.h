#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <thread>

#include "base/prefetch.h"
#include "leases/machine/crew.h"
#include "server/replica/crash_reporter.h"

namespace tidelock::server {

// Runs the lease machine's side lanes. A thread is woken only when rounds pile up, and each further
// one when they pile higher. A router that must wait does whatever no thread has begun, so it never
// waits for one to wake or to get a core.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads apart.
class LaneThreads final : public leases::Crew {
 public:
  // Two keep up with the router. A replica's loop, its disk and the router need cores first.
  [[nodiscard]] static std::size_t wanted_on(std::size_t cores) {
    return cores >= 6 ? 2 : cores / 4;
  }

  LaneThreads(std::size_t count, const CrashReporter& reporter)
      : workers_(count), reporter_(reporter) {}
  ~LaneThreads() override;

  [[nodiscard]] leases::Crew* crew() { return workers_.empty() ? nullptr : this; }

  void add_round(const Work& work) override;
  std::size_t finish_all_but(std::size_t rounds) override;

 private:
  static constexpr std::uint64_t kCallsPerRound = kParts + 1;

  struct alignas(kCacheLine) Worker {
    std::atomic<bool> is_awake = false;  // It changes under the mutex.
    std::mutex mutex;
    std::condition_variable woken;
    std::thread thread;  // It starts when it is first needed.
  };

  [[nodiscard]] std::size_t unfinished() const;
  void wake(Worker& worker);
  void serve(Worker& worker);
  bool try_to_work() noexcept;

  std::deque<Worker> workers_;
  const CrashReporter& reporter_;
  std::atomic<bool> stopping_ = false;
  // These count the calls of all rounds: those that were added, begun and finished.
  alignas(kCacheLine) std::atomic<std::uint64_t> added_ = 0;
  std::array<const Work*, kMostRounds> rounds_{};
  alignas(kCacheLine) std::atomic<std::uint64_t> begun_ = 0;
  std::atomic<std::uint64_t> finished_ = 0;
};

}  // namespace tidelock::server
