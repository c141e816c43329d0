#pragma once

#include <array>
#include <memory>
#include <optional>

#include "nopaxos/chunk_fetch.h"
#include "nopaxos/snapshots/snapshotter.h"
#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

inline constexpr Duration kLoanLasts = 10s;  // After the borrower's last request.

// Gives snapshots to laggards. They pull, so they set the pace and remember the progress.
// The donor also keeps the log after a lent snapshot, which the leader may trim during the
// transfer.
class SnapshotDonor {
 public:
  SnapshotDonor(Context& context, SnapshotStore& snapshots, Snapshotter& snapshotter)
      : context_(context), snapshots_(snapshots), snapshotter_(snapshotter) {}

  void answer(ReplicaIndex laggard, const SnapshotRequest& request, const Log& log, Slot executed);
  void answer(ReplicaIndex laggard, const ChunkRequest& request);

  // The steps of those answers.
  [[nodiscard]] bool takes_new_one(const SnapshotRequest& request, Slot executed);
  [[nodiscard]] std::optional<SnapshotOffer> lend(ReplicaIndex borrower, Slot at_least);
  // Nothing while the disk is reading that chunk. The borrower asks again.
  [[nodiscard]] std::optional<Bytes> read(ReplicaIndex borrower, SnapshotId id,
                                          std::uint64_t chunk);

  // A laggard that asks for entries still needs the log after the snapshot that it borrowed.
  void renew_log_loan(ReplicaIndex laggard) { log_loans_[laggard].used_at = context_.now(); }
  // How much of `log` before `snapshot_slot` to keep for laggards, on top of the usual tail.
  [[nodiscard]] std::uint64_t lent_log_bytes(const Log& log, Slot snapshot_slot) const;

  // Lets go of the snapshots and the log that nobody reads any more.
  void advance();

 private:
  struct Loan {
    SnapshotId id;
    std::shared_ptr<Snapshot> snapshot;
    Instant used_at;
  };
  struct LogLoan {
    Slot after;
    std::uint64_t most_bytes = 0;
    Instant used_at;
  };

  [[nodiscard]] bool is_recent_enough(const SnapshotRequest& request, const Log& log) const;

  Context& context_;
  SnapshotStore& snapshots_;
  Snapshotter& snapshotter_;
  std::array<Loan, kMaxReplicas> loans_;
  std::array<LogLoan, kMaxReplicas> log_loans_;
};

}  // namespace tidelock::nopaxos
