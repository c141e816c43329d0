#pragma once

#include "base/bytes.h"
#include "leases/operations.h"

namespace tidelock::leases {

// Whether this request keeps a lease or a waiter's turn from running out, or frees a name. Under
// overload such requests go first.
[[nodiscard]] bool is_urgent(const Request& request);
[[nodiscard]] bool is_urgent_encoded(ByteView request);

}  // namespace tidelock::leases
