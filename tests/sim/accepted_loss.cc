#include "sim/accepted_loss.h"

#include "nopaxos/views/trust_count.h"

namespace tidelock::sim {
namespace {

using nopaxos::Slot;
using nopaxos::Trust;

constexpr leases::Millis kLongestTtl = 2s;  // Of the leases in which any client believes.
constexpr client::Settings kPatient{.retry_for = 1h};

bool has_quorum(const std::vector<ReplicaHost*>& running, nopaxos::Group group) {
  nopaxos::TrustCount count;
  for (const ReplicaHost* replica : running) count.add(replica->status().standing.trust);
  return count.is_quorum(group);
}

// What one run of the command does. Like the real one, it takes the origin from the clock.
void vouch_with_loss(Cluster& cluster, const std::vector<ReplicaHost*>& running,
                     ReplicaHost& doubted) {
  World& world = cluster.world();
  leases::Limits limits = world.plan.limits;
  limits.counts_from = (std::uint64_t{1} << 52) + world.now() / 100ns;
  limits.grants_from = kLongestTtl + kLongestTtl / 100;
  const Slot origin{limits.counts_from};
  ReplicaHost& best = *std::ranges::max(
      running, {}, [](ReplicaHost* replica) { return replica->status().standing.sync_point; });

  cluster.eventually("the new history begins", [&] {
    best.start_over(limits);
    return best.status().trimmed >= origin;
  });
  cluster.eventually("the disk is verified", [&] {
    doubted.pardon_from(origin);
    return doubted.status().standing.trust == Trust::kVerified;
  });
}

// Crashes every replica, and returns a majority or more that have started again without a quorum.
std::vector<ReplicaHost*> lose_the_quorum(Cluster& cluster) {
  Random& random = cluster.world().random;
  const nopaxos::Group group = cluster.world().plan.settings.group;
  std::vector<ReplicaHost*> running;
  for (ReplicaHost& replica : cluster.replicas()) {
    random.chance(0.2) ? replica.cut_power() : replica.crash();
    running.push_back(&replica);
  }
  random.shuffle(running);
  running.resize(group.majority() + random.below(group.tolerated_failures() + 1));
  const std::size_t intact = random.below(group.majority());
  for (ReplicaHost* replica : std::span(running).subspan(intact)) replica->wipe();
  for (ReplicaHost* replica : running) replica->start();
  return running;
}

}  // namespace

void accepted_loss(Cluster& cluster) {
  Random& random = cluster.world().random;
  const nopaxos::Group group = cluster.world().plan.settings.group;

  // The disks that survive may know neither of the last session nor of the lease.
  for (std::size_t laggards = random.below(group.majority()); laggards > 0; --laggards) {
    random.pick(cluster.replicas()).crash();
  }
  if (random.chance(0.5)) {
    SequencerHost& sequencer = cluster.sequencer();
    sequencer.crash();
    sequencer.start();
  }
  ClientHost& holder = cluster.add_client(kPatient);
  cluster.await(holder.acquire("contested", {.ttl = kLongestTtl, .auto_renew = true}));

  const std::vector<ReplicaHost*> running = lose_the_quorum(cluster);
  cluster.run_for(random.spread(1ms, 500ms));
  while (!has_quorum(running, group)) {
    ReplicaHost& replica = *random.pick(running);
    if (replica.status().standing.trust != Trust::kVerified) {
      vouch_with_loss(cluster, running, replica);
    }
  }

  // The replicas that were down may return at any time after that, with the lost writes.
  cluster.run_for(random.spread(1ms, 500ms));
  for (ReplicaHost& replica : cluster.replicas()) {
    if (random.chance(0.3)) replica.start();
  }
  ClientHost& heir = cluster.add_client(kPatient);
  CallPtr call;
  cluster.eventually("a lease of the old history is granted again", [&] {
    if (call && call->granted()) return true;
    if (!call || call->ended()) call = heir.acquire("contested", {.ttl = kLongestTtl});
    return false;
  });
}

}  // namespace tidelock::sim
