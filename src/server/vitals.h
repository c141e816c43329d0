#pragma once

#include <atomic>

#include "base/time.h"
#include "server/reports.h"

namespace tidelock::server {

// What a server's loop tells the thread that answers a supervisor's probes.
class Vitals {
 public:
  [[nodiscard]] bool is_due(Instant now) const;
  void note(const Report& own, Instant now);

  // Its loop turns, or has yet to begin: recovering a large disk takes long.
  [[nodiscard]] bool is_live(Instant now) const;
  // It does its part, so another server of its role may be stopped.
  [[nodiscard]] bool is_ready(Instant now) const;

 private:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kUnreadyAfter = 2s;
  static constexpr Duration kStuckAfter = 10s;

  std::atomic<Instant> noted_at_ = kNever;
  std::atomic<bool> ready_ = false;
};

}  // namespace tidelock::server
