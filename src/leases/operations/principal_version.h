#pragma once

#include <cstdint>

#include "leases/operations/operations.h"

namespace tidelock::leases {

// For Administer::based_on. It is a digest, since a count would come round again: for a new
// principal of the same name, and after an accepted loss. Use and the passing of time leave it be.
// It covers only what `change` relies on, so that other changes cannot starve a revocation.
[[nodiscard]] std::uint64_t version_of(const Principal& principal,
                                       const decltype(Administer::change)& change);

// A request that fails if the principal is no longer as it was `seen`.
[[nodiscard]] Administer based_on(const Principal& seen, decltype(Administer::change) change);

}  // namespace tidelock::leases
