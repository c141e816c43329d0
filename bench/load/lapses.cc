#include "bench/load/lapses.h"

#include <algorithm>

namespace tidelock::bench {

void Lapses::watch(leases::Token lease, Instant valid_until, Duration ttl) {
  watched_[lease] = begin_watch(valid_until, ttl);
}

Lapses::Watched Lapses::begin_watch(Instant valid_until, Duration ttl) {
  ++counts_.watched;
  return {valid_until, ttl};
}

void Lapses::on_validity(leases::Token lease, Instant until, Instant now) {
  Watched* found = watched_.find(lease);
  if (found == nullptr) return;
  inspect(*found, now);
  found->until = until;
}

void Lapses::unwatch(leases::Token lease, Instant now) {
  if (std::optional found = watched_.take(lease)) inspect(*found, now);
}

void Lapses::unwatch_all(Instant now) {
  for (const leases::Token lease : watched_.tokens()) unwatch(lease, now);
}

void Lapses::pause(Instant now) {
  watched_.for_each([&](Watched& lease) { inspect(lease, now); });
  running_since_ = kNever;
}

void Lapses::inspect(Watched& lease, Instant now) {
  if (lease.until == kNever) return;
  const Duration left = std::max(lease.until - now, 0ns);
  if (const Instant renewal_due = lease.until - lease.ttl * 2 / 3; running_since_ <= renewal_due) {
    counts_.least_left = std::min(counts_.least_left, left);
    counts_.lapsed += left == 0ns;
  }
  if (left == 0ns) lease.until = kNever;
}

}  // namespace tidelock::bench
