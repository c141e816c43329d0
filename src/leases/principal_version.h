#pragma once

#include <cstdint>

#include "leases/operations.h"

namespace tidelock::leases {

// For Administer::based_on. It is a digest, since a count would come round again: for a new
// principal of the same name, and after an accepted loss. Use and the passing of time leave it be.
[[nodiscard]] std::uint64_t version_of(const Principal& principal);

}  // namespace tidelock::leases
