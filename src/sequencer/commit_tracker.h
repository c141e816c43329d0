#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/spare_buffers.h"
#include "nopaxos/asks.h"
#include "nopaxos/events.h"
#include "nopaxos/network.h"
#include "sequencer/courier.h"
#include "sequencer/request_queue.h"

namespace tidelock::nopaxos {

// The sequencer's stamps that are not answered yet. It joins each slot's results with the votes
// that commit it, and hands both to the clients.
class CommitTracker {
 public:
  CommitTracker(const Settings& settings, const Session& session, Courier& courier,
                Instant began_at = {});

  void open(RequestCounts requests, Instant now);  // The next slot has been stamped.
  // Call it before each of the leader's votes. A follower's log may have a later view's members.
  void note_group(const View& view, const Membership& group);
  void receive(ReplicaIndex from, const Votes& votes, Instant now);
  bool receive(const Results& results, Instant now);  // False if they are stale or known.
  // Asks for results that are overdue.
  void ask(Network& network, Agenda& agenda, Events& events);

  [[nodiscard]] const Membership& group() const { return group_; }
  [[nodiscard]] Slot stamped() const { return answered_ + slots_.size(); }
  [[nodiscard]] Slot committed() const { return committed_; }  // In the latest view.
  [[nodiscard]] Slot committed_in_any_view() const {
    return std::max(committed_, committed_before_);
  }
  // The latest view's, or null until that view has committed a slot.
  [[nodiscard]] const Certificate* certificate() const {
    const auto& votes = certificate_.votes;
    return !votes.empty() && votes.front().view == certificate_.view ? &certificate_ : nullptr;
  }
  // No certificate of this session, in any view, has covered more.
  [[nodiscard]] Mark highest_committed() const { return highest_committed_; }
  [[nodiscard]] Slot answered() const { return answered_; }
  // A majority has written since then, as of the last slot that was committed. Votes can be old
  // when they come, so it is the time of a stamp, or of a heartbeat that they echo, less their age.
  [[nodiscard]] std::optional<Instant> upheld_at() const { return upheld_at_; }
  // The requests in all the slots up to answered().
  [[nodiscard]] const RequestCounts& answered_requests() const { return answered_requests_; }
  [[nodiscard]] std::size_t open_slots() const { return slots_.size(); }
  [[nodiscard]] Duration usual_time_to_commit() const { return time_to_commit_; }
  // To the replicas, with the link's queue. A longer time to commit is mostly the disks'.
  [[nodiscard]] Duration round_trip() const { return std::min<Duration>(time_to_commit_, 20ms); }
  [[nodiscard]] Duration last_time_to_commit() const { return last_time_to_commit_; }
  // For disks or for execution. A renewal counts from its stamp, so that wait costs it no lease.
  [[nodiscard]] bool stamps_wait_long(Instant now) const;
  [[nodiscard]] bool commits_slowly(Instant now) const { return slow_since_ < now - 1s; }
  // What distance and the disks take, without the losses and the queues.
  [[nodiscard]] Duration least_time_to_commit() const { return least_time_to_commit_; }

 private:
  struct Open {
    Instant stamped_at;
    RequestCounts requests;
    bool answered = false;
    std::array<std::optional<Digest>, kMaxReplicas> votes{};
    absl::InlinedVector<bool, 16> has_part;  // Empty until the first part says how many there are.
    std::size_t parts_had = 0;
    absl::InlinedVector<Bytes, 2> undelivered;
    bool executed = false;  // The results show that the log has this stamp, and no other entry.

    [[nodiscard]] bool has_results() const;
  };

  [[nodiscard]] Open& at(Slot slot) {
    return slot > stamped() ? unstamped_ : slots_[lead(slot, answered_) - 1];
  }
  [[nodiscard]] bool enter(const View& view);
  [[nodiscard]] bool certify(Slot slot);
  [[nodiscard]] bool certify_unstamped(ReplicaIndex from, const Votes& votes);
  [[nodiscard]] std::optional<Instant> majority_voted_since() const;
  void deliver(Slot slot);
  void close_answered();

  Membership group_;  // Of the latest view, once its leader has voted.
  SessionNumber session_;
  Courier& courier_;
  Slot answered_;  // With every slot before it.
  std::deque<Open> slots_;
  SpareBuffers<Bytes> spares_;
  RequestCounts answered_requests_;
  Slot unstamped_slot_;  // A ClusterConfig can take a slot before it is stamped.
  Open unstamped_;       // Only the votes for that slot.

  Certificate certificate_;  // The latest view, and its votes for `committed_`.
  Mark highest_committed_;
  Slot committed_;
  Slot committed_before_;  // In earlier views.
  Instant began_at_;       // The zero of the clock in heartbeats.
  std::array<std::optional<Instant>, kMaxReplicas> voted_since_{};  // In that view.
  std::optional<Instant> upheld_at_;
  Slot executed_;  // The latest slot for which results have come.
  Instant executed_at_;
  Slot expected_;  // Results up to here should have come.
  Duration time_to_commit_{};
  Duration last_time_to_commit_{};
  Duration least_time_to_commit_{};
  Instant slow_since_ = kNever;  // Every commit has been slow.
  Duration longest_turn_;        // Of a busy leader.
  Asks asks_;
};

}  // namespace tidelock::nopaxos
