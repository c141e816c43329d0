// A change of a principal is a compare-and-swap on what the command has read.
#pragma once

#include <functional>

#include "api/administrator.h"
#include "leases/operations/operations.h"

namespace tidelock::cli {

// Calls `swap`, whose request must be based on the version that it is given. If another command
// came first, it reads the principal again and repeats that, but never for a new one of that name.
// `kind` is that of the request, and says which other commands count. For an Amend, all do.
[[nodiscard]] Result<leases::Principal> update_principal(
    api::Administrator& admin, const leases::Principal& read,
    const std::function<Result<leases::Principal>(const leases::Principal&)>& swap,
    const decltype(leases::Administer::change)& kind = leases::Administer::Amend{});

}  // namespace tidelock::cli
