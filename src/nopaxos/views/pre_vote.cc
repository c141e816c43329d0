#include "nopaxos/views/pre_vote.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "nopaxos/views/trust_count.h"

namespace tidelock::nopaxos {
namespace {

bool is_ready(const Suspicion& suspicion) {
  return suspicion.trust != Trust::kLost && !suspicion.replays;
}

}  // namespace

void PreVote::record(ReplicaIndex from, const Suspicion& suspicion) {
  Heard& heard = heard_[from];
  if (!heard.since_last_view) {
    heard = {.since_last_view = true};
  } else if (suspicion.incarnation != heard.suspicion.incarnation) {
    heard.takes_turns = suspicion.incarnation == heard.displaced.incarnation;
    heard.displaced = heard.suspicion;
  }
  heard.suspicion = suspicion;
  heard.at = context_.now();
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

Slot PreVote::saved_by_two() const {
  std::array<Slot, kMaxReplicas> saved{};
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Suspicion* suspicion = recent(peer);
    if (suspicion != nullptr && suspicion->trust != Trust::kLost) saved[peer] = suspicion->saved;
  });
  std::ranges::sort(saved, std::greater());
  return saved[1];
}

void PreVote::withdraw() {
  stand_at_.reset();
  announce_at_ = {};
}

void PreVote::forget_trust() {
  for (Heard& heard : heard_) heard.since_last_view = false;
}

// A peer falls silent while it answers a candidate, so its last word counts, however old.
bool PreVote::has_heard_a_quorum(const Suspicion& own) const {
  const Membership& group = context_.newest_group();
  Slot saved = own.saved;
  for (const Heard& heard : heard_) saved = std::max(saved, heard.suspicion.saved);
  TrustCount tally;
  const auto count = [&](ReplicaIndex place, const Suspicion& word) {
    if (!group.voters[place]) return;
    // Beside saved writes, a disk with no log may be from a second `init`, whatever it believes.
    // One from `restore` has no log either, but its snapshot is no evidence against its like.
    const bool is_blank = word.birth == Digest{} && word.saved < saved;
    tally.add(is_blank ? Trust::kLost : word.trust,
              context_.trusted_disk(place).incarnation == word.incarnation);
  };
  count(context_.self, own);
  context_.for_each_peer([&](ReplicaIndex peer) {
    const Heard& heard = heard_[peer];
    // A replaced machine speaks for its old place too, and must not drown out its successor.
    const auto worth = [&](const Suspicion& word) {
      return std::tuple(word.trust != Trust::kLost, word.trust == Trust::kVerified,
                        context_.trusted_disk(peer).incarnation == word.incarnation);
    };
    const Suspicion& word = heard.takes_turns
                                ? std::ranges::max(heard.suspicion, heard.displaced, {}, worth)
                                : heard.suspicion;
    count(peer, heard.since_last_view ? word : Suspicion{.trust = Trust::kLost});
  });
  return tally.is_quorum(group);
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
