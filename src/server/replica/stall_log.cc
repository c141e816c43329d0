#include "server/replica/stall_log.h"

#include <algorithm>
#include <utility>

namespace tidelock::server {

// Only a turn that finds the work unfinished counts, so a pause of the loop is no stage's fault.
Duration StallLog::Probe::waited(Progress progress, Instant now) {
  if (awaited_ && progress.done < *awaited_) return now - since_;
  awaited_ = progress.done < progress.given ? std::optional(progress.given) : std::nullopt;
  since_ = now;
  return 0s;
}

std::optional<Duration> StallLog::Probe::took(Progress progress, Instant now) const {
  return awaited_ && progress.done >= *awaited_ ? std::optional(now - since_) : std::nullopt;
}

std::optional<log::Fields> StallLog::observe(const Turn& turn) {
  const Instant now = turn.ended;
  if (const std::optional took = wal_.took(turn.wal, turn.polled)) syncs_.add(*took);
  longest_turn_ = std::max(longest_turn_, now - turn.due);
  longest_sync_ = std::max(longest_sync_, wal_.waited(turn.wal, turn.polled));
  longest_execution_ = std::max(longest_execution_, execution_.waited(turn.execution, turn.polled));
  if (now < period_ends_) return std::nullopt;
  period_ends_ = now + kPeriod;
  const Duration loop = std::exchange(longest_turn_, {});
  const Duration sync = std::exchange(longest_sync_, {});
  const Duration execution = std::exchange(longest_execution_, {});
  if (std::max({loop, sync, execution}) < kStall) return std::nullopt;
  return log::Fields{
      {"loop_ms", loop / 1ms}, {"sync_ms", sync / 1ms}, {"execution_ms", execution / 1ms}};
}

}  // namespace tidelock::server
