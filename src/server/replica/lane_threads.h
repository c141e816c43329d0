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

// Runs the lease machine's side lanes. One thread is woken for a round, and each further one when
// they pile up. A router that must wait does whatever no thread has begun, so it never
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
  using Parts = unsigned;  // A bit for each.
  static constexpr Parts kAllParts = (1U << kParts) - 1;
  // All but the first thread begin with these, so that a lane's tables seldom change cores.
  static constexpr Parts kHelpersParts = 0b1010;

  struct alignas(kCacheLine) Worker {
    std::atomic<bool> is_awake = false;  // It changes under the mutex.
    std::mutex mutex;
    std::condition_variable woken;
    std::thread thread;  // It starts when it is first needed.
  };

  [[nodiscard]] std::size_t unfinished() const;
  void wake(std::size_t number);
  void serve(std::size_t number);
  bool try_to_work(Parts preferred) noexcept;

  std::deque<Worker> workers_;
  const CrashReporter& reporter_;
  std::atomic<bool> stopping_ = false;
  alignas(kCacheLine) std::atomic<std::uint64_t> added_ = 0;  // Rounds.
  std::array<const Work*, kMostRounds> rounds_{};
  // The number of finished rounds, above the Parts of the next one that have begun.
  alignas(kCacheLine) std::atomic<std::uint64_t> begun_ = 0;
  std::atomic<std::uint64_t> parts_done_ = 0;
};

}  // namespace tidelock::server
