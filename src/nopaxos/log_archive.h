#pragma once

#include <cstdint>

#include "protocol/wal.h"

namespace tidelock::nopaxos {

// Reads back the entries that are synced to the WAL, so that the older part of the log can leave
// memory. No call waits for the disk.
class LogArchive {
 public:
  struct Lookup {
    const LoggedEntry* logged = nullptr;  // Valid until the next call. It has only the mark.
    bool damaged = false;                 // If neither is set, the entry is being read.
  };

  virtual ~LogArchive() = default;

  // How much of the log's end should stay in memory.
  [[nodiscard]] virtual std::uint64_t resident_bytes() const = 0;
  // The entries after `after`, up to `last`, must stay readable even if the WAL is trimmed.
  virtual void retain(Slot after, Slot last) = 0;
  // Cheap when the slots come roughly in order.
  [[nodiscard]] virtual Lookup find(Slot slot) = 0;
};

}  // namespace tidelock::nopaxos
