#include "protocol/member_list.h"

#include <algorithm>
#include <string>

namespace tidelock::nopaxos {

Bytes replacement_mark(ReplicaIndex replaced) { return std::to_string(replaced); }

std::optional<ReplicaIndex> marked_in(const MemberEntry& entry) {
  for (ReplicaIndex other = 0; other < kMaxReplicas; ++other) {
    if (entry.client_address == replacement_mark(other)) return other;
  }
  return std::nullopt;
}

std::optional<ReplicaIndex> replaced_by(ReplicaIndex place, const MemberList& list) {
  const MemberEntry& own = list.replicas.at(place);
  if (own.id != std::ranges::max_element(list.replicas, {}, &MemberEntry::id)->id)
    return std::nullopt;
  return marked_in(own);
}

bool is_one_step(const Membership& present, const Membership& next) {
  std::size_t changed = 0;
  for (ReplicaIndex place = 0; place < kMaxReplicas; ++place) {
    if (next.voters[place] && (next.learners[place] || !present.has(place))) return false;
    if (next.learners[place] && present.voters[place]) return false;
    changed += next.voters[place] != present.voters[place] ||
               next.learners[place] != present.learners[place];
  }
  return changed <= 1;
}

}  // namespace tidelock::nopaxos
