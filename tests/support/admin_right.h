#pragma once

#include "api/administrator.h"
#include "seal/key_file.h"

namespace tidelock::support {

// Lets the cluster's client key revoke leases and hold them for up to a day, which at first it may
// not. Throws if that fails.
inline void give_admin_right(const config::Config& config) {
  leases::Policy policy{{{leases::Right::kAdmin, ""}}, leases::kUsualQuota};
  policy.quota.ttl = 24h;
  api::Administrator(config, seal::read_keyring(config.cluster_key), 60s)
      .change({Bytes(leases::kDefaultPrincipal), leases::Administer::Amend{policy}})
      .value();
}

}  // namespace tidelock::support
