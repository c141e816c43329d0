#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "nopaxos/settings.h"
#include "nopaxos/state/log.h"
#include "nopaxos/state/write_budget.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// A replica's log and hard state, and how much of them is on disk. Changes take effect in memory at
// once, and reach the disk together. Only a backlog of committed entries may take several writes.
class LogStore {
 public:
  // `snapshot` is the prefix of the latest snapshot, or the empty prefix. `config` is in force
  // there.
  LogStore(Wal& wal, const Prefix& snapshot, Recovered recovered, const ClusterConfig& config = {},
           LogArchive* archive = nullptr, std::uint64_t least_backlog_bytes = kLeastBacklogBytes);

  [[nodiscard]] const Log& log() const { return log_; }
  [[nodiscard]] const HardState& hard_state() const { return hard_state_; }
  [[nodiscard]] DiskEvidence parking() const;  // While it is parked, the hard state says unproven.
  [[nodiscard]] const View& view() const { return hard_state_.promised; }
  [[nodiscard]] Slot sync_point() const { return hard_state_.sync_point; }
  [[nodiscard]] bool installed() const;  // It has the starting log of the view that it promised.
  // That log is below the oldest served version, so the replica has no part in the view.
  [[nodiscard]] bool in_old_view() const { return installed() && log_.needs_lift(); }

  [[nodiscard]] Slot durable_end() const { return durable_.end; }
  [[nodiscard]] Slot written() const { return written_; }  // Or being written.
  [[nodiscard]] WriteNumber last_synced() const { return durable_.number; }
  // The write that has to be synced before all changes so far are on disk.
  [[nodiscard]] WriteNumber last_needed() const;
  [[nodiscard]] bool promise_is_durable() const;
  [[nodiscard]] bool view_is_durable() const;  // It is installed, on disk too.
  // The one condition for any vote: verified, and installed in the promised view, all on disk.
  [[nodiscard]] bool may_vote() const;

  [[nodiscard]] Slot snapshot_slot() const { return snapshot_slot_; }
  // An upper estimate of the disk that the WAL has used, which only grows.
  [[nodiscard]] std::uint64_t bytes_written() const { return bytes_written_; }
  // With the entries that are waiting to be written.
  [[nodiscard]] WalSpace wal_space() const;
  // Whether the group has committed more than this disk can soon write. Nothing should be appended
  // then: it would stay in memory, and every later vote would wait for it.
  [[nodiscard]] bool is_backlogged() const;
  [[nodiscard]] std::uint64_t most_backlog_bytes() const { return budget_.most(); }

  void promise(const View& view);
  void install(const Generations& generations, ReplicaIndex self);
  // Verifies it as the holder of its place in the installed view, or in a new history.
  void admit(ReplicaIndex self);
  void park(const ReplicaSet& vouchers);  // Only a verified disk, and until the next admit().
  // The log has been replaced by a snapshot of another history, in which this disk has been in no
  // view yet. It keeps its trust only if `generations` give it its place.
  void enter_history(const Generations& generations, ReplicaIndex self);
  void advance_sync_point(Slot slot);
  // The group has committed so many slots, though perhaps not this log's entries.
  void note_committed(Slot slot) { committed_elsewhere_ = slot; }

  void append(Entry entry);
  void append_batch(ByteView batch) { log_.append_batch(batch); }
  void overwrite_with_noop(Slot slot);
  void truncate(Slot keep);
  // Makes the log begin with its own entries up to `after` and then `entries`. If it does already,
  // what follows them stays: this replica may have voted for it.
  void splice(Slot after, std::vector<Entry> entries);
  // A snapshot of `prefix` has been published, whether taken here or fetched. `config` is the
  // snapshot's.
  void note_snapshot(const Prefix& prefix, const ClusterConfig& config);
  // Frees some of what the snapshot covers, but nothing after `needed`.
  void trim(Slot needed, std::uint64_t tail_bytes);
  // Moves the older entries out of memory, a few at each call. That includes those that have yet to
  // be executed, or a slow state machine would keep a whole WAL in memory.
  void evict(LogArchive& archive);
  // Whether the snapshot is past the lift, and entries of version 1 have yet to be trimmed. They
  // are not kept as a tail: only a replica whose file has the limits of version 1 can execute them.
  [[nodiscard]] bool sheds_version_1() const;

  // The last slot whose entry may be damaged on the disk, by the scrub or by a read for a peer.
  [[nodiscard]] Slot last_damaged() const;
  [[nodiscard]] bool is_damaged() const;  // A restart would meet that damage.
  // The next write takes the WAL a step toward dropping its damaged files. It has all the entries
  // that are in memory, which must reach back to the snapshot. That snapshot must be sound.
  void rewrite_damaged();

  void note_syncs(Instant now = {});
  void write(Instant now = {});

 private:
  struct Write {
    WriteNumber number;
    HardState hard_state;
    Slot end;  // How much of what it wrote is still part of the log.
    std::uint64_t bytes = 0;
    Instant began_at{};
  };

  [[nodiscard]] bool append_recovered(Recovered& recovered, LogArchive* archive);
  void recover(Recovered recovered, LogArchive* archive);
  void rewind(Slot keep);
  [[nodiscard]] std::uint64_t backlog_after(Slot slot) const;
  [[nodiscard]] bool has_changes() const;
  [[nodiscard]] Slot end_of_write(Slot keep) const;

  Wal& wal_;
  Log log_;
  HardState hard_state_;
  DiskEvidence parking_;
  Slot snapshot_slot_;
  bool must_write_ = false;  // There is more to write than new entries and a promise.
  bool promise_unwritten_ = false;
  Slot written_;
  Slot committed_elsewhere_;
  Slot considered_;  // For eviction, up to here.
  Slot last_evicted_;
  std::deque<Write> in_flight_;
  Write durable_;
  std::uint64_t bytes_written_ = 0;
  WriteBudget budget_;
};

}  // namespace tidelock::nopaxos
