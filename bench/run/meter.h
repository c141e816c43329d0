#pragma once

#include <map>

#include "admin/local/local_cluster.h"
#include "bench/report/figures.h"

namespace tidelock::bench {

// Adds up what the servers count and use, across their deaths and restarts. What a process did
// between the last reading and its death is missed, so take one just before killing it.
class Meter {
 public:
  explicit Meter(server::LocalCluster& cluster) : cluster_(cluster) {}

  // Counters and CPU time count only for `measured` readings, each since the reading before.
  void read(const server::ClusterStatus& status, bool measured);
  // `progress` is the share of the measured time that has passed.
  void weigh_replicas(double progress);

  [[nodiscard]] ServerFigures figures() const;
  [[nodiscard]] std::uint64_t snapshots_of(std::uint8_t replica) const;  // In the measured time.

 private:
  server::LocalCluster& cluster_;
  std::map<nopaxos::Incarnation, nopaxos::Events> events_;
  std::map<nopaxos::Incarnation, nopaxos::Changes> view_changes_;
  std::map<pid_t, Duration> cpu_;
  std::map<std::uint32_t, std::uint64_t> dropped_;  // By pid.
  std::map<pid_t, std::uint64_t> written_;
  std::map<std::uint8_t, std::uint64_t> written_by_replica_;  // These two are measured.
  std::map<std::uint8_t, std::uint64_t> snapshots_by_replica_;
  Duration spun_{};
  ServerFigures figures_;
};

}  // namespace tidelock::bench
