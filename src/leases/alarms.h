#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <utility>

#include "leases/lease_clock.h"

namespace tidelock::leases {

// When to look at each row again. An alarm may be earlier than its row's deadline, so a deadline
// can move on without touching it; whoever answers the alarm sets it anew. Each row stores its own
// alarm time, and so a restored replica sweeps in the same order as any other.
template <class Id>
class Alarms {
 public:
  void set(LeaseTime when, Id id) { alarms_.emplace(when, id); }
  void cancel(LeaseTime when, Id id) { alarms_.erase({when, id}); }

  // The earliest that is due. It rings until it is cancelled.
  [[nodiscard]] std::optional<Id> ringing(LeaseTime now) const {
    if (alarms_.empty() || alarms_.begin()->first > now) return std::nullopt;
    return alarms_.begin()->second;
  }

 private:
  absl::btree_set<std::pair<LeaseTime, Id>> alarms_;
};

}  // namespace tidelock::leases
