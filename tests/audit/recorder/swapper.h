#pragma once

#include <stop_token>

#include "audit/recorder/history.h"
#include "tidelock/client.h"

namespace tidelock::audit {

inline constexpr const char* kAuditsSpace = "audit";

// Puts, swaps, lists and watches the same few records as the other recorders.
void swap_records(const ClientOptions& options, History& history, std::uint64_t seed,
                  const std::stop_token& stop);

}  // namespace tidelock::audit
