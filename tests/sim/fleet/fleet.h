#pragma once

#include <vector>

#include "sim/cluster.h"
#include "sim/fleet/tally.h"

namespace tidelock::sim {

// The clients of bench/workloads/narrow-peak.toml, at any scale. They make calls at random times,
// whether or not their earlier calls have ended. Every automatically renewed lease is watched.
//
//   runners     renew, acquire, release and read; and each keeps one lease of 3 s
//   schedulers  read, and take locks briefly, 40 times a second
//   jobs        acquire a lease of 3 s now and then, and keep it for 6 to 12 s
//   keepers     keep up to 1,000 leases of 3 s each, and also call as schedulers do
class Fleet {
 public:
  static constexpr leases::Millis kTtl = 3s;
  // A client learns that its frontend is dead only at its next call, however late that is. It then
  // spends this much before it moves, which does not count against a fleet's return to normal.
  static constexpr Duration kWaitBeforeMoving = 40ms;
  static constexpr int kCopiesBeforeMoving = 3;

  struct Validities {
    std::uint64_t watched = 0;
    std::uint64_t lapsed = 0;   // At any time, those that expired included.
    std::uint64_t expired = 0;  // Although the holder was running.
    // The least that was left of any local validity when its renewal ended.
    Duration least_margin = kTtl;
  };

  Fleet(Cluster& cluster, const FleetPlan& plan);
  Fleet(const Fleet&) = delete;

  // Each client starts as a new process, at a random time within `spread`.
  void start(Duration spread);
  // Each job makes a call within `spread`. A job that holds nothing may otherwise be idle for long.
  void wake_jobs(Duration spread);
  void set_load(double factor) { runners_.load = factor; }  // Of the runners. 1 is the plan's rate.
  void stop() { stopped_ = true; }                          // Leases are still kept.

  [[nodiscard]] ClientHost& keeper() { return *keepers_.hosts.front(); }
  [[nodiscard]] const std::vector<ClientHost*>& runners() const { return runners_.hosts; }
  [[nodiscard]] const Tally& tally() const { return tally_; }  // Of all but the keepers.
  [[nodiscard]] std::uint64_t failed_calls() const {
    return tally_.failed() + keepers_tally_.failed();
  }
  [[nodiscard]] Validities validities() const;
  // Whether each kept lease is either believed or known to have expired.
  [[nodiscard]] bool no_lease_is_in_doubt() const;
  [[nodiscard]] std::size_t open_calls() const;

 private:
  struct Group {
    void (Fleet::*act)(ClientHost&);
    double calls_per_second = 0;  // Of each client.
    std::size_t kept_leases = 0;  // Likewise.
    double load = 1;
    std::vector<ClientHost*> hosts;
  };
  struct Kept {
    ClientHost* host;
    CallPtr call;
  };

  void populate(Cluster& cluster, Group& group, std::size_t count);
  void restart(const Group& group, ClientHost& host);
  void offer_next(Group& group);
  void act_as_runner(ClientHost& host);
  void act_as_scheduler(ClientHost& host);
  void act_as_job(ClientHost& host);

  void offer(const ClientHost& host, const CallPtr& call,
             std::function<void(const Call&)> then = {});
  CallPtr keep(ClientHost& host);
  void release_after(Duration time, ClientHost& host, std::weak_ptr<client::Holding> holding,
                     bool renewing = false);
  Bytes new_name(std::string_view prefix);

  World& world_;
  leases::Millis retry_for_;
  Tally tally_;
  // A keeper's renewals share datagrams, which would hide what the others send. And in a small
  // fleet its other calls, which wait behind those renewals, would be the slowest 1% of all.
  Tally keepers_tally_;
  Group runners_;
  Group schedulers_;
  Group jobs_;
  Group keepers_;
  std::vector<Kept> kept_;
  bool stopped_ = false;
  std::uint64_t names_ = 0;
};

}  // namespace tidelock::sim
