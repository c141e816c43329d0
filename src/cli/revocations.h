// Keeps revoked keys dead across an accepted loss. See server/admin/ended_keys.h.
#pragma once

#include <string>
#include <vector>

#include "api/administrator.h"
#include "config/config.h"
#include "leases/operations.h"

namespace tidelock::cli {

[[nodiscard]] leases::Serial draw_serial();  // For a new key.

// Makes a `request` that ends keys of `before`. It is recorded before it is sent, and counts as
// done unless it is known to have failed. If it cannot be recorded, it is made with a warning.
[[nodiscard]] Result<leases::Principal> end_keys(const config::Config& config,
                                                 api::Administrator& admin,
                                                 const leases::Administer& request,
                                                 const leases::Principal& before);

// The principals that repeat_lost_revocations() would change. Throws an Error if it cannot tell.
[[nodiscard]] std::vector<std::string> with_revived_keys(const config::Config& config,
                                                         leases::Millis timeout);

// Ends again the remembered keys that the cluster has revived. Returns lines for the operator.
// Throws an Error if it cannot.
[[nodiscard]] std::string repeat_lost_revocations(const config::Config& config,
                                                  leases::Millis timeout);

}  // namespace tidelock::cli
