#include "sim/resizing.h"

#include <set>

#include "sim/nemesis.h"
#include "sim/trusting.h"
#include "sim/workload.h"

namespace tidelock::sim {
namespace {

// Keeps changing the group, and keeps the nemesis within the fault model meanwhile.
class Resizer {
 public:
  explicit Resizer(Cluster& cluster)
      : cluster_(cluster),
        random_(cluster.world().random),
        smallest_(std::min<std::size_t>(committed_group(cluster).size(), random_.one_of({3, 5}))) {
    act();
  }

  void stop() { stopped_ = true; }

  // Old copies count against the smallest group that they may remember. So do those of removed
  // machines, which are never verified again. A learner's first, empty disk does not count.
  bool allows_damage_to(const ReplicaHost& replica) {
    std::erase_if(damaged_, [](const ReplicaHost* other) { return !other->has_forgotten(); });
    if (!committed_group(cluster_).has(replica.index())) return false;
    if (!damaged_.contains(&replica) && damaged_.size() >= (smallest_ - 1) / 2) return false;
    damaged_.insert(&replica);
    return true;
  }

  // As `tidelock status` advises, if the group has no quorum.
  void mend_disks() {
    if (DiskSurvey(cluster_).has_quorum) return;
    for (ReplicaHost& replica : cluster_.replicas()) {
      if (!replica.has_forgotten() || !damaged_.contains(&replica)) continue;
      if (replica.status().hard_state.trust == nopaxos::Trust::kLost) continue;
      replica.wipe();
      replica.start();
    }
    trust_disks_if_needed(cluster_);
  }

 private:
  [[nodiscard]] bool replaces() const { return cluster_.world().plan.trial == kReplacingTrial; }

  // It acts again before a former disk that has run all along could be promoted.
  void act() {
    cluster_.world().timeline.after(random_.spread(1ms, 100ms), [this] { act(); });
    const nopaxos::Membership group = committed_group(cluster_);
    const std::optional<nopaxos::ReplicaIndex> learner = group.learner();
    if (learner && std::exchange(recruited_in_, group.version) != group.version) {
      start_recruit(
          cluster_, *learner,
          random_.one_of({Recruit::kEmptyDisk, Recruit::kOtherMachine, Recruit::kFormerDisk}));
    }
    if (stopped_ || (learner && random_.chance(0.9))) return;
    if (replaces()) return replace_one(group);
    if (group.size() == wanted_ || wanted_ == 0) {
      wanted_ = smallest_ + random_.below(nopaxos::kMaxReplicas + 1 - smallest_);
    }
    const auto place = static_cast<nopaxos::ReplicaIndex>(random_.below(nopaxos::kMaxReplicas));
    if (!group.has(place) && group.size() <= wanted_) {
      order_addition(cluster_, place);
    } else if (group.learners[place] || (group.voters[place] && group.size() > wanted_)) {
      order_removal(cluster_, place);
    }
  }

  // As a spare does, but without waiting, and now and then for a voter that runs.
  void replace_one(const nopaxos::Membership& group) {
    const auto voter = static_cast<nopaxos::ReplicaIndex>(random_.below(nopaxos::kMaxReplicas));
    if (group.learner() || !group.voters[voter]) return;
    if (group.size() % 2 == 0 || group.size() > smallest_) {
      order_removal(cluster_, voter);
    } else if (!cluster_.replicas()[voter].up() || random_.chance(0.2)) {
      nopaxos::ReplicaIndex place = 0;
      while (group.has(place)) ++place;
      if (order_addition(cluster_, place, voter)) return;
      if (cluster_.leader().index() != voter && random_.chance(0.7))
        cluster_.replicas()[voter].crash();
    }
  }

  Cluster& cluster_;
  Random& random_;
  const std::size_t smallest_;
  std::size_t wanted_ = 0;
  bool stopped_ = false;
  nopaxos::MembersVersion recruited_in_;
  std::set<const ReplicaHost*> damaged_;  // Only counted and searched, so its order has no effect.
};

}  // namespace

nopaxos::Membership committed_group(Cluster& cluster) {
  return cluster.world().invariants.committed_group();
}

std::optional<nopaxos::ConfigRefusal> order_group(Cluster& cluster, nopaxos::Membership next,
                                                  std::optional<nopaxos::ReplicaIndex> replaces) {
  ReplicaHost& leader = cluster.leader();
  if (!leader.up()) return nopaxos::ConfigRefusal::kNotLeader;
  nopaxos::ClusterConfig config = leader.replica().config();
  if (config.members.version() > next.version) return nopaxos::ConfigRefusal::kUnderWay;
  if (config.members.version() < next.version) return nopaxos::ConfigRefusal::kStale;
  ++config.number;
  next.version = std::max(next.version.next(), {cluster.world().date().value});
  config.members.group = next;
  if (replaces) {
    config.members.replicas[next.learner().value()].client_address =
        nopaxos::replacement_mark(*replaces);
  }
  return leader.reconfigure(config);
}

std::optional<nopaxos::ConfigRefusal> order_addition(
    Cluster& cluster, nopaxos::ReplicaIndex place, std::optional<nopaxos::ReplicaIndex> replaces) {
  cluster.provide_machines(place + 1);
  cluster.replicas()[place].give_up_place();
  nopaxos::Membership next = committed_group(cluster);
  next.learners[place] = true;
  return order_group(cluster, next, replaces);
}

std::optional<nopaxos::ConfigRefusal> order_removal(Cluster& cluster, nopaxos::ReplicaIndex place) {
  if (cluster.leader().index() == place) {
    cluster.leader().hand_over();
    return nopaxos::ConfigRefusal::kNotLeader;
  }
  nopaxos::Membership next = committed_group(cluster);
  next.voters[place] = next.learners[place] = false;
  return order_group(cluster, next);
}

void start_recruit(Cluster& cluster, nopaxos::ReplicaIndex place, Recruit recruit) {
  ReplicaHost& replica = cluster.replicas()[place];
  if (recruit == Recruit::kOtherMachine) replica.change_machine();
  if (recruit != Recruit::kFormerDisk) replica.wipe();
  replica.set_listed_group(committed_group(cluster));
  replica.start();
}

void add_replica(Cluster& cluster, nopaxos::ReplicaIndex place, Recruit recruit) {
  cluster.eventually("a learner is added", [&] {
    if (!committed_group(cluster).has(place)) order_addition(cluster, place);
    return committed_group(cluster).has(place);
  });
  start_recruit(cluster, place, recruit);
  cluster.settle();
}

void remove_replica(Cluster& cluster, nopaxos::ReplicaIndex place) {
  cluster.eventually("a replica is removed", [&] {
    if (committed_group(cluster).has(place)) order_removal(cluster, place);
    return !committed_group(cluster).has(place);
  });
}

void live_while_resizing(Cluster& cluster) {
  cluster.provide_machines(nopaxos::kMaxReplicas);
  Workload workload(cluster);
  workload.use_records();
  Resizer resizer(cluster);
  Nemesis nemesis(cluster);
  nemesis.limit_damage([&](const ReplicaHost& host) { return resizer.allows_damage_to(host); });
  for (int storm = 0; storm < 3; ++storm) {
    nemesis.rage(cluster.world().random.between(500ms, 2s));
    const nopaxos::Slot committed = cluster.committed().end();
    cluster.eventually("a resized group serves again", [&] {
      cluster.heal();
      resizer.mend_disks();
      return cluster.committed().end() > committed;
    });
    cluster.run_for(cluster.world().random.between(0s, 1s));
  }
  resizer.stop();
  workload.stop();
  cluster.heal();
  resizer.mend_disks();
  cluster.settle();
  cluster.eventually("every call ends", [&] { return workload.all_calls_ended(); });
}

}  // namespace tidelock::sim
