#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "nopaxos/log_archive.h"
#include "nopaxos/snapshot_store.h"
#include "storage/disk.h"
#include "storage/frame.h"
#include "storage/read_cache.h"

namespace tidelock::storage {

// Remembers where each entry lies, and reads entries back in the background.
class WalIndex final : public nopaxos::LogArchive {
 public:
  // Consecutive frames of one segment, in which no slot is written twice.
  struct Extent {
    nopaxos::Slot after;  // It holds the log's entries after this slot,
    nopaxos::Slot last;   // up to this one.
    std::string file;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    Salt salt;
    Link previous;
  };

  WalIndex(Disk& disk, const Layout& layout);

  void note_synced(Extent frame);  // For each frame, in order.
  // Whether a segment whose entries end at `highest` may yet be read.
  [[nodiscard]] bool needs_segment(nopaxos::Slot highest) const {
    return retained_after_ < std::min(retained_last_, highest);
  }

  void set_scale(double scale) { resident_bytes_ = layout_.resident_log(scale); }

  [[nodiscard]] std::uint64_t resident_bytes() const override { return resident_bytes_; }
  void retain(nopaxos::Slot after, nopaxos::Slot last) override;
  [[nodiscard]] Lookup find(nopaxos::Slot slot) override;

 private:
  using Entries = std::vector<nopaxos::LoggedEntry>;  // Up to the first damaged frame.
  struct Indexed {
    Extent extent;
    std::uint64_t key = 0;
    bool closed = false;  // It has been read, or cut short, so no frame may be added.
  };

  const Entries* fetch(Indexed& indexed);

  Disk& disk_;
  Layout layout_;
  std::uint64_t resident_bytes_;
  std::uint64_t extent_bytes_;
  std::deque<Indexed> extents_;
  std::uint64_t last_key_ = 0;
  nopaxos::Slot retained_after_;
  nopaxos::Slot retained_last_;
  ReadCache<Entries> cache_;
};

}  // namespace tidelock::storage
