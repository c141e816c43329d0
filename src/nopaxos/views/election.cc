#include "nopaxos/views/election.h"

#include <algorithm>

#include "nopaxos/views/trust_count.h"

namespace tidelock::nopaxos {
namespace {

constexpr int kFreshForHeartbeats = 3;
constexpr int kStandBackForTimeouts = 64;
constexpr std::uint64_t kNotableLag = 1024;  // In slots.

}  // namespace

void Election::record(ReplicaIndex from, const Suspicion& suspicion) {
  heard_[from] = {suspicion, context_.now()};
}

std::optional<ViewNumber> Election::advance(const Suspicion& own) {
  if (context_.agenda.every(context_.settings.heartbeat_interval / 2, announce_at_)) {
    context_.broadcast(own);
  }
  TrustCount tally;
  tally.add(own.trust);
  ViewNumber highest = own.promised.number;
  int ahead_in_line = 0;
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Suspicion* suspicion = recent(peer);
    if (suspicion == nullptr) return;
    tally.add(suspicion->trust);
    highest = std::max(highest, suspicion->promised.number);
    if (better_placed(peer, own)) ++ahead_in_line;
  });
  if (!tally.is_quorum(context_.settings.group)) {
    quorum_since_.reset();
    return std::nullopt;
  }
  if (!quorum_since_) quorum_since_ = context_.now();
  if (own.trust == Trust::kLost) return std::nullopt;  // Only another's view can admit it.
  // The least timeout, since all must measure their places in line alike. Of those that stand back,
  // the one that failed last goes last.
  const Duration timeout = context_.settings.failure_timeout;
  const Duration since_failure = context_.now() - failed_at_;
  const Duration standing_back = (kStandBackForTimeouts * timeout - since_failure) / 32;
  const Duration wait = ahead_in_line * timeout / 16 + std::max<Duration>(standing_back, 0s);
  if (!context_.agenda.reached(*quorum_since_ + wait)) return std::nullopt;
  return highest.next();
}

void Election::withdraw() {
  quorum_since_.reset();
  announce_at_ = {};
}

std::vector<ReplicaIndex> Election::absent() const {
  std::vector<ReplicaIndex> absent;
  context_.for_each_peer([&](ReplicaIndex peer) {
    if (recent(peer) == nullptr) absent.push_back(peer);
  });
  return absent;
}

const Suspicion* Election::recent(ReplicaIndex peer) const {
  const Duration fresh_for = kFreshForHeartbeats * context_.settings.heartbeat_interval;
  return context_.now() - heard_[peer].at <= fresh_for ? &heard_[peer].suspicion : nullptr;
}

// Whoever can answer clients sooner; among equals, whoever comes sooner after the last leader.
bool Election::better_placed(ReplicaIndex peer, const Suspicion& own) const {
  if (heard_[peer].suspicion.trust == Trust::kLost) return false;
  const Slot executed = heard_[peer].suspicion.executed;
  if (lead(executed, own.executed) > kNotableLag) return true;
  if (lead(own.executed, executed) > kNotableLag) return false;
  const unsigned size = context_.settings.group.replicas;
  const auto place = [&](unsigned index) {
    return (index + size - own.promised.leader - 1) % size;
  };
  return place(peer) < place(context_.self);
}

}  // namespace tidelock::nopaxos
