#pragma once

#include "protocol/entry.h"

namespace tidelock::nopaxos {

// The newest slots that a damaged disk needs from a peer, as entries or within a snapshot.
struct Lack {
  Slot first;
  Slot last;

  friend bool operator==(Lack, Lack) = default;
};

}  // namespace tidelock::nopaxos
