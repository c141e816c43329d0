#pragma once

#include <string_view>

#include "admin/operator.h"
#include "leases/logged_limits.h"

namespace tidelock::server {

// Those in the replica's log, or the file's at cluster version 1.
[[nodiscard]] leases::LoggedLimits limits_of(const ReplicaReport& replica,
                                             const config::Config& config);

// By the replicas and this machine's files. It only reminds the operator, since all may be old.
[[nodiscard]] leases::Millis highest_known_max_ttl(const ClusterStatus& status,
                                                   const config::Config& config);

// Returns the limits before the change. Throws Error for a bad name or value, and ChangeFailed.
leases::Limits change_limit(Operator& admin, const config::Config& config, std::string_view name,
                            std::string_view value);

}  // namespace tidelock::server
