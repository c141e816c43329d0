// The two ways to run a workload. Both throw Error, also when they are interrupted.
#pragma once

#include <filesystem>
#include <optional>

#include "bench/report/figures.h"
#include "config/config.h"

namespace tidelock::bench {

struct Run {
  Recording recording;
  Duration setup{};
  std::optional<ServerFigures> servers;
};

// Starts a cluster with default settings in `folder`, which must be new or empty, and imposes the
// workload's network and faults on it. `program` is the tidelock binary.
[[nodiscard]] Run run_on_own_cluster(const Plan& plan, const std::filesystem::path& folder,
                                     const std::filesystem::path& program = "/proc/self/exe");

// Drives all the clients from this machine, and leaves the servers and the network alone. The
// measured time begins at `start`; without one, as soon as it can.
[[nodiscard]] Run run_on_existing_cluster(const Plan& plan, const config::Config& config,
                                          std::optional<Instant> start);

}  // namespace tidelock::bench
