// What an Administer::Edit does to a principal's policy.
#pragma once

#include <variant>

#include "leases/operations/operations.h"

namespace tidelock::leases {

// Fails if a dropped right does not exist, or if leases would be lost without `force`. The new
// policy need not be valid.
[[nodiscard]] std::variant<Policy, Failed> edited_policy(const Principal& principal,
                                                         const Administer::Edit& edit);

// The prefix of a right to hold that `before` has, and `after` lacks.
[[nodiscard]] std::optional<Bytes> lost_right_to_hold(const Policy& before, const Policy& after);

}  // namespace tidelock::leases
