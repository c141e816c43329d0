// Which lane a request belongs to, when it is not a ShortWrite. The lanes must be at rest.
#pragma once

#include "leases/operations/operations.h"
#include "leases/tables/claim_tables.h"

namespace tidelock::leases {

// The lane of the first name or handle in it, or else the home lane.
[[nodiscard]] LaneNumber lane_of(const Request& request, const ClaimTables& tables);

// The lane in which the operation runs. Only the home lane has gangs, reservations and cordons. So
// such an operation first calls its names home, as does an AcquireAll that is no SpanningTask.
[[nodiscard]] LaneNumber gather(const Operation& operation, ClaimTables& tables);

}  // namespace tidelock::leases
