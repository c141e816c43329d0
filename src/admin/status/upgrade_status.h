// Where a rolling upgrade stands. See docs/upgrades.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_status.h"
#include "config/config.h"

namespace tidelock::server {

struct UpgradeStatus {
  enum class Stage : std::uint8_t {
    kRolling,     // Some server is old or silent.
    kReady,       // It can be finalized, and any server can still go back.
    kFinalizing,  // The new version is logged, and some replica has yet to change over.
    kFinalized,
  };

  Stage stage = Stage::kRolling;
  nopaxos::ClusterVersion version = nopaxos::kVersion1;
  std::vector<std::string> obstacles;  // One for each server that is old or silent.
};

// Whether a server of that build can take no part in a cluster of that version. A sequencer or a
// proxy executes no request, so one of an earlier release goes on serving the calls that it knows.
[[nodiscard]] bool is_shut_out(Member member, const BuildInfo& build,
                               nopaxos::ClusterVersion version);

// Nothing if no replica answered.
[[nodiscard]] std::optional<UpgradeStatus> upgrade_status(const ClusterStatus& status,
                                                          const config::Config& config);

}  // namespace tidelock::server
