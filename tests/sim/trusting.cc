#include "sim/trusting.h"

#include "nopaxos/views/trust_count.h"

namespace tidelock::sim {

DiskSurvey::DiskSurvey(Cluster& cluster) {
  std::optional<nopaxos::View> latest;
  nopaxos::Membership group = cluster.world().plan.settings.group;
  for (const ReplicaHost& replica : cluster.replicas()) {
    if (!replica.up() || replica.status().hard_state.last_normal <= latest) continue;
    latest = replica.status().hard_state.last_normal;
    generations = replica.status().hard_state.generations;
    group = replica.replica().config().members.group_or(cluster.world().plan.settings.group);
  }
  const auto is_quorum = [&](bool trusted) {
    nopaxos::TrustCount count;
    for (const ReplicaHost& replica : cluster.replicas()) {
      if (!replica.up() || !group.voters[replica.index()]) continue;
      const nopaxos::ReplicaIndex place = replica.index();
      const nopaxos::ReplicaStatus status = replica.status();
      const nopaxos::HardState& disk = status.hard_state;
      if (replaces(generations, place, disk.generation)) {
        count.add_replaced(disk.trust, disk.last_normal,
                           generations[place].was_given_at(status.home));
        continue;
      }
      const nopaxos::Trust trust = trust_of_copy(generations, place, disk.generation, disk.trust);
      count.add({place, disk.trust, disk.generation, status.incarnation, status.evidence},
                generations, trusted);
      if (trust == nopaxos::Trust::kUnproven)
        unproven[place] = {status.incarnation, disk.generation};
    }
    return count.is_quorum(group);
  };
  has_quorum = is_quorum(false);
  has_quorum_if_trusted = is_quorum(true);
}

bool trust_disks_if_needed(Cluster& cluster) {
  const DiskSurvey survey(cluster);
  if (survey.has_quorum || !survey.has_quorum_if_trusted) return false;
  cluster.world().probes.hit("operator trusted the disks");
  for (ReplicaHost& replica : cluster.replicas()) {
    if (replica.up()) replica.trust_disks(survey.unproven);
  }
  return true;
}

}  // namespace tidelock::sim
