#pragma once

#include <cstdint>
#include <filesystem>

namespace tidelock::audit {

struct Ordeal {
  std::filesystem::path folder;  // For the cluster, its logs, and the history.
  std::uint64_t seed = 0;        // An odd one gives the cluster two controllers, and two addresses.
  unsigned rounds = 1;           // Each inflicts every kind of fault once.
  std::filesystem::path load;    // A workload for `tidelock bench` to run meanwhile, if any.
};

// Runs a cluster and recorders on this machine, and inflicts faults on them. Throws if the cluster
// does not recover.
void inflict(const Ordeal& ordeal);

}  // namespace tidelock::audit
