#include "server/admin/succession.h"

#include <algorithm>
#include <chrono>

#include "base/error.h"
#include "server/admin/backup.h"

namespace tidelock::server {
namespace {

// No cluster issues a token as often as this ticks, so none ever catches up with it. It stays below
// 2^53, which any JSON reader can hold, until 2053.
using Tick = std::chrono::duration<std::int64_t, std::ratio<1, 10'000'000>>;
constexpr std::chrono::sys_days kFirstTick = std::chrono::year(2025) / 1 / 1;

std::uint64_t ticks_now() { return std::max(Tick(wall_time() - kFirstTick), Tick{}).count(); }

}  // namespace

leases::Limits successor_limits(leases::Limits next, const leases::Limits& old,
                                std::uint64_t highest_known, leases::Millis longest_ttl) {
  next.counts_from = ticks_now();
  if (next.counts_from <= std::max(highest_known, old.counts_from)) {
    throw Error("this machine's clock is behind the cluster's, and tokens depend on it; set it");
  }
  // The old cluster may itself have been waiting out an older one. And a cluster may have run with
  // `next` since the backup, and have been lost in its turn. The hundredth is for drift.
  const leases::Millis belief =
      longest_ttl > 0ms ? longest_ttl : std::max({old.max_ttl, old.grants_from, next.max_ttl});
  next.grants_from = belief + belief / 100;
  return next;
}

Duration age_of(const leases::Limits& successor) {
  return Tick(ticks_now() - successor.counts_from);
}

}  // namespace tidelock::server
