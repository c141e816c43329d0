#include "sequencer/fetch_path.h"

#include <algorithm>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxHeldPieces = 4096;
// After a source has failed, the follower that runs the reads may be the only one that is near.
constexpr Duration kSharesTheReaderFor = 30s;

}  // namespace

void FetchPath::submit(FrontendId from, const Fetch& fetch, const ReplicaSet& alive, Instant now) {
  if (!reads_.serves() || commit_tracker_.certificate() == nullptr) return;
  const Mark committed = commit_tracker_.highest_committed();
  if (fetch.pull.floor > committed.slot || fetch.pull.query.size() > kMaxRequestBody) return;
  choose_source(alive, now);
  if (unanswered_since_ == kNever) awaited_ = committed.slot;
  unanswered_since_ = std::min(unanswered_since_, now);
  network_.send(replica_node(source_), FetchRequest{session_, from, committed, fetch});
}

// A fetch can take a millisecond, so it is kept from the follower that runs the reads.
void FetchPath::choose_source(const ReplicaSet& alive, Instant now) {
  const bool failed = unanswered_since_ < now - timing_.timeout;
  if (failed) failed_at_ = now;
  const auto rank = [&](ReplicaIndex replica) {
    if (replica == commit_tracker_.certificate()->view.leader ||
        !commit_tracker_.group().voters[replica])
      return 0;
    if (!alive[replica] || (failed && replica == source_)) return 1;
    return replica == reads_.reader() && failed_at_ < now - kSharesTheReaderFor ? 2 : 3;
  };
  ReplicaIndex best = source_;
  for (std::size_t step = 1; step < kMaxReplicas; ++step) {
    const auto other = static_cast<ReplicaIndex>((source_ + step) % kMaxReplicas);
    const bool moves_on = failed && best == source_ && rank(other) > 0;
    if (moves_on || rank(other) > rank(best)) best = other;
  }
  if (std::exchange(source_, best) != best) unanswered_since_ = kNever;
}

// The follower may know of a later committed slot than we do. No later read must see less.
void FetchPath::receive(ReplicaIndex from, const FetchResult& result) {
  if (result.session != session_ || result.frontend.value >= kMaxFrontends) return;
  if (from == source_ && result.slot >= awaited_) unanswered_since_ = kNever;
  deliver();
  if (held_.empty() && result.slot <= commit_tracker_.highest_committed().slot) {
    links_.send(result.frontend, result.fetched);
  } else if (held_.size() < kMaxHeldPieces && result.slot <= commit_tracker_.stamped()) {
    held_.push_back({result, Bytes(result.fetched.pulled.piece)});
  }
}

void FetchPath::deliver() {
  for (; !held_.empty() && held_.front().result.slot <= commit_tracker_.highest_committed().slot;
       held_.pop_front()) {
    auto& [result, piece] = held_.front();
    result.fetched.pulled.piece = piece;
    links_.send(result.frontend, result.fetched);
  }
}

}  // namespace tidelock::nopaxos
