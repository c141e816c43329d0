// Keeps revoked keys dead across an accepted loss. See server/admin/ended_keys.h.
#pragma once

#include <string>

#include "config/config.h"
#include "leases/operations.h"

namespace tidelock::cli {

[[nodiscard]] leases::Serial draw_serial();  // For a new key.

// After `request` has succeeded. It only warns if it cannot, since the change is in force.
void remember_revocation(const config::Config& config, const leases::Administer& request,
                         const leases::Principal& result);

// After a `request` about `before` whose outcome is unknown. It counts as done.
void remember_attempt(const config::Config& config, const leases::Administer& request,
                      const leases::Principal& before);

// Ends again the remembered keys that the cluster has revived. Returns lines for the operator.
// Throws an Error if it cannot.
[[nodiscard]] std::string repeat_lost_revocations(const config::Config& config,
                                                  leases::Millis timeout);

}  // namespace tidelock::cli
