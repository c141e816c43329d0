#pragma once

#include "base/check.h"
#include "sim/timeline.h"

namespace tidelock::sim {

// When a machine's processes may run. A starved machine runs for the first part of each period and
// stands still for the rest, as under a cgroup's quota or on a busy hypervisor.
class Cpu {
 public:
  void set_share(double share) {
    check(share > 0 && share <= 1, "a share of the CPU is above 0 and at most 1");
    slice_ = std::chrono::ceil<Duration>(kPeriod * share);
  }

  // When `work` that is ready at `start` is done. Without work, the first moment that it may run.
  [[nodiscard]] TrueTime finish(TrueTime start, Duration work = {}) const {
    const Duration run = start / kPeriod * slice_ + std::min(start % kPeriod, slice_) + work;
    return run / slice_ * kPeriod + run % slice_;
  }

 private:
  static constexpr Duration kPeriod = 10ms;

  Duration slice_ = kPeriod;
};

}  // namespace tidelock::sim
