#pragma once

#include <array>
#include <memory>
#include <optional>

#include "nopaxos/snapshots/snapshotter.h"
#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

inline constexpr std::size_t kChunkBytes = 1344;

// Gives snapshots to laggards. They pull, so they set the pace and remember the progress.
class SnapshotDonor {
 public:
  SnapshotDonor(Context& context, SnapshotStore& snapshots, Snapshotter& snapshotter)
      : context_(context), snapshots_(snapshots), snapshotter_(snapshotter) {}

  void answer(ReplicaIndex laggard, const SnapshotRequest& request, Slot executed);
  void answer(ReplicaIndex laggard, const ChunkRequest& request);

  // The steps of those answers.
  [[nodiscard]] bool takes_new_one(const SnapshotRequest& request, Slot executed);
  [[nodiscard]] std::optional<SnapshotOffer> lend(ReplicaIndex borrower, Slot at_least);
  [[nodiscard]] std::optional<Bytes> read(ReplicaIndex borrower, SnapshotId id,
                                          std::uint64_t chunk);

  // Lets go of the snapshots that nobody reads any more.
  void advance();

 private:
  struct Loan {
    SnapshotId id;
    std::shared_ptr<Snapshot> snapshot;
    Instant used_at;
  };

  Context& context_;
  SnapshotStore& snapshots_;
  Snapshotter& snapshotter_;
  std::array<Loan, kMaxReplicas> loans_;
};

}  // namespace tidelock::nopaxos
