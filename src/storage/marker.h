#pragma once

#include "base/strong.h"
#include "nopaxos/journal.h"

namespace tidelock::storage {

// The checksum of a journal frame. Each is seeded with the one before, so it names a whole history.
using Link = Opaque<struct LinkTag>;

// The last write that was reported as synced. It outlives the process but not the machine, and is
// no part of any copy of the disk, so it can tell whether the disk has been rolled back.
struct Marker {
  nopaxos::WriteNumber write;
  Link link;
  nopaxos::Trust trust = nopaxos::Trust::kLost;
};

}  // namespace tidelock::storage
