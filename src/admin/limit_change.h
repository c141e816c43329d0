#pragma once

#include <string_view>

#include "admin/operator.h"
#include "leases/logged_limits.h"

namespace tidelock::server {

// Those in the replica's log, or the file's at cluster version 1.
[[nodiscard]] leases::LoggedLimits limits_of(const ReplicaReport& replica,
                                             const config::Config& config);

// The longest TTL on which any holder can rely, by this machine's files and the replicas' logs.
[[nodiscard]] leases::Millis longest_possible_ttl(const ClusterStatus& status,
                                                  const config::Config& config);

// Whether a later recovery may begin from a backup, a disk image or a key that exists now. It would
// wait out the highest max_ttl that those know, and could not learn of a higher one.
enum class OlderBackups : std::uint8_t { kKept, kForgone };

// Returns the limits before the change. Throws Error for a bad name or value, and ChangeFailed.
leases::Limits change_limit(Operator& admin, const config::Config& config, std::string_view name,
                            std::string_view value, OlderBackups older);

}  // namespace tidelock::server
