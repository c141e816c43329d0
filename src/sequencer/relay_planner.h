#pragma once

#include <array>
#include <optional>

#include "nopaxos/network.h"
#include "nopaxos/settings.h"
#include "sequencer/commit_tracker.h"

namespace tidelock::nopaxos {

// Decides which replicas get their own copy of each stamp. While stamps are many, those are the
// leader and the followers that complete its quorums, and those followers relay the stamps to the
// rest. So a commit waits for no relay, and a replica whose relay fails only has gaps to repair.
// See journal/relayed-stamps.md.
class RelayPlanner {
 public:
  RelayPlanner(const Settings& settings, const CommitTracker& commit_tracker, Instant now)
      : settings_(settings), commit_tracker_(commit_tracker), period_began_at_(now) {}

  void note_version(ClusterVersion version) { replicas_can_relay_ |= version >= kVersion5; }
  void note_stamp(std::size_t bytes, Instant now);
  // Call it before the commit tracker has them.
  void note_votes(ReplicaIndex from, const Votes& votes, Instant now);
  // Call it before a round of stamps. Returns whether the replicas must be sent the plan first.
  [[nodiscard]] bool plan(const ReplicaSet& reaches, Instant now);

  [[nodiscard]] const Relays& relays() const { return relays_; }
  [[nodiscard]] ReplicaSet relayed() const;  // They need no copy from the sequencer.

 private:
  [[nodiscard]] Relays choose(const ReplicaSet& reaches) const;

  const Settings& settings_;
  const Timing timing_ = settings_.timing();
  const CommitTracker& commit_tracker_;
  bool replicas_can_relay_ = false;
  Instant period_began_at_;
  std::uint64_t copied_bytes_ = 0;  // In this period, if every replica got its own copy.
  Instant busy_until_ = Instant::min();
  std::optional<View> view_;  // The latest that any replica has voted in.
  // When each last voted for all that was committed.
  std::array<std::optional<Instant>, kMaxReplicas> kept_up_at_{};
  Relays relays_{};
  Instant announce_at_ = Instant::min();
};

}  // namespace tidelock::nopaxos
