#pragma once

#include <string_view>

#include "admin/operator.h"
#include "leases/logged_limits.h"

namespace tidelock::server {

// Those in the replica's log, or the file's at cluster version 1.
[[nodiscard]] leases::LoggedLimits limits_of(const ReplicaReport& replica,
                                             const config::Config& config);

// The longest TTL on which any holder can rely. See ttl_to_outlast().
[[nodiscard]] leases::Millis longest_possible_ttl(const ClusterStatus& status,
                                                  const config::Config& config);

// The operator's word on a TtlRecord that is not on this machine.
enum class OtherRecord : std::uint8_t { kMayExist, kIsGone };

// Returns the limits before the change. Throws Error for a bad name or value, and ChangeFailed.
leases::Limits change_limit(Operator& admin, const config::Config& config, std::string_view name,
                            std::string_view value, OtherRecord other);

}  // namespace tidelock::server
