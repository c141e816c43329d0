#pragma once

#include <array>

#include "protocol/group.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// An unproven disk of which an operator has said, with `tidelock trust-disks`, that it is not an
// old copy. The statement cannot act twice: a restart changes the incarnation, and the view that
// verifies the disk changes its generation.
struct TrustedDisk {
  Incarnation incarnation;
  Generation generation;

  friend bool operator==(const TrustedDisk&, const TrustedDisk&) = default;
};

using TrustedDisks = std::array<TrustedDisk, kMaxReplicas>;  // By replica; zero for the others.

}  // namespace tidelock::nopaxos
