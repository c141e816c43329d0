#pragma once

#include <future>
#include <string>
#include <vector>

#include "base/time.h"
#include "storage/snapshot_files.h"
#include "storage/wal_writer.h"

namespace tidelock::storage {

// Slowly reads back all that a restart would need. The state in memory is sound, so damage stops
// nothing: the files in use are marked for the replica to replace, and a spare's header is zeroed.
class Scrub {
 public:
  Scrub(Disk& disk, WalWriter& wal, SnapshotFiles& snapshots)
      : disk_(disk), wal_(wal), snapshots_(snapshots) {}

  [[nodiscard]] bool advance(Instant now);  // Returns whether it has just found damage.

 private:
  [[nodiscard]] std::uint64_t begin_next_read();  // Returns its size.
  [[nodiscard]] std::uint64_t begin_reading_spares();
  void end_round();

  Disk& disk_;
  WalWriter& wal_;
  SnapshotFiles& snapshots_;
  Instant due_;
  Duration pause_{};  // After the present read.
  std::future<bool> is_whole_;
  std::future<std::vector<std::string>> damaged_spares_;
  // A round reads the latest snapshot's header and blocks, the segments, and the spares' headers.
  std::uint64_t snapshot_reads_ = 0;             // In this round.
  SegmentNumber segment_;                        // The last that was read in this round.
  std::shared_ptr<nopaxos::Snapshot> snapshot_;  // Keeps its file from reuse during a read.
};

}  // namespace tidelock::storage
