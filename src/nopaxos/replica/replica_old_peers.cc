// A candidate of release 0.2.0 lets f lost disks excuse every unproven one, and so starts a view
// that needs `trust-disks`. For that it needs the promise of every disk, and the vote of each
// verified one. So any one replica can stop it, even if that hears nobody but the candidate. See
// journal/bugs/two-lost-beside-an-old-release.md.
#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {

// An empty replica knows the cluster version only from its peers' echoes.
bool Replica::may_have_old_peers() const { return config().version == kVersion1 && !heard_echo_; }

// An ordinary election needs only verified disks, so the others can wait to be sure.
bool Replica::withholds_promise() const {
  return may_have_old_peers() && announced_trust() != Trust::kVerified &&
         !pre_vote_.has_heard_a_quorum({.incarnation = context_.incarnation,
                                        .trust = announced_trust(),
                                        .birth = birth(),
                                        .saved = ledger_.sync_point()});
}

// The view's roster has the unproven disks that it counted. Its witnesses are the verified ones,
// until all those have voted.
bool Replica::skipped_the_order(const StartView& start) const {
  if (!may_have_old_peers() || announced_trust() != Trust::kVerified || start.witnesses == 0) {
    return false;
  }
  std::size_t counted = start.witnesses;
  bool all_trusted = true;
  for (ReplicaIndex place = 0; place < kMaxReplicas; ++place) {
    if (start.roster[place] == Incarnation{}) continue;
    ++counted;
    all_trusted = all_trusted && context_.trusted_disk(place).incarnation == start.roster[place];
  }
  return counted <= context_.group.majority() && !all_trusted;
}

}  // namespace tidelock::nopaxos
