#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "storage/inventory.h"
#include "storage/wal_end.h"
#include "storage/wal_index.h"

namespace tidelock::storage {

// A WAL as it was after its last whole write, or after the last one before any damage.
struct Replay {
  nopaxos::Recovered state;
  nopaxos::Slot base;      // The entries follow this slot, so a snapshot must reach it.
  nopaxos::Slot snapshot;  // The hard state is true only with a snapshot that reaches this slot.
  WalEnd end;
  bool has_marked_write = false;
  bool has_unmarked_run = false;        // A later run has written without moving the marker.
  std::string damage;                   // Empty if there is none. A torn tail is none.
  std::vector<std::string> abandoned;   // Segments beyond the damage.
  std::deque<WalIndex::Extent> frames;  // Of the whole writes, in order.

  [[nodiscard]] nopaxos::Slot last_archived() const { return base + state.archived.size(); }
  [[nodiscard]] nopaxos::Slot last() const { return last_archived() + state.entries.size(); }
};

// Committed entries are archived, but for the newest `resident_bytes`, if that is given.
[[nodiscard]] Replay replay_wal(Disk& disk, const Shelf<SegmentHeader>& shelf,
                                const std::optional<Marker>& marker,
                                std::optional<std::uint64_t> resident_bytes);

}  // namespace tidelock::storage
