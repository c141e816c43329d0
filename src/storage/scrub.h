#pragma once

#include <future>

#include "base/time.h"
#include "storage/journal_writer.h"
#include "storage/snapshot_files.h"

namespace tidelock::storage {

// Slowly reads back all that a restart would need. The state in memory is sound, so damage stops
// nothing: the journal is told to replace its files.
class Scrub {
 public:
  Scrub(Disk& disk, JournalWriter& journal, SnapshotFiles& snapshots)
      : disk_(disk), journal_(journal), snapshots_(snapshots) {}

  [[nodiscard]] bool advance(Instant now);  // Returns whether it has just found damage.

 private:
  [[nodiscard]] std::uint64_t begin_next_read();  // Returns its size.

  Disk& disk_;
  JournalWriter& journal_;
  SnapshotFiles& snapshots_;
  Instant due_;
  Duration pause_{};  // After the present read.
  std::future<bool> is_whole_;
  std::uint64_t block_ = 0;  // The next of the latest snapshot. The segments follow its last.
  SegmentNumber segment_;    // The last that was read in this round.
  std::shared_ptr<nopaxos::Snapshot> snapshot_;  // Keeps its file from reuse during a read.
};

}  // namespace tidelock::storage
