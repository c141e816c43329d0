#include "bench/load/lapses.h"

#include <algorithm>

namespace tidelock::bench {

void Lapses::watch(leases::Token lease, Instant believed_until, Duration ttl) {
  ++counts_.watched;
  watched_[lease] = {believed_until, ttl};
}

void Lapses::on_belief(leases::Token lease, Instant until, Instant now) {
  const auto found = watched_.find(lease);
  if (found == watched_.end()) return;
  inspect(found->second, now);
  found->second.until = until;
}

void Lapses::unwatch(leases::Token lease, Instant now) {
  if (const auto found = watched_.extract(lease)) inspect(found.mapped(), now);
}

void Lapses::unwatch_all(Instant now) {
  for (auto& [token, lease] : watched_) inspect(lease, now);
  watched_.clear();
}

void Lapses::pause(Instant now) {
  for (auto& [token, lease] : watched_) inspect(lease, now);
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
