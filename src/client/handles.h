#pragma once

#include <absl/container/inlined_vector.h>

#include "leases/operations/operations.h"

namespace tidelock::client {

using Handles = absl::InlinedVector<leases::Handle, 1>;

// The leases, the waiter or the ticket that `operation` won. A handle is half the client's secret
// and half the service's token, so it takes both the operation and its result.
[[nodiscard]] Handles handles_won(const leases::Operation& operation, const leases::Result& result);
// The names of those, for an AcquireSome. With null there are none.
[[nodiscard]] std::vector<Bytes> names_won(const leases::AcquireSome* asked,
                                           const leases::Result& result);

}  // namespace tidelock::client
