// The limits as a ClusterConfig carries them.
#pragma once

#include <optional>

#include "leases/limits.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// Stands for the TTL of an earlier history's leases, which nothing proves. No max_ttl is so high.
inline constexpr Millis kUnknownTtl = 365 * 24h + 1ms;

struct LoggedLimits {
  Limits in_force;  // Without `counts_from` and `grants_from`, which only describe the first state.
  // No lease was ever longer. A log that begins without a founder waits this out, and so begins
  // with kUnknownTtl. It rises in an entry of its own before `max_ttl` does.
  Millis ttl_ceiling{};
  bool new_cluster = false;  // It never ran at version 1, so `default` began with kFleetQuota.

  // Of this history.
  [[nodiscard]] Millis highest_max_ttl() const {
    return ttl_ceiling == kUnknownTtl ? in_force.max_ttl : ttl_ceiling;
  }

  friend bool operator==(const LoggedLimits&, const LoggedLimits&) = default;
};

// Nothing at version 1, or if they are malformed.
[[nodiscard]] std::optional<LoggedLimits> logged_limits(const nopaxos::ClusterConfig& config);

// The configuration with which a cluster of version 1 is upgraded, or a restored one begins.
[[nodiscard]] nopaxos::ClusterConfig first_config(const Limits& limits);
// The one with which a cluster from `init` begins.
[[nodiscard]] nopaxos::ClusterConfig founding_config(const Limits& limits);
// The same, if no founder shows that it is the first.
[[nodiscard]] nopaxos::ClusterConfig unfounded_config(const Limits& limits);
// What follows `present` when an upgrade is finalized. `in_file` counts only at version 1.
[[nodiscard]] nopaxos::ClusterConfig upgraded_config(nopaxos::ClusterConfig present,
                                                     const Limits& in_file);

}  // namespace tidelock::leases
