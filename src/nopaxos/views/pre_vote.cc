#include "nopaxos/views/pre_vote.h"

#include <algorithm>

#include "nopaxos/views/trust_count.h"

namespace tidelock::nopaxos {

void PreVote::record(ReplicaIndex from, const Suspicion& suspicion) {
  heard_[from] = {suspicion, context_.now()};
}

std::optional<ViewNumber> PreVote::advance(const Suspicion& own, Duration delay) {
  if (context_.agenda.every(context_.timing().resend_interval, announce_at_)) {
    context_.broadcast(own);
  }
  TrustCount tally;
  tally.add(own.trust);
  ViewNumber highest = own.promised.number;
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Suspicion* suspicion = recent(peer);
    if (suspicion == nullptr) return;
    tally.add(suspicion->trust);
    highest = std::max(highest, suspicion->promised.number);
  });
  if (!tally.is_quorum(context_.settings.group)) {
    stand_at_.reset();
    return std::nullopt;
  }
  if (!stand_at_) stand_at_ = context_.now() + delay;
  if (own.trust == Trust::kLost) return std::nullopt;  // Only another's view can admit it.
  if (!context_.agenda.reached(*stand_at_)) return std::nullopt;
  return highest.next();
}

void PreVote::withdraw() {
  stand_at_.reset();
  announce_at_ = {};
}

std::vector<ReplicaIndex> PreVote::absent() const {
  std::vector<ReplicaIndex> absent;
  context_.for_each_peer([&](ReplicaIndex peer) {
    if (recent(peer) == nullptr) absent.push_back(peer);
  });
  return absent;
}

const Suspicion* PreVote::recent(ReplicaIndex peer) const {
  return context_.now() - heard_[peer].at <= context_.timing().fresh_for ? &heard_[peer].suspicion
                                                                         : nullptr;
}

}  // namespace tidelock::nopaxos
