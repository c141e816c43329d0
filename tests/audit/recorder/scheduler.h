#pragma once

#include <stop_token>

#include "audit/recorder/witness.h"

namespace tidelock::audit {

// Holds many leases, and makes more calls at once than a client may have in flight. So calls queue,
// renewals of one lease share a request, and urgent calls overtake the others.
void schedule_in_bursts(Witness& witness, std::uint64_t seed, const std::stop_token& stop);

}  // namespace tidelock::audit
