#include "sequencer/commit_tracker.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "nopaxos/lapse.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kSlowCommit = 50ms;
constexpr Duration kLeastTimeCreep = 2us;  // With each commit, so that an old best is forgotten.

}  // namespace

bool CommitTracker::Open::has_results() const {
  return answered || (!has_part.empty() && parts_had == has_part.size());
}

CommitTracker::CommitTracker(const Settings& settings, const Session& session, Courier& courier,
                             Instant began_at)
    : group_(settings.group),
      session_(session.number),
      courier_(courier),
      answered_(session.opened_at),
      committed_(session.opened_at),
      began_at_(began_at),
      longest_turn_(2 * settings.min_retry),
      asks_(settings) {}

void CommitTracker::open(RequestCounts requests, Instant now) { slots_.push_back({now, requests}); }

void CommitTracker::note_group(const View& view, const Membership& group) {
  if (group == group_ || !enter(view)) return;
  group_ = group;
  courier_.count_by(group);
}

void CommitTracker::receive(ReplicaIndex from, const Votes& votes, Instant now) {
  if (votes.session != session_ || !enter(votes.view)) return;
  const Duration age = std::min<Duration>(votes.age, kSessionLapsesAfter);
  const std::optional since = began_at_ + std::min(votes.heard, now - began_at_) - age;
  voted_since_[from] = std::max(voted_since_[from], since);
  // The entry that opened the session is the first to be committed, and was so before it began.
  if (const std::optional began = began_at_; upheld_at_ < began) {
    upheld_at_ = std::max(upheld_at_, std::min(majority_voted_since(), began));
  }
  const Slot first = std::max(votes.first, committed_.next());
  const Slot after_last = std::min(votes.first + votes.digests.size(), stamped().next());
  Slot committed = committed_;
  for (Slot slot = first; slot < after_last; ++slot) {
    at(slot).votes[from] = votes.digests[lead(slot, votes.first)];
  }
  // A quorum for one slot vouches for every slot before it.
  if (certify_unstamped(from, votes)) committed = stamped();
  for (Slot slot = after_last; slot > first && committed == committed_; slot = slot.previous()) {
    if (certify(slot.previous())) committed = slot.previous();
  }
  if (committed == committed_) return;

  upheld_at_ = std::max(upheld_at_, majority_voted_since());
  const Duration took = now - at(committed_.next()).stamped_at;
  last_time_to_commit_ = took;
  slow_since_ = took > kSlowCommit ? std::min(slow_since_, now) : kNever;
  time_to_commit_ += (std::min(took, 2 * time_to_commit_ + 1ms) - time_to_commit_) / 8;
  least_time_to_commit_ = std::min(took, least_time_to_commit_ + kLeastTimeCreep);
  while (committed_ < committed) deliver(++committed_);
  close_answered();
}

bool CommitTracker::stamps_wait_long(Instant now) const {
  return slow_since_ != kNever ||
         (!slots_.empty() && now - slots_.front().stamped_at > kSlowCommit);
}

bool CommitTracker::receive(const Results& results, Instant now) {
  if (results.session != session_ || !enter(results.view)) return false;
  if (results.slot <= answered_ || results.slot > stamped()) return false;
  if (results.slot > executed_) {
    executed_ = results.slot;
    executed_at_ = now;
  }
  Open& open = at(results.slot);
  if (open.has_results()) return false;

  if (results.parts == 0) {
    open.has_part = {true};
  } else {
    if (open.has_part.empty()) open.has_part.resize(results.parts);
    if (results.part >= open.has_part.size() || open.has_part[results.part]) return false;
    open.has_part[results.part] = true;
    open.executed = true;
    if (!results.outputs.empty()) open.undelivered.push_back(spares_.copy_of(results.outputs));
  }
  ++open.parts_had;
  if (open.has_results()) asks_.arrived(results.slot.value, results.outputs.size(), now);
  if (results.slot <= committed_) {
    deliver(results.slot);
    close_answered();
  }
  return true;
}

void CommitTracker::ask(Network& network, Agenda& agenda, Events& events) {
  // The leader sends results in order, and before its vote unless it is behind. While they keep
  // coming it is behind, and asking for more would only add to its work. They come in rounds, as
  // the stamps did, so a pause that is shorter than a commit shows no loss.
  const Duration pause = std::max(longest_turn_, round_trip());
  if (committed_ > answered_ && agenda.reached(executed_at_ + pause)) expected_ = committed_;
  const Slot overdue{std::max(expected_.value, lead(executed_, Slot{1}))};
  const auto have = [&](std::uint64_t slot) { return at({slot}).has_results(); };
  for (auto& [attempt, slots] : asks_.due(answered_.next().value, overdue.value, have, agenda)) {
    events.count(Event::kResultsAskedAgain, count_items(slots));
    const Message request = ResultsRequest{session_, std::move(slots)};
    constexpr unsigned kAttemptsAtKnownLeader = 3;
    if (attempt < kAttemptsAtKnownLeader) {
      network.send(replica_node(certificate_.view.leader), request);
    } else {
      network.multicast(request);
    }
  }
}

// Results and votes count only together, in one view. Returns false for an older one.
bool CommitTracker::enter(const View& view) {
  if (view.leader >= kMaxReplicas) return false;
  if (view <= certificate_.view) return view == certificate_.view;
  certificate_.view = view;
  committed_before_ = committed_in_any_view();
  committed_ = expected_ = executed_ = answered_;
  for (Open& open : slots_) open = {open.stamped_at, open.requests, open.answered};
  voted_since_ = {};
  unstamped_ = {};
  asks_.clear();
  return true;
}

bool CommitTracker::certify(Slot slot) {
  const auto& votes = at(slot).votes;
  const View& view = certificate_.view;
  const std::optional<Digest> digest = votes[view.leader];
  if (!digest) return false;
  ReplicaSet alike{};
  for (ReplicaIndex replica = 0; replica < kMaxReplicas; ++replica) {
    alike[replica] = group_.voters[replica] && votes[replica] == digest;
  }
  if (!group_.is_majority(alike)) return false;
  if (slot > highest_committed_.slot) highest_committed_ = {slot, *digest};
  certificate_.votes = {{view.leader, view, {slot, *digest}}};
  for (ReplicaIndex replica = 0; certificate_.votes.size() < group_.majority(); ++replica) {
    if (replica == view.leader || !alike[replica]) continue;
    certificate_.votes.push_back({replica, view, {slot, *digest}});
  }
  return true;
}

std::optional<Instant> CommitTracker::majority_voted_since() const {
  auto times = voted_since_;
  for (ReplicaIndex replica = 0; replica < kMaxReplicas; ++replica) {
    if (!group_.voters[replica]) times[replica].reset();
  }
  std::ranges::sort(times, std::greater());
  return std::min(times[group_.majority() - 1], voted_since_[certificate_.view.leader]);
}

// Replicas may have trimmed every earlier slot. Their logs all end at the view's starting log then,
// so only the last vote matters.
bool CommitTracker::certify_unstamped(ReplicaIndex from, const Votes& votes) {
  const Slot last = (votes.first + votes.digests.size()).previous();
  if (votes.digests.empty() || last <= stamped()) return false;
  if (std::exchange(unstamped_slot_, last) != last) unstamped_ = {};
  unstamped_.votes[from] = votes.digests.back();
  return certify(last);
}

void CommitTracker::deliver(Slot slot) {
  Open& open = at(slot);
  // Votes for a stamp came after it. Votes for a ClusterConfig in its slot may be older.
  if (open.executed) upheld_at_ = std::max(upheld_at_, std::optional(open.stamped_at));
  certificate_.slot = slot;
  for (Bytes& outputs : open.undelivered) {
    courier_.deliver(certificate_, outputs);
    spares_.take_back(std::move(outputs));
  }
  open.undelivered.clear();
  open.answered = open.has_results();
}

void CommitTracker::close_answered() {
  for (; answered_ < committed_ && slots_.front().answered; ++answered_) {
    for (const Priority each : kUrgentFirst)
      answered_requests_[each] += slots_.front().requests[each];
    slots_.pop_front();
  }
}

}  // namespace tidelock::nopaxos
