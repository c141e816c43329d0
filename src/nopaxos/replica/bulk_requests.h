#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <utility>

#include "protocol/messages.h"

namespace tidelock::nopaxos {

// Bounds what a donor gives to laggards in one turn, since its own votes wait for the turn's end.
// Requests pile up during any pause, and together they can ask for ten thousand datagrams.
class BulkRequests {
 public:
  static constexpr std::size_t kPerTurn = 4;
  static constexpr std::size_t kMostWaiting = 512;  // Beyond that, the laggard asks again.

  // Whether to handle the message now. If not, it is as if the network had delayed or lost it.
  [[nodiscard]] bool admit(ReplicaIndex from, const Message& message);
  // Handles as many waiting requests as the turn has room for. Returns whether some are left.
  [[nodiscard]] bool end_turn(absl::FunctionRef<void(ReplicaIndex, const Message&)> handle);

 private:
  std::size_t handled_ = 0;  // In this turn.
  std::deque<std::pair<ReplicaIndex, Message>> waiting_;
};

}  // namespace tidelock::nopaxos
