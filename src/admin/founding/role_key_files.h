// proxy.key and monitor.key, on a machine that has the cluster key.
#pragma once

#include <array>
#include <vector>

#include "config/config.h"
#include "seal/role_keys.h"

namespace tidelock::server {

inline constexpr std::array kLesserRoles{seal::KeyRole::kProxy, seal::KeyRole::kMonitor};

// Makes both match the cluster key's file, if all its keys have roles. A file of such a name that
// holds anything else, such as a principal's key, is left alone. Throws Error.
void write_role_keys(const config::Config& config);

[[nodiscard]] std::vector<config::Path> role_key_files(const config::Config& config);  // If there.

}  // namespace tidelock::server
