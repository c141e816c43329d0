#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "nopaxos/batch.h"

namespace tidelock::nopaxos {

// Requests that wait for a stamp, already packed into datagrams.
class RequestQueue {
 public:
  struct Pack {
    Bytes requests;
    std::size_t count = 0;
  };

  // Behind a backlog, or while stamping is `held_up`, it drops a copy of a request that is
  // still waiting. Otherwise the retries of those who wait would lengthen the wait, and the queue
  // might never drain.
  void push(const Request& request, bool held_up);
  // Each connection has one place beyond a full queue, which is free again when what is queued now
  // has left. Without it, every opening goes to whoever asks most often.
  [[nodiscard]] bool claim_reserved_place(ConnectionId connection);
  // The oldest pack; an empty one if there is none.
  [[nodiscard]] Pack pop();

  [[nodiscard]] bool empty() const { return packs_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  using Key = std::pair<ConnectionId, CallId>;  // The call may be zero.
  struct Waiting {
    Pack pack;
    std::vector<Key> keys;  // To be forgotten when it leaves.
  };

  std::deque<Waiting> packs_;
  absl::flat_hash_set<Key> remembered_;
  std::size_t bytes_ = 0;
  std::size_t count_ = 0;
  Bytes encoded_;
};

}  // namespace tidelock::nopaxos
