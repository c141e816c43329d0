#pragma once

#include <fmt/core.h>

#include <utility>

#include "base/rate_limit.h"
#include "server/process/log.h"
#include "storage/repair/repair.h"

namespace tidelock::server {

// Tells the operator what a repair is waiting for.
class RepairLog {
 public:
  void observe(const storage::Repair& repair, Instant now) {
    if (!repair.obstacle().empty() && !std::exchange(told_obstacle_, true)) {
      log::warn("the disk cannot be repaired", {{"why", repair.obstacle()}});
    }
    const std::optional<nopaxos::Lack> lack = repair.lack();
    if (!lack || lack == told_ || !limit_.admit(kLines, now)) return;
    told_ = lack;
    log::warn("repairing the disk",
              {{"lacks_slots", fmt::format("{}-{}", lack->first.value, lack->last.value)}});
  }

 private:
  static constexpr Rate kLines{.per_second = 1, .burst = 1};

  RateLimit limit_;
  std::optional<nopaxos::Lack> told_;
  bool told_obstacle_ = false;
};

}  // namespace tidelock::server
