#include "admin/status/upgrade_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "admin/status/idle_spares.h"
#include "server/config_fingerprint.h"

namespace tidelock::server {
namespace {

// Two releases may have the same cluster version, so that alone does not show who is left to
// restart.
bool is_earlier_release(const BuildInfo& build) {
  return ::strverscmp(build.release.c_str(), this_build().release.c_str()) < 0;
}

std::optional<std::string> obstacle_to_upgrade(Member member, const ProcessReport* process,
                                               const config::Config& config) {
  if (process == nullptr) return fmt::format("{} is silent", member.name());
  if (process->build.cluster_version < nopaxos::kLatestVersion ||
      is_earlier_release(process->build)) {
    return fmt::format("{} runs the old release {}", member.name(), process->build.release);
  }
  if (agrees_with(process->config_fingerprint, config)) return std::nullopt;
  return fmt::format("{} runs with another configuration than this one", member.name());
}

std::vector<std::uint8_t> outdated_spares(const std::vector<const ReplicaReport*>& reports,
                                          const config::Config& config) {
  std::vector<std::uint8_t> outdated;
  for (std::size_t index = 0; index < config.spares.size(); ++index) {
    const auto names_it = [&](const ReplicaReport* report) {
      return report->spares && (report->spares->outdated.value_or(0) >> index & 1U) != 0;
    };
    if (std::ranges::any_of(reports, names_it)) outdated.push_back(index);
  }
  return outdated;
}

// `reports` are those of the cluster's own history.
bool has_changed_over(const std::vector<const ReplicaReport*>& reports,
                      const config::Config& config) {
  bool is_committed = false;
  for (const ReplicaReport* replica : reports) {
    if (replica->process.build.cluster_version < nopaxos::kLatestVersion) continue;
    if (replica->status.end == nopaxos::Slot{}) continue;  // It has nothing of an old version.
    if (replica->config.version < nopaxos::kLatestVersion) return false;
    if (replica->process.config_fingerprint != identity_of(config)) return false;
    is_committed = is_committed || replica->config.durable != nopaxos::ConfigNumber{};
  }
  return is_committed;
}

}  // namespace

bool is_shut_out(Member member, const BuildInfo& build, nopaxos::ClusterVersion version) {
  const bool is_replica = member.role == Member::Role::kReplica;
  return build.cluster_version < nopaxos::kOldestServedVersion ||
         (is_replica && build.cluster_version < version);
}

std::optional<UpgradeStatus> upgrade_status(const ClusterStatus& status,
                                            const config::Config& config) {
  using enum UpgradeStatus::Stage;
  UpgradeStatus upgrade;
  std::vector<const ReplicaReport*> reports;
  for (const std::optional<ReplicaReport>& replica : status.replicas) {
    if (!replica || replica->status.hard_state.origin != status.history()) continue;
    reports.push_back(&*replica);
    upgrade.version = std::max(upgrade.version, replica->config.version);
  }
  if (reports.empty()) return std::nullopt;
  bool an_old_one_serves = false;
  for (const Member member : members_of(config)) {
    const ProcessReport* process = status.process(member);
    const auto obstacle = obstacle_to_upgrade(member, process, config);
    if (obstacle) upgrade.obstacles.push_back(*obstacle);
    if (process == nullptr) continue;
    if (is_shut_out(member, process->build, upgrade.version)) continue;
    an_old_one_serves = an_old_one_serves || is_earlier_release(process->build);
  }
  if (upgrade.version < nopaxos::kLatestVersion) {
    for (const Member member : status.unlisted()) {
      upgrade.obstacles.push_back(
          fmt::format("{} runs, and this configuration lacks it", member.name()));
    }
    // An old spare would join as a learner that never catches up, and so keep other spares out.
    for (const std::uint8_t index : unheard_spares(status, config)) {
      upgrade.obstacles.push_back(fmt::format("spare {} is silent or runs an old release", index));
    }
    for (const std::uint8_t index : outdated_spares(reports, config)) {
      upgrade.obstacles.push_back(fmt::format("spare {} runs an old release", index));
    }
    upgrade.stage = upgrade.obstacles.empty() ? kReady : kRolling;
  } else if (!has_changed_over(reports, config)) {
    upgrade.stage = kFinalizing;
  } else {
    upgrade.stage = an_old_one_serves ? kRolling : kFinalized;
  }
  return upgrade;
}

}  // namespace tidelock::server
