#pragma once

#include <absl/container/btree_map.h>

#include "nopaxos/fetcher.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// Follows a SnapshotFetch. Until the laggard has caught up, it pulls from the snapshot's donor the
// entries that the leader has trimmed. It takes only committed entries, so each has the same effect
// on the log as a snapshot of its slot, and view changes do not disturb it.
class LogFetch {
 public:
  // The donor may be silent for `timeout`.
  LogFetch(Context& context, LogStore& log_store, ReplicaIndex donor, Duration timeout);

  // The leader has no entry up to `trimmed`, and its log ends at `end`.
  void need(Slot trimmed, Slot end);
  void set_scale(double scale) { fetcher_.set_scale(scale); }
  void receive(const LogEntry& entry);
  // Returns true when it is over: the laggard has kept up with the leader for a while, or the donor
  // has not given what is needed. In the second case it is still pulling().
  [[nodiscard]] bool advance(bool keeps_up);
  [[nodiscard]] bool pulling() const { return log_store_.sync_point() < needed_; }

 private:
  // Returns false if the donor's log does not continue this replica's.
  [[nodiscard]] bool append_arrived();

  Context& context_;
  LogStore& log_store_;
  ReplicaIndex donor_;
  Duration timeout_;
  Slot needed_;
  Slot newest_;
  int probes_answered_ = 0;  // Since the last needed entry came.
  absl::btree_map<Slot, LogEntry> early_;
  Fetcher fetcher_;
  Instant progressed_at_;
  Instant lagged_at_;
  Instant renew_at_;
  Instant probe_at_;
};

}  // namespace tidelock::nopaxos
