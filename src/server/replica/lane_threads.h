#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>
#include <vector>

#include "base/prefetch.h"
#include "leases/machine/crew.h"
#include "server/replica/crash_reporter.h"

namespace tidelock::server {

// Runs the lease machine's side lanes. In finish() the router does whatever no thread has begun, so
// it never waits for one to wake or to get a core. The threads start when they are first needed.
class LaneThreads final : public leases::Crew {
 public:
  // Two keep up with the router. A replica's loop, its disk and the router need cores first.
  [[nodiscard]] static std::size_t wanted_on(std::size_t cores) {
    return cores >= 6 ? 2 : cores / 4;
  }

  LaneThreads(std::size_t count, const CrashReporter& reporter)
      : count_(count), reporter_(reporter) {}
  ~LaneThreads() override;

  [[nodiscard]] leases::Crew* crew() { return count_ > 0 ? this : nullptr; }

  void start(std::size_t parts, const Work& work) override;
  void finish() override;

 private:
  using Parts = std::uint32_t;  // One bit for each.
  static constexpr Parts kStop = 1U << 31;

  void serve(Parts own);
  void try_to_do(Parts part) noexcept;

  const std::size_t count_;
  const CrashReporter& reporter_;
  std::vector<std::thread> threads_;
  const Work* work_ = nullptr;
  alignas(kCacheLine) std::atomic<Parts> untaken_ = 0;
  alignas(kCacheLine) std::atomic<Parts> unfinished_ = 0;
};

}  // namespace tidelock::server
