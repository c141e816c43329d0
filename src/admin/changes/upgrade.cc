#include "admin/changes/upgrade.h"

#include <fmt/format.h>

#include "admin/changes/reconfiguration.h"
#include "admin/status/upgrade_status.h"
#include "leases/logged_limits.h"
#include "server/old_cluster_check.h"

namespace tidelock::server {
namespace {

constexpr Duration kRollCallTimeout = 2s;
constexpr Duration kFirstSnapshotTimeout = 2min;

std::string describe_obstacles(const UpgradeStatus& upgrade) {
  if (upgrade.version < nopaxos::kOldestServedVersion) {
    return fmt::format("no roll begins from cluster version {}; {}", upgrade.version,
                       kOldClusterRemedy);
  }
  return fmt::format("every server must run the new release, and answer, but {}",
                     fmt::join(upgrade.obstacles, ", "));
}

}  // namespace

bool finalize_upgrade(Operator& admin, const config::Config& config) {
  using enum UpgradeStatus::Stage;
  const auto may_go_on = [&](const ClusterStatus& status) {
    const std::optional<UpgradeStatus> now = upgrade_status(status, config);
    return now && now->obstacles.empty();
  };
  const std::optional<UpgradeStatus> upgrade =
      upgrade_status(admin.await(may_go_on, kRollCallTimeout), config);
  if (!upgrade) {
    throw ChangeFailed(ChangeFailed::Kind::kUnavailable,
                       "no replica answers; see `tidelock status`");
  }
  if (upgrade->stage == kFinalized) return false;
  if (upgrade->stage == kRolling) {
    throw ChangeFailed(ChangeFailed::Kind::kRefused,
                       describe_obstacles(*upgrade) + "; nothing was changed");
  }
  const auto objection = [&](const ClusterStatus& status) -> std::optional<std::string> {
    const std::optional<UpgradeStatus> now = upgrade_status(status, config);
    if (!now || now->obstacles.empty()) return std::nullopt;
    return describe_obstacles(*now);
  };
  // An earlier attempt may have reached only a deposed leader, so the present one's log decides.
  const ConfigReport latest = leaders_config(admin);
  const bool is_logged = latest.config.version >= nopaxos::kLatestVersion;
  const nopaxos::ClusterConfig next =
      is_logged ? latest.config : leases::upgraded_config(latest.config, config.limits);
  if (!is_logged || !latest.committed)
    change_config(admin, next, is_logged ? Objection() : objection);
  await_every_replica(admin, next.number, kFirstSnapshotTimeout,
                      "see `tidelock upgrade status`, and run this again");
  return true;
}

}  // namespace tidelock::server
