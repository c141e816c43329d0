#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"
#include "protocol/batch.h"

namespace tidelock::nopaxos {

// How many bytes of requests a batch takes. A link with a wrong MTU loses every full batch, so the
// requests of a lost batch go again in smaller ones, and a large request goes alone.
//
// A size that has passed in this session is never given up. To lose such a batch is congestion,
// which more datagrams would worsen, or a new fault, which a failover may mend.
class BatchRoom {
 public:
  void note_executed(std::size_t bytes) { passed_ = std::max(passed_, requests_in(bytes)); }
  void note_lost(std::size_t bytes, Instant now) {
    if (requests_in(bytes) <= passed_) return;
    room_ = std::min(at(now), std::max(bytes / 2, kLeast));
    until_ = now + kMemory;
  }
  [[nodiscard]] std::size_t at(Instant now) const {
    return now < until_ ? std::min(std::max(room_, passed_), kMaxPackedRequests)
                        : kMaxPackedRequests;
  }

 private:
  static constexpr std::size_t kLeast = 256;  // Its stamp fits the 576 bytes that IPv4 guarantees.
  static constexpr Duration kMemory = 5s;     // Then a full batch tries the link again.

  static std::size_t requests_in(std::size_t batch) {
    return batch - std::min(batch, kMaxBatchHeader + kMaxBatchDate);
  }

  std::size_t passed_ = 0;
  std::size_t room_ = kMaxPackedRequests;
  Instant until_ = Instant::min();
};

}  // namespace tidelock::nopaxos
