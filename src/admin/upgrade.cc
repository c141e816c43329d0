#include "admin/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "admin/reconfiguration.h"
#include "leases/logged_limits.h"

namespace tidelock::server {
namespace {

constexpr Duration kRollCallPatience = 2s;
constexpr Duration kFirstSnapshotPatience = 2min;

// Two releases may have the same cluster version, so that alone does not show who is left to
// restart.
bool is_earlier_release(const BuildInfo& build) {
  return ::strverscmp(build.release.c_str(), this_build().release.c_str()) < 0;
}

std::optional<std::string> obstacle_to_upgrade(Member member, const ProcessReport* process,
                                               const config::Config& config) {
  if (process == nullptr) return fmt::format("{} is silent", member.name());
  if (process->build.cluster_version == 0) {
    return fmt::format("{} reports only through old sequencers", member.name());
  }
  if (process->build.cluster_version < nopaxos::kLatestVersion ||
      is_earlier_release(process->build)) {
    return fmt::format("{} runs the old release {}", member.name(), process->build.release);
  }
  if (agrees_with(process->charter, config)) return std::nullopt;
  return fmt::format("{} runs with another configuration than this one", member.name());
}

std::string describe_obstacles(const UpgradeStatus& upgrade) {
  return fmt::format("every server must run the new release, and answer, but {}",
                     fmt::join(upgrade.obstacles, ", "));
}

}  // namespace

std::optional<UpgradeStatus> upgrade_status(const ClusterStatus& status,
                                            const config::Config& config) {
  using enum UpgradeStatus::Stage;
  std::optional<UpgradeStatus> upgrade;
  bool all_changed_over = true;
  for (const std::optional<ReplicaReport>& replica : status.replicas) {
    if (!replica || replica->status.standing.origin != status.history()) continue;
    if (!upgrade) upgrade = UpgradeStatus{};
    upgrade->version = std::max(upgrade->version, replica->config.version);
    if (replica->process.build.cluster_version < nopaxos::kLatestVersion) continue;
    all_changed_over = all_changed_over && replica->process.charter == identity_of(config);
  }
  if (!upgrade) return std::nullopt;
  bool an_old_one_serves = false;
  for (const Member member : members_of(config)) {
    const ProcessReport* process = status.process(member);
    const auto obstacle = obstacle_to_upgrade(member, process, config);
    if (obstacle) upgrade->obstacles.push_back(*obstacle);
    if (process == nullptr || process->build.cluster_version < upgrade->version) continue;
    an_old_one_serves = an_old_one_serves || is_earlier_release(process->build);
  }
  if (upgrade->version < nopaxos::kLatestVersion) {
    for (const Member member : status.unlisted()) {
      upgrade->obstacles.push_back(
          fmt::format("{} runs, and this configuration lacks it", member.name()));
    }
    upgrade->stage = upgrade->obstacles.empty() ? kReady : kRolling;
  } else if (!all_changed_over) {
    upgrade->stage = kFinalizing;
  } else {
    upgrade->stage = an_old_one_serves ? kRolling : kFinalized;
  }
  return upgrade;
}

bool finalize_upgrade(Operator& admin, const config::Config& config) {
  using enum UpgradeStatus::Stage;
  const auto may_go_on = [&](const ClusterStatus& status) {
    const std::optional<UpgradeStatus> now = upgrade_status(status, config);
    return now && now->obstacles.empty();
  };
  const std::optional<UpgradeStatus> upgrade =
      upgrade_status(admin.await(may_go_on, kRollCallPatience), config);
  if (!upgrade) {
    throw ChangeFailed(ChangeFailed::Kind::kUnavailable,
                       "no replica answers; see `tidelock status`");
  }
  if (upgrade->stage == kFinalized) return false;
  if (upgrade->stage == kRolling) {
    throw ChangeFailed(ChangeFailed::Kind::kRefused,
                       describe_obstacles(*upgrade) + "; nothing was changed");
  }
  // Every server's charter is this file's, so these are the limits that are in force already.
  const nopaxos::ClusterConfig first = leases::first_config(config.limits);
  const auto objection = [&](const ClusterStatus& status) -> std::optional<std::string> {
    const std::optional<UpgradeStatus> now = upgrade_status(status, config);
    if (!now || now->stage != kRolling) return std::nullopt;
    return describe_obstacles(*now);
  };
  if (upgrade->stage == kReady) change_config(admin, first, objection);
  await_every_replica(admin, first.number, kFirstSnapshotPatience,
                      "see `tidelock upgrade status`, and run this again");
  return true;
}

}  // namespace tidelock::server
