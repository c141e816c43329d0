// Reads a damaged WAL past its damage. Every frame has the whole hard state, and every entry has
// the digest of the log up to it, so the last frames alone say what the disk had promised and
// logged. All depends on knowing that they are the last.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "nopaxos/holed_log.h"
#include "storage/incidents.h"

namespace tidelock::storage {

// What a start would have found without the damage.
struct LastWrite {
  nopaxos::HardState hard_state;  // Its trust is the verdict, and is not kLost.
  nopaxos::ReplicaSet vouchers{};
  nopaxos::LogEnding log;
  bool owns_marker = false;  // The machine's marker names a write in this WAL.
  nopaxos::ClusterVersion version = nopaxos::kVersion1;
};

struct Salvage {
  std::map<nopaxos::Slot, nopaxos::LoggedEntry> entries;
  std::optional<LastWrite> last_write;
  std::string obstacle;  // Why there is none.
};

// Leaves out the entries that a whole snapshot has `covered`. Waits for the disk, and changes no
// file.
[[nodiscard]] Salvage salvage(Disk& disk, const EarlierFiles& earlier, nopaxos::Slot covered);

}  // namespace tidelock::storage
