#pragma once

#include "base/strong.h"
#include "protocol/wal.h"

namespace tidelock::storage {

// The checksum of a WAL frame. Each is seeded with the one before, so it names a whole history.
using Link = Opaque<struct LinkTag>;

// The last write of a verified replica that was reported as synced. It outlives the process but not
// the machine, and is no part of any copy of the disk, so it can tell whether the disk has been
// rolled back. An unverified replica leaves it alone: that replica may have been started on the
// wrong directory, and the marker must still prove the right one current when it returns.
struct Marker {
  nopaxos::WriteNumber write;
  Link link;
  nopaxos::ViewNumber promised{};
  nopaxos::Generation generation{};
  nopaxos::MarkedLog log{};

  // Whether the same disk has gone on elsewhere, so that it may have trimmed the marked write.
  [[nodiscard]] bool is_behind(const nopaxos::HardState& disk) const {
    return disk.generation.value == generation.value && disk.promised.number > promised;
  }
};

}  // namespace tidelock::storage
