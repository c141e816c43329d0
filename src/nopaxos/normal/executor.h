#pragma once

#include <memory>

#include "nopaxos/execution_stage.h"
#include "nopaxos/normal/read_server.h"
#include "nopaxos/normal/results_window.h"
#include "nopaxos/normal/snapshot_feed.h"
#include "nopaxos/normal/state_check.h"
#include "nopaxos/snapshot_store.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// Keeps the execution stage in step with the log: a follower's up to the sync point, and the
// leader's to the end. It submits jobs, and collects their results at a later call. A restart, a
// fetched snapshot and undone speculation are all one case: the state no longer comes from this
// log, so it is rebuilt from the latest snapshot.
class Executor {
 public:
  Executor(Context& context, const LogStore& log_store, SnapshotStore& snapshots,
           ExecutionStage& stage, ReadServer& reads);

  void advance(bool leading);
  // A peer's snapshot will replace the state, so meanwhile nothing is restored or replayed.
  void expect_snapshot(bool expected) { snapshot_expected_ = expected; }
  // Rebuilds the state, if it has run beyond a sync point that has stood still for as long as an
  // outage. It is out of step until then, which for a large state is many seconds.
  void undo_speculation();
  [[nodiscard]] bool sync_point_stands() const {
    return context_.now() - committed_at_ >= context_.timing().outage;
  }
  void answer(const ResultsRequest& request);
  void compare(ReplicaIndex from, const StateFingerprint& theirs) { check_.receive(from, theirs); }
  [[nodiscard]] const StateCheck& state_check() const { return check_; }

  // The log that the state will come from, once the stage has done what it has been given.
  [[nodiscard]] Mark mark() const { return submitted_; }
  // Whether the state is whole, and mark() is a prefix of the present log.
  [[nodiscard]] bool in_step() const {
    return !rebuilding_ && !undoing_ && log_store_.log().holds(submitted_);
  }
  [[nodiscard]] Slot executed() const { return rebuilding_ ? Slot{} : executed_; }
  [[nodiscard]] bool halted() const { return halts_after(executed_) && in_step(); }

  // The sum of Job::extra_weight, over all that this process has executed.
  [[nodiscard]] std::uint64_t extra_weight() const { return extra_weight_; }
  [[nodiscard]] bool can_begin_snapshot() const { return in_step() && jobs_.room() > 0; }
  [[nodiscard]] SnapshotFeed& feed() { return feed_; }  // Its snapshots are of mark().

 private:
  [[nodiscard]] bool halts_after(Slot slot) const {
    return slot.next().value == context_.settings.halt_at_slot;
  }
  [[nodiscard]] bool may_come_true(bool leading);
  void start_over();
  void collect(bool leading);
  void collect_slot(Job& job, bool leading);
  void collect_rebuilding(Job& job);
  void submit_rebuilding();
  void submit_slots(bool leading);

  Context& context_;
  const LogStore& log_store_;
  SnapshotStore& snapshots_;
  ReadServer& reads_;
  JobRing<Job>& jobs_;
  std::size_t depth_;
  std::uint64_t epoch_ = 0;  // Counts the rebuilds.
  Mark submitted_;
  Slot executed_;
  std::uint64_t extra_weight_ = 0;
  bool undoing_ = false;
  bool snapshot_expected_ = false;
  Instant in_step_at_;
  Slot committed_;
  Instant committed_at_;  // When the sync point last moved.

  bool rebuilding_ = false;
  bool reset_owed_ = false;
  std::shared_ptr<Snapshot> restoring_;  // Until its last piece is submitted.
  std::uint64_t restored_bytes_ = 0;
  std::size_t pieces_waiting_ = 0;

  ResultsWindow results_;
  StateCheck check_;
  SnapshotFeed feed_;
};

}  // namespace tidelock::nopaxos
