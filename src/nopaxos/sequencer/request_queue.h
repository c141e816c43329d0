#pragma once

#include <cstddef>
#include <deque>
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

  explicit RequestQueue(std::size_t usual_bound);  // In bytes. It only sizes the cache of copies.

  // Behind a backlog, or while stamping is `held_up`, it usually drops a copy of a request that is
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
  struct Seen {
    ConnectionId connection;
    CallId call;
    std::uint64_t pack = 0;  // Counted from 1.
  };

  [[nodiscard]] Seen& seen(ConnectionId connection, CallId call);

  int seen_bits_;
  std::deque<Pack> packs_;
  std::uint64_t packs_popped_ = 0;
  std::vector<Seen> seen_;  // A cache, in which a request may displace another. Made on first use.
  std::size_t bytes_ = 0;
  std::size_t count_ = 0;
  Bytes encoded_;
};

}  // namespace tidelock::nopaxos
