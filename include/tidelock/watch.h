// Following the changes to leases.
//
//   tidelock::Watch watch = client.watch("machine/").wait().value();
//   while (auto news = watch.next().wait()) {
//     for (const tidelock::Change& change : news->changes) apply(change);
//   }
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tidelock/pending.h"

namespace tidelock {
namespace detail {
struct WatchState;
}

// Numbers all the changes in a cluster, in the order that they happened. It is not a token.
using Revision = std::uint64_t;

// A change to a name's holders. Renewals and waiters make none.
struct Change {
  enum class Kind {
    kGranted,      // `token` is a new lease. If it was redeemed, it replaces the ticket.
    kTransferred,  // `token` is a new ticket, which replaces the lease.
    kRevoked,      // The lease or ticket `token` stays until it is released or expires.
    kReleased,
    kExpired,
    kUpdated,   // The lease `token` has a new value, or was adopted and kept its token.
    kCordoned,  // `value` is the reason, and `token` names the cordon. It is no holder.
    kUncordoned,
  };

  Revision revision = 0;
  Kind kind = Kind::kGranted;
  std::string name;
  Token token = 0;
  Token replaces = 0;        // Or zero.
  std::string value;         // Only if `token` is new or updated.
  Actor by{};                // Whoever made the change, or the holder of a lease that expired.
  bool in_gang = false;      // As in a Holder.
  bool keeps_actor = false;  // An update that only set the value, so `by` may not be the holder.
  // These two need cluster version 4. See "Why a lease ended" in docs/audit.md.
  bool preempted = false;  // A revocation that a preemptor made.
  Millis unrenewed{};      // For an expiry, the lease time since the last renewal; or else zero.
  bool revoked = false;    // A release or an expiry of a revoked lease. It needs cluster version 5.
};

struct Changes {
  std::vector<Change> changes;  // Oldest first.
  Revision through = 0;         // Resume after this, in this process or another.
};

struct WatchOptions {
  std::optional<Revision> after;  // By default, the newest.
  // Changes are pushed. Where they cannot be, as during a failover, it asks this often.
  Millis interval{100};
};

// Gives each saved change once, in order, through any failover.
class Watch {
 public:
  explicit Watch(std::shared_ptr<detail::WatchState> state) : state_(std::move(state)) {}

  // The next changes, or none once `wait` is over. One call at a time. After kNotExecuted, call
  // it again: nothing is lost. It fails as kHistoryGone if it has fallen too far behind.
  Pending<Changes> next(Millis wait = std::chrono::minutes(1));
  // How far it has got.
  [[nodiscard]] Revision revision() const;

 private:
  std::shared_ptr<detail::WatchState> state_;
};

}  // namespace tidelock
