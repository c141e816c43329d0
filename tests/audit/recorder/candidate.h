#pragma once

#include <stop_token>

#include "audit/recorder/history.h"
#include "tidelock/client.h"

namespace tidelock::audit {

// Stands for election again and again, observes who leads meanwhile, and writes both down.
void stand_for_election(const ClientOptions& options, History& history, std::uint64_t seed,
                        const std::stop_token& stop);

}  // namespace tidelock::audit
