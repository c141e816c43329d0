// Which right each request needs.
#pragma once

#include <optional>

#include "leases/operations/operations.h"
#include "leases/tables/claim_table.h"
#include "leases/tables/principal_table.h"

namespace tidelock::leases {

// Why `account` may not make this request, or nothing if it may.
[[nodiscard]] std::optional<Failed> find_denial(const Account& account, const Request& request,
                                                const ClaimTable& claims);

// It takes the same right to stay in a wait queue as to join it.
[[nodiscard]] Right right_to_keep(const Claim& waiter, const ClaimTable& claims);

}  // namespace tidelock::leases
