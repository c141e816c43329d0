#pragma once

#include "base/time.h"
#include "bench/history/validity_counts.h"
#include "bench/load/token_table.h"
#include "leases/operations/operations.h"

namespace tidelock::bench {

// Counts the times that an auto-renewing holder on one socket stopped being safe() before its
// release. It compares times and sets no timer, so it also sees a lapse that a renewal has ended.
class Lapses {
 public:
  explicit Lapses(ValidityCounts& counts) : counts_(counts) {}

  void watch(leases::Token lease, Instant valid_until, Duration ttl);
  void on_validity(leases::Token lease, Instant until, Instant now);
  void prefetch(leases::Token lease) const { watched_.prefetch(lease); }
  void reserve(std::size_t leases) { watched_.reserve(leases); }
  void unwatch(leases::Token lease, Instant now);  // Before its release, or when it is dropped.
  void unwatch_all(Instant now);                   // The holders are killed, or the run is over.

  // A pause excuses a lapse only if it overlapped the time in which the renewal was due.
  void pause(Instant now);
  void resume(Instant now) { running_since_ = now; }

  // For a holder that keeps the Watched itself. It inspects that before each change of its local
  // validity, before a pause, and at the end.
  struct Watched {
    Instant until = kNever;  // kNever once its lapse has been counted.
    Duration ttl{};
  };
  [[nodiscard]] Watched begin_watch(Instant valid_until, Duration ttl);
  void inspect(Watched& lease, Instant now);

 private:
  ValidityCounts& counts_;
  TokenTable<Watched> watched_;
  Instant running_since_ = Instant::min();  // kNever during a pause.
};

}  // namespace tidelock::bench
