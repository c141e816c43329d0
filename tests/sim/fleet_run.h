// The simulator's second kind of run: hundreds of runners on machines of finite capacity, and one
// disturbance. docs/simulator.md lists what it checks.
#pragma once

#include <span>

#include "sim/fleet.h"

namespace tidelock::sim {

class FleetRun;

struct Disturbance {
  std::string_view name;
  void (*run)(FleetRun&);
  client::Standing worst_standing = client::Standing::kInDoubt;  // P7: it is still safe.
  double most_datagrams_per_call = 1.5;                          // In any second.
};
[[nodiscard]] std::span<const Disturbance> disturbances();

class FleetRun {
 public:
  // Starts the fleet, sizes the machines for it, and waits until every runner holds its lease.
  explicit FleetRun(Cluster& cluster);

  [[nodiscard]] Cluster& cluster() { return cluster_; }
  [[nodiscard]] Fleet& fleet() { return fleet_; }
  [[nodiscard]] Random& random() { return cluster_.world().random; }
  // The proxies, or else the sequencers.
  [[nodiscard]] std::vector<FrontendHost*> frontends();
  // The part of each frontend machine's budget that the fleet does not need, in datagrams a second.
  [[nodiscard]] double spare_datagrams() const { return spare_datagrams_; }

  // Runs on, and requires that latency and load are normal from `bound` on.
  void expect_normal_within(Duration bound);
  // Requires what must have held throughout, and that every call ends with an answer.
  void finish(const Disturbance& disturbance);

 private:
  void size_machines();

  Cluster& cluster_;
  Fleet fleet_;
  double spare_datagrams_ = 0;
  TrueTime began_at_{};
};

void run_fleet(Cluster& cluster);

}  // namespace tidelock::sim
