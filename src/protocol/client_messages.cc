#include "protocol/client_messages.h"

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace tidelock::nopaxos {

Members Members::of(const Membership& group) {
  Members members;
  for (ReplicaIndex replica = 0; replica < kMaxReplicas; ++replica) {
    if (group.voters[replica]) members.voters.push_back(replica);
  }
  return members;
}

bool Certificate::proves_committed(const Members& members) const {
  std::bitset<UINT8_MAX + 1> voted;
  for (const Vote& vote : votes) {
    if (std::ranges::count(members.voters, vote.replica) == 0 || vote.view != view) return false;
    if (vote.mark != votes.front().mark || vote.mark.slot < slot) return false;
    voted.set(vote.replica);
  }
  return voted.count() > members.voters.size() / 2 && voted[view.leader];
}

}  // namespace tidelock::nopaxos
