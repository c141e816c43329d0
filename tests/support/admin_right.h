#pragma once

#include "api/administrator.h"
#include "seal/key_file.h"

namespace tidelock::support {

// Lets the cluster's client key revoke leases, which at first it may not. Throws if that fails.
inline void give_admin_right(const config::Config& config) {
  const leases::Policy policy{{{leases::Right::kAdmin, ""}}, leases::kUsualQuota};
  api::Administrator(config, seal::read_keyring(config.cluster_key), 60s)
      .change({Bytes(leases::kDefaultPrincipal), leases::Administer::Amend{policy}})
      .value();
}

}  // namespace tidelock::support
