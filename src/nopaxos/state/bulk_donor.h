#pragma once

#include <algorithm>

#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

// Whom a follower asks for a snapshot or much log: each other follower in turn, and the busy leader
// last. Two laggards go opposite ways, so that each gets a donor's link to itself.
[[nodiscard]] inline ReplicaIndex bulk_donor(const Context& context, unsigned attempt,
                                             ReplicaIndex leader) {
  auto all = context.donors(leader);
  if (leader == context.self || all.size() < 2) return context.donor(attempt, leader);
  const auto after_leader = [&](ReplicaIndex place) {
    return (place + kMaxReplicas - leader) % kMaxReplicas;
  };
  const auto followers_end = std::prev(all.end());
  const auto before = std::count_if(all.begin(), followers_end, [&](ReplicaIndex place) {
    return after_leader(place) < after_leader(context.self);
  });
  const auto after = followers_end - all.begin() - before;
  if (before < after) std::reverse(all.begin(), followers_end);
  std::rotate(all.begin(), all.begin() + std::min(before, after), followers_end);
  return all[attempt % all.size()];
}

}  // namespace tidelock::nopaxos
