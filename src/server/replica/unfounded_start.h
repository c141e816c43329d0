// How a log from `init` begins when no founder's disk shows that it is the first under its keys.
// Other disks may have served, granted leases of any length, and revoked the key that `init` wrote.
// So it grants nothing until `shorten-wait`, and gives `default` a key that nobody has yet.
// See journal/proof-of-a-first-start.md.
#pragma once

#include "config/config.h"
#include "nopaxos/replica/replica.h"

namespace tidelock::server {

// These are ordinary entries, so every release that can run the cluster replays them alike.
[[nodiscard]] nopaxos::UnfoundedStart unfounded_start(const config::Config& config);

}  // namespace tidelock::server
