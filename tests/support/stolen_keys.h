#pragma once

#include <vector>

#include "seal/role_keys.h"

namespace tidelock::support {

// A thief is bound by no file format. Each of these claims to be the cluster key, and has one of
// the role's secrets in place of all that it lacks.
inline std::vector<seal::RoleKeys> misuses_of(const seal::RoleKeys& stolen) {
  const seal::KeyShare& held = stolen.keys.back();
  std::vector<seal::RoleKeys> all;
  for (const seal::Key& secret :
       {held.proxies ? *held.proxies : held.monitors.value(), held.readers, stolen.naming}) {
    seal::RoleKeys& keys = all.emplace_back(stolen);
    keys.role = seal::KeyRole::kCluster;
    seal::KeyShare& key = keys.keys.back();
    for (auto* part : {&key.servers, &key.proxies, &key.monitors}) *part = part->value_or(secret);
  }
  return all;
}

}  // namespace tidelock::support
