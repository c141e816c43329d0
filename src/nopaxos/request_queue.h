#pragma once

#include <cstddef>
#include <deque>

#include "nopaxos/batch.h"

namespace tidelock::nopaxos {

// Requests that wait for a stamp, already packed into datagrams.
class RequestQueue {
 public:
  struct Pack {
    Bytes requests;
    std::size_t count = 0;
  };

  void push(const Request& request);
  // The oldest pack; an empty one if there is none.
  [[nodiscard]] Pack pop();

  [[nodiscard]] bool empty() const { return packs_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  std::deque<Pack> packs_;
  std::size_t bytes_ = 0;
  std::size_t count_ = 0;
  Bytes encoded_;
};

}  // namespace tidelock::nopaxos
