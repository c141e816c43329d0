#pragma once

#include "config/config.h"
#include "seal/keys.h"
#include "storage/owner.h"

namespace tidelock::server {

// A digest of what must be the same in all servers' files. Every disk and every message between
// servers carries one, so a server that disagrees can take no part.
using ConfigFingerprint = storage::ClusterId;

// Of the cluster's id, the size of its group and its limits. It is used while the files decide
// those: for state of cluster version 1, and until a new cluster has committed its first entry.
[[nodiscard]] ConfigFingerprint config_fingerprint_of(const config::Config& config);
// Of what never changes. It is used once the log has a ClusterConfig. Servers of release
// 0.2.0 ignore messages that carry it.
[[nodiscard]] ConfigFingerprint identity_of(const config::Config& config);
// Whether a server that reports `used` agrees with `config`.
[[nodiscard]] bool agrees_with(ConfigFingerprint used, const config::Config& config);

// Whose disk a replica may run on. A cluster that is made again from the same configuration has the
// same config fingerprint, so this depends on the keys too.
[[nodiscard]] storage::Owner owner_of(const config::Config& config, const seal::RoleKeys& keyring,
                                      std::uint8_t replica);

// Throws Error if the keys were made for a cluster with a predecessor that `config` lacks.
void require_predecessor_of(const seal::RoleKeys& keyring, const config::Config& config);

inline constexpr std::string_view kConfigFingerprintRule =
    "cluster_id, the number of replicas and [predecessor] must be the same on all servers, and as "
    "they were at `tidelock init`; so must [limits], until a new cluster has started or one of "
    "release 0.2.0 has been lifted";

}  // namespace tidelock::server
