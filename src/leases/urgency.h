#pragma once

#include "base/bytes.h"

namespace tidelock::leases {

// Whether this encoded Request keeps a lease or a waiter's turn from running out, or frees a name.
// Under overload such requests go first.
[[nodiscard]] bool is_urgent(ByteView body);

}  // namespace tidelock::leases
