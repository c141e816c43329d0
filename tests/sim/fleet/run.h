// The simulator's second kind of run: a fleet on machines of finite capacity, and one scenario. It
// is judged by what the clients see, and by the views that begin. docs/internals/simulator.md has
// the rules.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/fleet/dead_holders.h"
#include "sim/fleet/fleet.h"

namespace tidelock::sim {

inline constexpr Duration kAfterAFault = 500ms;  // The fleet is normal again within this long.
inline constexpr Duration kAfterOverload = 1s;   // Likewise, when calls have piled up.

struct FleetReport {
  std::string figures;              // One line.
  std::vector<std::string> misses;  // The bounds that it broke.
  std::string timeline;             // A line for each 100 ms.
  // The most by which a dead holder's lease passed on late, less the outages that clients saw.
  Duration beyond_outages{};

  [[nodiscard]] bool keeps_p8a() const { return beyond_outages <= 100ms; }
};

class FleetRun {
 public:
  // What a scenario may cost. No scenario may expire a running holder's lease.
  struct Allowance {
    bool lapses = false;
    bool timeouts = false;
    bool late_answers = false;  // Answers to calls that timed out long ago may come in a rush.
    std::uint64_t views = 0;    // A new session begins with a view too.
    // Each runner may send a datagram to this many frontends in vain, on top of its calls.
    std::uint64_t frontends_tried = 0;
    // From a dead holder's deadline to its waiter's grant. It is mostly tighter than the promise
    // for trouble, which fleet_test.cc judges.
    Duration passing_on = 1s;
  };

  // Starts the fleet, sizes the machines for it, and measures it in the calm.
  explicit FleetRun(Cluster& cluster);

  [[nodiscard]] Cluster& cluster() { return cluster_; }
  [[nodiscard]] Fleet& fleet() { return fleet_; }
  [[nodiscard]] Random& random() { return cluster_.world().random; }
  [[nodiscard]] TrueTime now() const { return cluster_.world().now(); }
  [[nodiscard]] Allowance& allow() { return allowed_; }
  // The proxies, or else the sequencers.
  [[nodiscard]] std::vector<FrontendHost*> frontends();
  // The part of each frontend machine's budget that the fleet does not need, in datagrams a second.
  [[nodiscard]] double spare_datagrams() const { return spare_datagrams_; }
  // Runs for `time`, and returns the share of its budget that the busiest machine used meanwhile.
  [[nodiscard]] double measure_utilization(Duration time);
  [[nodiscard]] Duration calm_p50() const { return calm_p50_; }
  [[nodiscard]] Duration calm_p99() const { return calm_p99_; }

  // Runs on until latency and load are normal. That must be so from `bound` on, for `watched`.
  void expect_normal_within(Duration bound, Duration watched = 500ms);
  // A miss does not end the run, so that the report has every figure.
  void expect(bool holds, std::string_view promise, const auto&... evidence) {
    if (!holds) misses_.push_back((std::string(promise) + ... + (" | " + describe(evidence))));
  }
  // Lets every call end, and checks what must have held throughout.
  [[nodiscard]] FleetReport finish();

 private:
  void size_machines();
  void measure_calm();
  [[nodiscard]] bool is_normal(TrueTime from) const;
  [[nodiscard]] Tally::Ratios check_worst_second(TrueTime end);
  [[nodiscard]] std::string check_views();
  [[nodiscard]] std::string timeline(TrueTime end) const;

  Cluster& cluster_;
  Fleet fleet_;
  DeadHolders dead_holders_;
  Allowance allowed_;
  std::map<Address, double> budgets_;
  double spare_datagrams_ = 0;
  TrueTime began_at_{};
  Probes probes_before_;
  Duration calm_p50_{};
  Duration calm_p99_{};
  Duration slowest_return_{};  // To normal.
  std::vector<std::string> misses_;
};

[[nodiscard]] FleetReport run_fleet(Cluster& cluster);

}  // namespace tidelock::sim
