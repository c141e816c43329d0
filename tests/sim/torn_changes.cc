#include "sim/torn_changes.h"

#include "sim/resizing.h"
#include "sim/workload.h"

namespace tidelock::sim {
namespace {

constexpr int kTornEpisodes = 8;
constexpr int kRoundsPerEpisode = 2;

class Tearer {
 public:
  explicit Tearer(Cluster& cluster) : cluster_(cluster), random_(cluster.world().random) {}

  void play_episode() {
    cluster_.heal();
    cluster_.eventually("a change is begun", [&] {
      start_learner();
      return order_change();
    });
    interrupt_change();
    const Duration timeout = cluster_.world().plan.settings.failure_timeout;
    const ReplicaHost& laggard = cluster_.replicas()[random_.below(nopaxos::kMaxReplicas)];
    for (int round = 0; round < kRoundsPerEpisode; ++round) {
      cluster_.calm();
      if (round > 0) stop_and_start_replicas();
      hold_back(laggard);
      if (round > 0) cut_links(laggard);
      await_new_view();
      run_for(random_.between(timeout, 2 * timeout));
      if (random_.chance(0.2) && order_change()) interrupt_change();
    }
  }

  // A former disk that has run all along must not be promoted before this has had its turn.
  void start_learner() {
    const nopaxos::Membership group = committed_group(cluster_);
    const std::optional<nopaxos::ReplicaIndex> learner = group.learner();
    if (!learner || std::exchange(recruited_in_, group.version) == group.version) return;
    start_recruit(
        cluster_, *learner,
        random_.one_of({Recruit::kEmptyDisk, Recruit::kOtherMachine, Recruit::kFormerDisk}));
  }

 private:
  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 5ms) {
      cluster_.run_for(std::min<Duration>(duration, 5ms));
      start_learner();
    }
  }

  // There may be no quorum. A leader that has just restarted backs off for many timeouts.
  void await_new_view() {
    const World& world = cluster_.world();
    const nopaxos::View before = world.invariants.newest_view();
    for (int waited = 0; waited < 30 && world.invariants.newest_view() == before; ++waited) {
      run_for(world.plan.settings.failure_timeout);
    }
  }

  void stop_and_start_replicas() {
    for (ReplicaHost& replica : cluster_.replicas()) {
      if (!replica.up() && random_.chance(0.8)) {
        replica.start();
      } else if (random_.chance(&replica == &cluster_.leader() ? 0.8 : 0.05)) {
        replica.crash();
      }
    }
  }

  // It installs views, but logs nothing in them.
  void hold_back(const ReplicaHost& laggard) {
    cluster_.trap(to(laggard) && carrying<nopaxos::Stamp>());
  }

  // A replica that hears no suspicions lets another stand.
  void cut_links(const ReplicaHost& laggard) {
    using namespace nopaxos;
    for (const ReplicaHost& replica : cluster_.replicas()) {
      if (&replica != last_torn_ && random_.chance(0.7)) {
        cluster_.trap(to(replica) && (carrying<Suspicion>() || carrying<WithGroup<Suspicion>>()));
      }
      if (&replica != &laggard && random_.chance(0.3)) {
        cluster_.trap(from(replica) &&
                      (carrying<DoViewChange>() || carrying<WithGroup<DoViewChange>>()));
      }
    }
  }

  bool order_change() {
    const nopaxos::Membership group = committed_group(cluster_);
    for (int attempt = 0; attempt < 4; ++attempt) {
      const auto place = static_cast<nopaxos::ReplicaIndex>(random_.below(nopaxos::kMaxReplicas));
      if (place == cluster_.leader().index()) continue;
      if (group.learners[place] && random_.chance(0.95)) continue;
      if (!(group.has(place) ? order_removal(cluster_, place) : order_addition(cluster_, place))) {
        return true;
      }
    }
    return false;
  }

  void interrupt_change() {
    ReplicaHost& leader = cluster_.leader();
    last_torn_ = &leader;
    const double unreached = random_.one_of({0.0, 0.5, 1.0, 1.0});
    for (const ReplicaHost& replica : cluster_.replicas()) {
      if (!random_.chance(unreached)) continue;
      cluster_.trap(from(leader) && to(replica) && carrying<nopaxos::StartView>());
    }
    run_for(random_.spread(100us, 50ms));
    if (random_.chance(0.9)) return leader.crash();
    for (ReplicaHost& replica : cluster_.replicas()) replica.cut_power();
    for (SequencerHost& sequencer : cluster_.sequencers()) sequencer.crash();
    cluster_.heal();
    run_for(300ms);
  }

  Cluster& cluster_;
  Random& random_;
  nopaxos::MembersVersion recruited_in_;
  const ReplicaHost* last_torn_ = nullptr;
};

}  // namespace

void live_through_torn_changes(Cluster& cluster) {
  cluster.provide_machines(nopaxos::kMaxReplicas);
  Workload workload(cluster);
  workload.use_records();
  Tearer tearer(cluster);
  for (int episode = 0; episode < kTornEpisodes; ++episode) tearer.play_episode();
  workload.stop();
  cluster.heal();
  const nopaxos::Slot committed = cluster.committed().end();
  cluster.eventually("the group serves again, with no learner", [&] {
    tearer.start_learner();
    return cluster.committed().end() > committed && !committed_group(cluster).learner();
  });
  cluster.settle();
  cluster.eventually("every call ends", [&] { return workload.all_calls_ended(); });
}

}  // namespace tidelock::sim
