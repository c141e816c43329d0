#pragma once

#include <deque>
#include <map>
#include <vector>

#include "admin/local/local_cluster.h"
#include "bench/report/figures.h"
#include "bench/run/starver.h"

namespace tidelock::bench {

// Strikes a workload's faults at the servers, undoes them, and times each replica's return. The
// workers silence their own clients.
class Saboteur {
 public:
  Saboteur(server::LocalCluster& cluster, const Workload& workload, Instant start);

  // Targets are chosen by the latest status. Throws Error if a replica has died of itself.
  void observe(const server::ClusterStatus& status);
  // Does what is due. A fault whose target does not exist at the moment waits until it does.
  void act();

  [[nodiscard]] Instant next_step() const;
  [[nodiscard]] bool awaits_return() const { return !returns_.empty(); }
  [[nodiscard]] bool finished() const { return planned_.empty() && returns_.empty(); }
  [[nodiscard]] std::vector<Strike> strikes(Instant ended) const;

 private:
  using Members = std::vector<server::Member>;

  struct Blow {
    const Fault* fault = nullptr;
    Members victims;
    Members others;  // The far ends of a cut.
    Strike strike;
  };
  struct Return {
    Blow* blow = nullptr;
    std::uint8_t replica = 0;
    std::optional<nopaxos::Slot> goal;  // Where the leader's log ended when it was first seen.
  };

  [[nodiscard]] Members choose(const Target& target, const Members& taken) const;
  [[nodiscard]] bool afflicted(server::Member member) const;
  [[nodiscard]] Instant undo_at(const Blow& blow) const;
  [[nodiscard]] bool strike(const Fault& fault);
  void inflict(const Blow& blow, server::Member victim, bool on);
  void clear_away(const Blow& blow);
  void undo(Blow& blow);
  [[nodiscard]] bool has_returned(Return& which, const server::ClusterStatus& status);

  server::LocalCluster& cluster_;
  Instant start_;
  Instant back_up_at_ = kNever;
  std::deque<const Fault*> planned_;
  std::deque<Blow> blows_;
  std::vector<Return> returns_;
  std::map<server::Member, Starver> starvers_;

  // A server that is slow to answer a status request is taken to be as it was.
  std::optional<std::uint8_t> leader_;
  std::optional<std::uint8_t> sequencer_;
  std::vector<bool> voting_;
};

}  // namespace tidelock::bench
