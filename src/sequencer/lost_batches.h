#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/time.h"
#include "protocol/batch.h"
#include "protocol/entry.h"

namespace tidelock::nopaxos {

// Tells a steady loss of batches from bad luck. A slot that became a no-op has empty results, so it
// looks answered, but its requests come back in a later batch. If those batches are lost too, as on
// a link that drops large datagrams, the replicas must see a stall.
class LostBatches {
 public:
  void note_lost(Slot slot, std::size_t bytes, Instant now) {
    // Lost requests come back by way of their frontend, which may be far away. If they came back
    // only to be lost again, the new run waits for as long as they took.
    if (!first_) {
      return_time_ = unmended_ && now - last_at_ < kLongestReturn ? now - last_at_ : Duration{};
    }
    unmended_ = true;
    // Full batches differ by a few bytes, and any of them shows that the largest request can pass.
    least_bytes_ = std::min(bytes, first_ ? least_bytes_ : kNearlyFullBatch);
    first_ = std::min(first_.value_or(slot), slot);
    last_ = std::max(last_, slot);
    last_at_ = now;
  }
  // Lost requests come back only once their no-op is committed, however long the disks take. Until
  // then the last loss counts as no older than `time`.
  void postpone_until_committed(Instant time, Slot answered) {
    if (answered < last_) last_at_ = std::max(last_at_, time);
  }
  // A smaller batch that gets through proves nothing.
  void note_executed(std::size_t bytes) {
    if (bytes < least_bytes_) return;
    first_.reset();
    unmended_ = false;
  }
  // The batch is stamped, or is the next to be.
  void note_pending(Slot slot, std::size_t bytes) {
    if (first_ && bytes >= least_bytes_) last_as_large_ = slot;
  }
  // The next batch as large may wait long for its stamp or its no-op. The run lasts meanwhile.
  void forget_if_none_since(Instant time, Slot answered) {
    if (last_at_ + return_time_ < time && last_as_large_ <= answered) first_.reset();
  }

  [[nodiscard]] bool would_lose(std::size_t bytes) const { return first_ && bytes >= least_bytes_; }
  // The requests of a lost batch have not got through yet, and may still come back.
  [[nodiscard]] bool in_doubt(Instant now) const {
    return first_ || (unmended_ && now - last_at_ < kLongestReturn);
  }
  // Where the present run of losses began.
  [[nodiscard]] std::optional<Slot> first() const { return first_; }

 private:
  static constexpr Duration kLongestReturn = 2s;

  std::optional<Slot> first_;
  std::size_t least_bytes_ = 0;
  Slot last_;
  Instant last_at_;
  Slot last_as_large_;
  bool unmended_ = false;  // No batch as large has been executed since the last loss.
  Duration return_time_{};
};

}  // namespace tidelock::nopaxos
