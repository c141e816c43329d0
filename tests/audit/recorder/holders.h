#pragma once

#include <filesystem>
#include <string>

#include "audit/recorder/history.h"

namespace tidelock::audit {

inline const std::string kHeld = "held/";

struct Holding {
  std::string author;
  int clients = 1;
  int leases_each = 1;
};

// For P7. Holds leases with a TTL of 3 s that the library renews, until this process gets SIGTERM.
// Records every move of safe_until(), and every lease that the service has ended. go/holder.go and
// holder.py do the same with the other two libraries.
void hold_leases(const std::filesystem::path& config_file, const Holding& holding,
                 History& history);

}  // namespace tidelock::audit
