#pragma once

#include <deque>
#include <functional>

#include "sim/client_host.h"
#include "sim/controller.h"
#include "sim/proxy_host.h"
#include "sim/replica_host.h"
#include "sim/sequencer_host.h"
#include "sim/world.h"

namespace tidelock::sim {

// Whatever should happen at all happens within this long.
inline constexpr Duration kProgressBound = 10s;

// A whole deployment in one thread. Time passes only inside the functions that say so.
class Cluster {
 public:
  using Condition = std::function<bool()>;

  // Starts every server, and waits until the service is up, unless the plan has old disks.
  explicit Cluster(const Plan& plan = {});

  [[nodiscard]] World& world() { return world_; }
  [[nodiscard]] std::deque<ReplicaHost>& replicas() { return replicas_; }
  [[nodiscard]] std::deque<SequencerHost>& sequencers() { return sequencers_; }
  [[nodiscard]] std::deque<ProxyHost>& proxies() { return proxies_; }
  [[nodiscard]] std::deque<ClientHost>& clients() { return clients_; }
  [[nodiscard]] std::vector<Server*> servers();
  // Until there is one for so many places. The new ones have empty disks, and are not started.
  void provide_machines(std::size_t places);
  ClientHost& add_client(const client::Settings& settings = {});

  // Whoever had the role last, whether or not it still works.
  [[nodiscard]] ReplicaHost& leader();
  [[nodiscard]] SequencerHost& sequencer();
  // From zero, in the order in which they would succeed the leader.
  [[nodiscard]] ReplicaHost& follower(std::size_t place);
  [[nodiscard]] SequencerHost& standby();

  Trap& trap(Filter filter) { return world_.network.trap(std::move(filter)); }
  // Ends every fault that is not a death. Then heal() also starts whatever is dead.
  void calm();
  void heal();

  void run_for(Duration duration);
  // Stops at the very step that makes it true.
  void run_until(std::string_view what, const Condition& condition);
  // Looks only now and then, which is much faster.
  void eventually(std::string_view what, const Condition& condition,
                  Duration within = kProgressBound);
  CallPtr await(const CallPtr& call);
  // Until every member is verified, voting and caught up, and a sequencer is at work.
  void settle();

  [[nodiscard]] const Log& committed() const { return world_.invariants.logs().committed(); }
  [[nodiscard]] Probes probes() const;
  [[nodiscard]] std::uint64_t count(nopaxos::Event event) const;
  // The views that have begun for this reason.
  [[nodiscard]] std::uint64_t count(nopaxos::Reason reason) const;

 private:
  [[noreturn]] void give_up(std::string_view what) const;

  World world_;
  std::deque<ReplicaHost> replicas_;
  std::deque<SequencerHost> sequencers_;
  std::deque<ProxyHost> proxies_;
  std::deque<ClientHost> clients_;
  std::deque<Controller> controllers_;
};

}  // namespace tidelock::sim
