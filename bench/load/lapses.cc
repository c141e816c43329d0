#include "bench/load/lapses.h"

namespace tidelock::bench {

void Lapses::watch(leases::Token lease, Instant believed_until, Duration ttl) {
  watched_[lease] = {believed_until, ttl};
}

void Lapses::on_belief(leases::Token lease, Instant until, Instant now) {
  const auto found = watched_.find(lease);
  if (found == watched_.end()) return;
  count_if_lapsed(found->second, now);
  found->second.until = until;
}

void Lapses::unwatch(leases::Token lease, Instant now) {
  if (const auto found = watched_.extract(lease)) count_if_lapsed(found.mapped(), now);
}

void Lapses::unwatch_all(Instant now) {
  for (auto& [token, lease] : watched_) count_if_lapsed(lease, now);
  watched_.clear();
}

void Lapses::pause(Instant now) {
  for (auto& [token, lease] : watched_) count_if_lapsed(lease, now);
  running_since_ = kNever;
}

void Lapses::count_if_lapsed(Watched& lease, Instant now) {
  if (now < lease.until) return;
  const Instant renewal_due = lease.until - lease.ttl * 2 / 3;
  count_ += running_since_ <= renewal_due;
  lease.until = kNever;
}

}  // namespace tidelock::bench
