#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/time.h"
#include "nopaxos/entry.h"

namespace tidelock::nopaxos {

// Tells a steady loss of batches from bad luck. A slot that became a no-op has empty results, so it
// looks answered, but its requests come back in a later batch. If those batches are lost too, as on
// a link that drops large datagrams, the replicas must see a stall.
class LostBatches {
 public:
  void note_lost(Slot slot, std::size_t bytes, Instant now) {
    least_bytes_ = first_ ? std::min(least_bytes_, bytes) : bytes;
    first_ = std::min(first_.value_or(slot), slot);
    last_at_ = now;
  }
  // A smaller batch that gets through proves nothing.
  void note_executed(std::size_t bytes) {
    if (bytes >= least_bytes_) first_.reset();
  }
  void forget_if_none_since(Instant time) {
    if (last_at_ < time) first_.reset();
  }

  // Where the present run of losses began.
  [[nodiscard]] std::optional<Slot> first() const { return first_; }

 private:
  std::optional<Slot> first_;
  std::size_t least_bytes_ = 0;
  Instant last_at_;
};

}  // namespace tidelock::nopaxos
