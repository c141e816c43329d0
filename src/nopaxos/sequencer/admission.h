#pragma once

#include "nopaxos/sequencer/request_queue.h"

namespace tidelock::nopaxos {

// Whether a request with this body goes first under overload.
using UrgencyTest = bool (*)(ByteView body);

// Decides which requests may wait for a stamp, and in what order they get one. Normally that is
// first come, first served. Behind a long backlog, those that are not urgent step aside.
class Admission {
 public:
  explicit Admission(std::size_t max_queued_bytes);

  // False if it is full. See RequestQueue::push() for `held_up`.
  [[nodiscard]] bool admit(const Request& request, UrgencyTest is_urgent, bool held_up);
  [[nodiscard]] RequestQueue::Pack pop();

  [[nodiscard]] bool empty() const { return ahead_.empty() && aside_.empty(); }
  [[nodiscard]] std::size_t count() const { return ahead_.count() + aside_.count(); }

 private:
  std::size_t max_bytes_;
  RequestQueue ahead_;
  RequestQueue aside_;
  unsigned passed_over_ = 0;
};

}  // namespace tidelock::nopaxos
