#pragma once

#include <cstdint>

namespace tidelock::nopaxos {

// How much of its bound a replica's WAL takes, in bytes. Only a snapshot frees any of it.
// docs/internals/storage.md describes the backpressure that follows from it.
struct WalSpace {
  std::uint64_t used = 0;
  std::uint64_t bound = 0;

  // The replica hurries its snapshot, and the sequencer slows down.
  [[nodiscard]] bool over_half() const { return used > bound / 2; }
  // The replica appends no more stamps. It still writes whatever a view change or a no-op needs.
  [[nodiscard]] bool full() const { return used > bound; }
};

}  // namespace tidelock::nopaxos
