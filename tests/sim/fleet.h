#pragma once

#include <vector>

#include "sim/cluster.h"

namespace tidelock::sim {

// Job runners. Each holds one lease that its client renews, and makes other calls at random times,
// whether or not its earlier calls have ended.
class Fleet {
 public:
  // What the runners did in a span of time.
  struct Traffic {
    std::uint64_t calls = 0;  // That they began, automatic renewals included.
    std::uint64_t datagrams = 0;
  };

  Fleet(Cluster& cluster, const FleetPlan& plan);
  Fleet(const Fleet&) = delete;

  // Each runner starts as a new process, at a random time within `spread`.
  void start(Duration spread);
  void set_load(double factor) { load_ = factor; }  // 1 is the plan's rate.
  void stop() { load_ = 0; }

  [[nodiscard]] bool all_hold_leases() const;
  // The worst that any runner has thought of its lease.
  [[nodiscard]] client::Standing worst_standing() const;
  [[nodiscard]] bool all_calls_ended() const;
  [[nodiscard]] std::size_t failed_calls() const;

  // Of the calls that began in that span, the time within which this share were answered.
  [[nodiscard]] Duration latency(double share, TrueTime from, TrueTime to) const;
  [[nodiscard]] Traffic traffic(TrueTime from, TrueTime to) const;

 private:
  struct Runner {
    ClientHost* host;
    CallPtr job;    // Wins the lease that is renewed automatically.
    CallPtr spare;  // Wins a long lease, for the renewals among its other calls.
  };
  struct Offer {
    TrueTime at;
    Instant began;  // By its runner's clock.
    CallPtr call;
  };

  void offer_next();
  CallPtr any_call(Runner& runner);
  void take_sample();
  Bytes new_name();

  World& world_;
  FleetPlan plan_;
  double load_ = 1;
  std::vector<Runner> runners_;
  std::vector<Offer> offers_;
  TrueTime first_sample_at_;
  std::vector<Traffic> samples_;  // Running totals.
  std::uint64_t names_ = 0;
};

}  // namespace tidelock::sim
