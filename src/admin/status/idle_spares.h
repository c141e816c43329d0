// What the replicas' reports say about the spares that have not joined.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "admin/cluster_status.h"
#include "config/config.h"

namespace tidelock::server {

[[nodiscard]] std::optional<Member> replica_at(const net::HostPort& address,
                                               const config::Config& config);

// The idle spares that say that they have other keys. Silence proves nothing: a spare that was
// removed stays in the file.
[[nodiscard]] std::vector<std::uint8_t> spares_without(seal::Fingerprint keys,
                                                       const ClusterStatus& status,
                                                       const config::Config& config);

// The file's spares that are not among its replicas, and that no replica has just heard as idle.
// Each is down, cut off, or holds a replica's data.
[[nodiscard]] std::vector<std::uint8_t> unheard_spares(const ClusterStatus& status,
                                                       const config::Config& config);

}  // namespace tidelock::server
