// How a disk counts after a reboot, when too few replicas are up to verify it in the usual way.
// spec/stops.pml is the model, and docs/internals/replication.md has the rules.
#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {

// A sequencer that has been replaced may reach only replicas that are cut off with it.
void Replica::note_reached(const Heartbeat& heartbeat) {
  if (heartbeat.session < log_store_.log().session().number) return;
  for (ReplicaIndex place = 0; place < kMaxReplicas; ++place) {
    if (heartbeat.reaches[place]) reached_at_[place] = context_.now();
  }
}

// A peer is up if it has lately answered the sequencer or this replica. One late answer is too
// little to call it down.
ReplicaSet Replica::live_voting_peers() const {
  constexpr int kTimeoutsUntilDown = 8;
  const Instant since = context_.now() - kTimeoutsUntilDown * context_.settings.failure_timeout;
  ReplicaSet live{};
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Instant answered_at = context_.detector.seen().round_trips[peer].sampled_at;
    live[peer] = context_.group.voters[peer] && std::max(reached_at_[peer], answered_at) >= since;
  });
  return live;
}

bool Replica::is_needed() const {
  const Membership& group = context_.group;
  return log_store_.hard_state().counts_as() == Trust::kVerified && group.voters[context_.self] &&
         config_settled() && group.count_voters(live_voting_peers()) + 1 == group.majority();
}

// A parked disk needs a voucher even after a mere restart. So it is parked only if the group
// cannot go on without it.
bool Replica::stop() {
  if (is_needed()) log_store_.park(live_voting_peers());
  if (!log_store_.parking().parked()) return true;
  log_store_.note_syncs(context_.now());
  log_store_.write(context_.now());
  return log_store_.last_synced() >= log_store_.last_needed();
}

// A disk that has been in no view has nothing to trust, so a cluster's first view needs all disks.
DiskEvidence Replica::evidence() const {
  DiskEvidence evidence = log_store_.parking();
  evidence.trusts_synced =
      context_.settings.trust_synced_disks && log_store_.hard_state().last_normal != View{};
  return evidence;
}

void Replica::send_promise(Round round) const {
  const DoViewChange promise = describe_log(round);
  context_.send(log_store_.view().leader,
                evidence() == DiskEvidence{}
                    ? with_group(promise, promised_group())
                    : PromiseWithEvidence{promise, promised_group(), evidence()});
}

}  // namespace tidelock::nopaxos
