#pragma once

#include <deque>

#include "nopaxos/normal/gap_repair.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// A replica's part in a view that another leads, from its promise on.
class Follower {
 public:
  Follower(Context& context, LogStore& log_store, GapRepair& gaps);

  // Both only for the promised view.
  void receive(const GapCommit& commit);
  void receive(const Sync& sync);

  // Only once the view is installed.
  // Unless the group waits for a laggard, it appends `gently`: a bounded amount for each write.
  void extend_log(bool gently);
  void advance(bool probe_leader);
  // The view starts with the log as it is now; the leader is waiting to hear that it is on disk.
  void installed();

  // Whether the leader has been seen to lead, rather than only to ask for promises.
  [[nodiscard]] bool established() const { return established_; }
  [[nodiscard]] Slot leader_end() const { return leader_end_; }
  // Tells `leader`, which need not be ours, where we stand.
  void report(ReplicaIndex leader) const;

 private:
  [[nodiscard]] Slot last_known_noop() const;
  [[nodiscard]] Slot end_of_gentle_write();

  Context& context_;
  LogStore& log_store_;
  GapRepair& gaps_;
  std::deque<Slot> coming_noops_;  // Decided, and beyond the end of our log.
  Slot leader_end_;
  Slot reported_when_full_;
  Slot written_;  // The end of the last write, and the newest stamp when that began.
  Slot stamped_at_write_;
  Instant sync_sent_at_;
  Instant probe_at_;
  bool established_ = false;
  bool first_vote_owed_ = false;
};

}  // namespace tidelock::nopaxos
