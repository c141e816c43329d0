#include "nopaxos/views/pre_vote.h"

#include <algorithm>
#include <functional>

#include "nopaxos/views/trust_count.h"

namespace tidelock::nopaxos {
namespace {

bool is_ready(const Suspicion& suspicion) {
  return suspicion.trust != Trust::kLost && !suspicion.replays;
}

}  // namespace

void PreVote::record(ReplicaIndex from, const Suspicion& suspicion) {
  heard_[from] = {suspicion, context_.now()};
}

std::optional<ViewNumber> PreVote::advance(const Suspicion& own, Duration delay) {
  if (context_.agenda.every(context_.timing().resend_interval, announce_at_)) {
    context_.broadcast(with_group(own, context_.heard_of));
  }
  const Membership& group = context_.newest_group();
  if (!group.voters[context_.self]) return std::nullopt;
  TrustCount tally;
  const auto count = [&](ReplicaIndex from, const Suspicion& suspicion) {
    tally.add(suspicion.trust, context_.trusted_disk(from).incarnation == suspicion.incarnation);
  };
  count(context_.self, own);
  ViewNumber highest = own.promised.number;
  bool cold_start = !own.has_served;
  bool one_is_ready = is_ready(own);
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Suspicion* suspicion = recent(peer);
    if (suspicion == nullptr) return;
    highest = std::max(highest, suspicion->promised.number);
    if (!group.voters[peer]) return;
    count(peer, *suspicion);
    cold_start = cold_start && !suspicion->has_served;
    one_is_ready = one_is_ready || is_ready(*suspicion);
  });
  // In a cold start, nobody can tell who will be the first to have replayed its log.
  if (!tally.is_quorum(group) || (cold_start && !one_is_ready)) {
    stand_at_.reset();
    return std::nullopt;
  }
  if (!stand_at_) stand_at_ = context_.now() + delay;
  if (own.trust == Trust::kLost) return std::nullopt;  // Only another's view can admit it.
  // The one that is ready may be the last leader, which backs off after its restart.
  const Timing& timing = context_.timing();
  const Duration yields = cold_start && own.replays ? timing.leader_backoff + timing.backoff : 0s;
  if (!context_.agenda.reached(*stand_at_ + yields)) return std::nullopt;
  return highest.next();
}

Slot PreVote::committed_by_two() const {
  std::array<Slot, kMaxReplicas> committed{};
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Suspicion* suspicion = recent(peer);
    if (suspicion != nullptr && suspicion->trust != Trust::kLost)
      committed[peer] = suspicion->committed;
  });
  std::ranges::sort(committed, std::greater());
  return committed[1];
}

void PreVote::withdraw() {
  stand_at_.reset();
  announce_at_ = {};
}

std::vector<ReplicaIndex> PreVote::absent() const {
  std::vector<ReplicaIndex> absent;
  context_.for_each_peer([&](ReplicaIndex peer) {
    if (context_.newest_group().voters[peer] && recent(peer) == nullptr) absent.push_back(peer);
  });
  return absent;
}

const Suspicion* PreVote::recent(ReplicaIndex peer) const {
  return context_.now() - heard_[peer].at <= context_.timing().fresh_for ? &heard_[peer].suspicion
                                                                         : nullptr;
}

}  // namespace tidelock::nopaxos
