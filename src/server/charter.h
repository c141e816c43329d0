#pragma once

#include "config/config.h"
#include "seal/keys.h"
#include "storage/owner.h"

namespace tidelock::server {

// A digest of what must be the same on all servers, or they would reach different results from one
// log: the cluster's id, the size of its group and its limits. Every disk and every message between
// servers carries it, so a server that disagrees can take no part.
using Charter = storage::ClusterId;

[[nodiscard]] Charter charter_of(const config::Config& config);

// Whose disk a replica may run on. A cluster that is made again from the same configuration has
// the same charter, so this depends on the keys too.
[[nodiscard]] storage::Owner owner_of(const config::Config& config, const seal::Keyring& keyring,
                                      std::uint8_t replica);

// Throws Error if the keys were made for a cluster with a predecessor that `config` lacks.
void require_predecessor_of(const seal::Keyring& keyring, const config::Config& config);

inline constexpr std::string_view kCharterRule =
    "cluster_id, the number of replicas and [limits] must be the same on all servers, and as they "
    "were at `tidelock init`";

}  // namespace tidelock::server
