#pragma once

#include <optional>

#include "config/config.h"
#include "net/address.h"

namespace tidelock::bench {

// Runs one load machine's share of the workload that the merger at `merger` hands out, against
// `cluster`. Returns when the merger has the records. Throws Error, and tells the merger of it.
void run_share(const net::Address& merger, const config::Config& cluster,
               std::optional<std::uint32_t> workers);

}  // namespace tidelock::bench
