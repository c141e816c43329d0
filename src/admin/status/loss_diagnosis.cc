// What an operator must settle before giving up on the disks.
#include <fmt/core.h>

#include <algorithm>

#include "admin/status/diagnosis.h"
#include "server/config_fingerprint.h"

namespace tidelock::server {

std::optional<Finding> diagnose_away_disks(const ClusterStatus& status) {
  const std::vector<std::uint8_t> away = status.away();
  if (away.empty()) return std::nullopt;
  return Finding{
      fmt::format("on {}, the disk was made for another address or machine, and no majority serves "
                  "that could admit it",
                  names_of(Member::Role::kReplica, away)),
      "bring back the other replicas, or run `tidelock move-in N` for each that has its own disk. "
      "Stop any that has a copy: COPIES THAT MOVE IN CAN FORM A SECOND CLUSTER"};
}

std::optional<std::string> objection_to_loss(const ClusterStatus& status,
                                             const config::Config& config) {
  const std::size_t majority = status.group().majority();
  const auto is_present = [&](std::uint8_t index) {
    return status.replicas[index] && status.group().voters[index];
  };
  const std::size_t present =
      std::ranges::count_if(status.indexes(Member::Role::kReplica), is_present);
  if (present < majority) {
    return fmt::format("{} replicas must answer; start more, with empty directories if need be",
                       majority);
  }
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    const auto& report = status.replicas[index];
    if (!report || agrees_with(report->process.config_fingerprint, config)) continue;
    return fmt::format("replica {} runs with another configuration: {}", index,
                       kConfigFingerprintRule);
  }
  if (status.can_go_on()) return "the group can go on by itself";
  if (const std::optional away = diagnose_away_disks(status)) {
    return fmt::format("{}; {}", away->problem, away->advice);
  }
  if (status.awaits_replay()) return "the replicas are still replaying their logs; wait";
  return std::nullopt;
}

}  // namespace tidelock::server
