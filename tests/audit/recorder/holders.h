#pragma once

#include <filesystem>
#include <string>

#include "audit/recorder/history.h"

namespace tidelock::audit {

inline const std::string kHeld = "held/";
inline constexpr int kHolders = 16;  // Enough for every frontend to have some.

// For P7. Holds leases with a TTL of 3 s that the library renews, each with a client of its own,
// until this process gets SIGTERM. Records every move of safe_until(), and how long the process
// waited for a CPU, since a holder that does not run is promised nothing.
void hold_leases(const std::filesystem::path& config_file, History& history);

}  // namespace tidelock::audit
