#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <utility>

#include "protocol/messages.h"

namespace tidelock::nopaxos {

// A donor answers laggards last in a turn, so that its votes leave first. It bounds those answers,
// since the votes wait for the turn's end, and requests pile up during any pause.
class BulkRequests {
 public:
  static constexpr std::size_t kPerTurn = 4;
  static constexpr std::size_t kMostWaiting = 512;  // Beyond that, the laggard asks again.

  // Whether to handle the message now. If not, it is as if the network had delayed or lost it.
  [[nodiscard]] bool admit(ReplicaIndex from, const Message& message);
  // Handles a few of the waiting requests. Returns whether some are left.
  [[nodiscard]] bool end_turn(absl::FunctionRef<void(ReplicaIndex, const Message&)> handle);

 private:
  std::deque<std::pair<ReplicaIndex, Message>> waiting_;
};

}  // namespace tidelock::nopaxos
