#pragma once

#include <map>
#include <optional>
#include <string>

#include "server/operator_port.h"
#include "server/setup.h"

namespace tidelock::server {

// Keeps a starting server out of a cluster that earlier releases still run below the oldest served
// version. Messages between servers do not show the version, so it asks the replicas for their
// reports, as an operator does. A replica that misses such a cluster still casts no vote in it.
class OldClusterCheck {
 public:
  OldClusterCheck(const Setup& setup, Instant now);

  // Call it often. Throws Error, with the remedy, if the cluster is such a one.
  [[nodiscard]] bool has_passed(Instant now);
  // For a server that can start long before the replicas. Each gets its time to report.
  void note_running(nopaxos::ReplicaIndex replica, Instant now);
  // Waits until it has passed, and takes any replica that stays silent for stopped.
  void require();

 private:
  void ask(Instant now);

  const Setup& setup_;
  std::optional<OperatorPort> port_;  // Until it has passed.
  Instant ask_at_;
  Instant decide_at_ = kNever;
  nopaxos::ReplicaSet running_{};
  std::map<nopaxos::ReplicaIndex, std::string> old_releases_;
};

inline constexpr std::string_view kOldClusterRemedy =
    "stop every server of the cluster, and then start them all on this release, which keeps every "
    "lease; or roll the cluster to 0.4.0 and run its `tidelock upgrade finalize` first";

}  // namespace tidelock::server
