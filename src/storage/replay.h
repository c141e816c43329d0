#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/inventory.h"
#include "storage/journal_end.h"

namespace tidelock::storage {

// A journal as it was after its last whole write, or after the last one before any damage.
struct Replay {
  nopaxos::Recovered state;
  nopaxos::Slot base;      // The entries follow this slot, so a snapshot must reach it.
  nopaxos::Slot snapshot;  // The standing is true only with a snapshot that reaches this slot.
  JournalEnd end;
  bool has_marked_write = false;
  bool has_unmarked_run = false;       // A later run has written without moving the marker.
  std::string damage;                  // Empty if there is none. A torn tail is none.
  std::vector<std::string> abandoned;  // Segments beyond the damage.
};

[[nodiscard]] Replay replay_journal(Disk& disk, const Shelf<SegmentHeader>& shelf,
                                    const std::optional<Marker>& marker);

}  // namespace tidelock::storage
