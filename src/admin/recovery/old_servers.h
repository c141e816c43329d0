// Looks for servers whose key a recovery lacks, or that its member list does not know.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidelock::server {

struct OldServers {
  bool one_runs = false;
  // Unless one runs: the IP addresses and ports that no machine has reported as closed. A server
  // may be paused there, or cut off.
  std::set<std::string> silent;
};

// Takes a second. The places are hosts and ports, as a configuration has them.
[[nodiscard]] OldServers look_for_servers(const std::vector<Bytes>& places);

}  // namespace tidelock::server
