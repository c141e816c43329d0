#include "server/old_cluster_check.h"

#include <fmt/format.h>

#include <thread>
#include <utility>
#include <vector>

#include "base/error.h"
#include "net/clock.h"

namespace tidelock::server {
namespace {

using nopaxos::kOldestServedVersion;

constexpr Duration kAskInterval = 50ms;
constexpr Duration kTimeToReport = 1s;  // Twice the longest round trip that replicas allow for.

bool shows_lift(const ReplicaReport& report) {
  return report.config.version >= kOldestServedVersion &&
         report.config.durable != nopaxos::ConfigNumber{};
}

// Release 0.4.0 is the last that serves an old log, and an empty log has no version.
bool serves_old_version(const ReplicaReport& report) {
  const BuildInfo& build = report.process.build;
  return build.cluster_version < kOldestServedVersion ||
         (build.release == "0.4.0" && report.config.version < kOldestServedVersion &&
          report.status.end != nopaxos::Slot{});
}

}  // namespace

OldClusterCheck::OldClusterCheck(const Setup& setup, Instant now) : setup_(setup), ask_at_(now) {
  if (setup.keys.key().began_at_version_3()) return;
  port_.emplace(setup.config, setup.keys, std::nullopt, Intake(), /*for_names=*/0s);
}

void OldClusterCheck::note_running(nopaxos::ReplicaIndex replica, Instant now) {
  if (port_ && replica < running_.size() && !std::exchange(running_[replica], true)) {
    decide_at_ = now + kTimeToReport;
  }
}

void OldClusterCheck::require() {
  if (port_) port_->addresses().await_first_lookups();
  decide_at_ = net::now() + kTimeToReport;
  while (!has_passed(net::now())) std::this_thread::sleep_for(1ms);
}

// An old replica beside lifted ones is only left over, so it counts once all have had their time.
bool OldClusterCheck::has_passed(Instant now) {
  if (!port_) return true;
  bool is_lifted = false;
  port_->drain([&](std::uint8_t index, const Numbered<Report>& numbered) {
    const auto* report = std::get_if<ReplicaReport>(&numbered.body);
    if (report == nullptr) return;
    is_lifted = is_lifted || shows_lift(*report);
    if (!serves_old_version(*report)) return;
    old_releases_[index] = report->process.build.release;
    note_running(index, now);
  });
  if (!is_lifted && now < decide_at_) {
    ask(now);
    return false;
  }
  if (is_lifted || old_releases_.empty()) {
    port_.reset();
    return true;
  }
  std::vector<std::string> names;
  names.reserve(old_releases_.size());
  for (const auto& [index, release] : old_releases_) {
    names.push_back(fmt::format("replica {} (release {})", index, release));
  }
  throw Error(
      "this release serves nothing below cluster version {}, and these run below it: {}; {}",
      kOldestServedVersion, fmt::join(names, ", "), kOldClusterRemedy);
}

void OldClusterCheck::ask(Instant now) {
  if (now < ask_at_) return;
  ask_at_ = now + kAskInterval;
  port_->renew_socket_if_unfit();
  for (const nopaxos::Node node : nodes_of(setup_.config)) {
    if (node.role == nopaxos::Role::kReplica && node != node_of(setup_.self())) {
      port_->send(node, {.body = Inquire{}});
    }
  }
}

}  // namespace tidelock::server
