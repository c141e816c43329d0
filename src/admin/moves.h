// Nothing logs the move of a replica whose id a file has, so only the servers know of it.
#pragma once

#include <vector>

#include "admin/cluster_status.h"
#include "config/members.h"
#include "seal/role_keys.h"

namespace tidelock::server {

// The replicas that do better at the address that most servers use than at the one in `config`:
// they answer only there, or vote only there.
[[nodiscard]] std::vector<config::Move> find_moves(const config::Config& config,
                                                   seal::KeyRole role = seal::KeyRole::kCluster);
// The same for a server. Its own word does not count, and its own address stays.
[[nodiscard]] std::vector<config::Move> find_moves_for(Member server, const config::Config& config);
// Whether a survey by `config` gives a reason to call find_moves().
[[nodiscard]] bool suggests_moves(const ClusterStatus& status, const config::Config& config);

}  // namespace tidelock::server
