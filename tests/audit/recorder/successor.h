#pragma once

#include <stop_token>

#include "audit/recorder/history.h"
#include "tidelock/client.h"

namespace tidelock::audit {

// Two clients pass leases back and forth by adoption and preemption, while a third waits in the
// wait queue. Then they change the value, cordon the name, and make a claim on a condition.
void pass_leases_on(const ClientOptions& options, History& history, std::uint64_t seed,
                    const std::stop_token& stop);

}  // namespace tidelock::audit
