#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "config/config.h"

namespace tidelock::audit {

struct Ordeal {
  std::filesystem::path folder;  // For the cluster, its logs, and the history.
  std::uint64_t seed = 0;        // An odd one gives the cluster two controllers, and two addresses.
  unsigned rounds = 1;           // Each inflicts every kind of fault once.
  std::filesystem::path load;    // A workload for `tidelock bench` to run meanwhile, if any.

  // These two are for P7 and P8.
  std::map<std::string, std::string> holders;  // Programs like recorder/holder.py, by language.
  std::vector<std::string> only;               // The names of the faults to inflict, if not all.
};

[[nodiscard]] config::Config config_for(const Ordeal& ordeal);

// Runs a cluster and recorders on this machine, and inflicts faults on them. Throws if the cluster
// does not recover.
void inflict(const Ordeal& ordeal);
// The same for P7 and P8, with only the faults that those promises cover.
void inflict_one_at_a_time(const Ordeal& ordeal);

}  // namespace tidelock::audit
