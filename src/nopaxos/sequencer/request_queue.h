#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "nopaxos/batch.h"

namespace tidelock::nopaxos {

// Requests that wait for a stamp, first come, first served, and already packed into datagrams.
// The frontends' windows keep it short. Any backlog waits at the frontends.
class RequestQueue {
 public:
  struct Pack {
    Bytes requests;
    std::size_t count = 0;
  };

  // `requests` is a concatenation of Requests. False if it is malformed or the queue is full; then
  // any or all of them may have been dropped.
  [[nodiscard]] bool push(ByteView requests);
  // The oldest pack; an empty one if there is none.
  [[nodiscard]] Pack pop();

  [[nodiscard]] const Pack& next() const { return packs_.front(); }
  [[nodiscard]] bool empty() const { return packs_.empty(); }
  [[nodiscard]] std::size_t packs() const { return packs_.size(); }
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  static constexpr std::size_t kMaxPacks = 1 << 15;  // Far more than all the windows together.

  std::deque<Pack> packs_;
  std::size_t count_ = 0;
};

}  // namespace tidelock::nopaxos
