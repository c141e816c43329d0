// A candidate of release 0.2.0 lets f lost disks excuse every unproven one, and so starts a view
// that needs `trust-disks`. For that it needs the promise of each lost disk, and the vote of each
// other one. So any one replica can stop it, even if that hears nobody but the candidate. See
// journal/bugs/two-lost-beside-an-old-release.md.
#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {

// An empty replica knows the cluster version only from its peers' echoes.
bool Replica::may_have_old_peers() const { return config().version == kVersion1 && !heard_echo_; }

bool Replica::could_excuse_an_old_copy() const {
  return may_have_old_peers() && ledger_.standing().counts_as() == Trust::kLost &&
         !pre_vote_.rules_out_need_of_order();
}

// The view's witnesses are the verified disks that it counted, and its roster has the unproven.
bool Replica::skipped_the_order(const StartView& start) const {
  if (!may_have_old_peers() || ledger_.standing().counts_as() == Trust::kLost) return false;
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
