#pragma once

#include <array>
#include <optional>

#include "nopaxos/normal/gap_repair.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"
#include "nopaxos/views/trust_count.h"

namespace tidelock::nopaxos {

// What only the leader of a view does: decide no-ops, and move the sync point.
class Leader {
 public:
  Leader(Context& context, LogStore& log_store, GapRepair& gaps, StartView start,
         const Witnesses& required_witnesses);

  void receive(ReplicaIndex from, const SyncReply& reply);
  void extend_log();
  void sync();

  // When a majority, this replica included, had last answered a new sync.
  [[nodiscard]] Instant acknowledged_at() const;
  // Whether a majority of followers has synced more of the log than this replica has.
  [[nodiscard]] bool followers_ahead() const;
  // Whether a majority has answered a sync sent just now. Otherwise this may be a zombie, which
  // must not use a renewal to depose its successor.
  [[nodiscard]] bool may_renew() const;
  // Whether a majority has voted in this view, so that every later view builds on it.
  [[nodiscard]] bool upheld() const;
  [[nodiscard]] bool has_served_a_while() const;
  // The verified replicas, learners too, that have just voted for nearly all that is committed.
  [[nodiscard]] ReplicaSet caught_up() const;
  // Whether some replica can vote again only in a new view.
  [[nodiscard]] bool keeps_someone_out() const;
  // Whether the replicas on its roster may take themselves for verified.
  [[nodiscard]] bool witnessed() const { return start_.witnesses == 0; }
  // The lost or the unproven replicas that have caught up, and that a renewal would admit.
  [[nodiscard]] Roster applicants(Trust trust) const;
  // How long a renewal should wait for the lost ones to show up.
  [[nodiscard]] Duration wait_for_newcomers() const;
  [[nodiscard]] ViewNumber next_view_number() const;

 private:
  struct Peer {
    SyncReply reply;
    Instant heard_at;
    Instant supported_at;
    Instant answered_sync;  // When the latest sync that it has answered was sent.
    Duration round_trip{};  // Of that sync.
    // When this incarnation was last asked to promise the next view.
    std::optional<Instant> invited_at;
    Slot matched;
    Slot told_committed;
    bool voted = false;
  };

  [[nodiscard]] bool supports(ReplicaIndex peer) const;
  [[nodiscard]] bool awaits_verification(ReplicaIndex peer) const;
  [[nodiscard]] bool applies(ReplicaIndex peer) const;
  [[nodiscard]] bool is_far_newcomer(ReplicaIndex peer) const;
  [[nodiscard]] bool accepted_invitation(ReplicaIndex index) const;
  [[nodiscard]] View next_view() const;
  void invite(ReplicaIndex peer);
  [[nodiscard]] std::size_t voters() const;  // This replica included.
  [[nodiscard]] bool is_fresh(ReplicaIndex index) const;
  [[nodiscard]] bool keeps_up(ReplicaIndex index) const;
  [[nodiscard]] bool awaits_witness(ReplicaIndex place) const;  // Of the required ones.
  [[nodiscard]] bool has_witnesses() const;
  [[nodiscard]] Instant witnesses_heard_at() const;
  [[nodiscard]] bool recently(Instant instant) const;
  [[nodiscard]] std::size_t count_peers(auto counts) const;
  [[nodiscard]] std::size_t count_voting_peers(auto counts) const;
  void send_noops(ReplicaIndex peer) const;
  [[nodiscard]] Slot committed_at(ReplicaIndex peer) const;
  [[nodiscard]] bool needs_room(ReplicaIndex peer) const;
  void send_sync(ReplicaIndex peer);
  void advance_sync_point();

  Context& context_;
  LogStore& log_store_;
  GapRepair& gaps_;
  const Membership group_;  // One view has one membership.
  StartView start_;
  Witnesses required_witnesses_;
  Instant started_at_;
  Instant upheld_at_ = kNever;
  std::array<Peer, kMaxReplicas> peers_{};
  Instant heartbeat_at_;
  Slot end_at_last_sync_;
};

}  // namespace tidelock::nopaxos
