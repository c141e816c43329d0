#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "server/process/log.h"
#include "server/sync_times.h"

namespace tidelock::server {

// Tells which part of a replica has kept requests waiting: the loop, the disk or the state machine.
// See docs/monitor.md#stalls.
class StallLog {
 public:
  static constexpr Duration kStall = 20ms;
  static constexpr Duration kPeriod = 1s;

  // Two counts of one stage's work.
  struct Progress {
    std::uint64_t given = 0;
    std::uint64_t done = 0;
  };
  struct Turn {
    Instant due;     // When the loop woke, or else when it should have.
    Instant polled;  // When it looked at the stages.
    Instant ended;
    Progress wal;
    Progress execution;
  };

  // After a period with a stall, it gives that period's longest waits.
  [[nodiscard]] std::optional<log::Fields> observe(const Turn& turn);
  // Of the writes that it has followed, until the turn that found each one synced.
  [[nodiscard]] const SyncTimes& syncs() const { return syncs_; }

 private:
  // Times a stage by following one piece of work at a time.
  class Probe {
   public:
    Duration waited(Progress progress, Instant now);
    // Nothing unless `progress` ends the work that it follows. Ask before waited().
    [[nodiscard]] std::optional<Duration> took(Progress progress, Instant now) const;

   private:
    std::optional<std::uint64_t> awaited_;
    Instant since_;
  };

  Probe wal_;
  Probe execution_;
  Duration longest_turn_{};
  Duration longest_sync_{};
  Duration longest_execution_{};
  Instant period_ends_;
  SyncTimes syncs_;
};

}  // namespace tidelock::server
