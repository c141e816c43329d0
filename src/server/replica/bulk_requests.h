#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>

#include "base/overloaded.h"
#include "base/time.h"
#include "nopaxos/asks.h"
#include "protocol/messages.h"

namespace tidelock::server {

// Keeps laggards' requests out of the way of the live stamps. Two laggards can ask for more than a
// donor can send, and its vote is then needed for every call. See journal/backlogs.md.
class BulkRequests {
 public:
  // Further ones are dropped, since their senders would ask again before they were answered.
  static constexpr std::size_t kMostWaiting = 64;
  static constexpr Duration kLeastShare = 250us;

  // False if the message is for the replica at once.
  [[nodiscard]] bool keep(nopaxos::Node from, const nopaxos::Message& message) {
    const Overloaded count{
        [](const nopaxos::GapRequest& request) { return nopaxos::count_items(request.slots); },
        [](const nopaxos::LogRequest& request) { return nopaxos::count_items(request.slots); },
        [](const nopaxos::ChunkRequest& request) { return nopaxos::count_items(request.chunks); },
        [](const auto&) -> std::size_t { return 0; }};
    if (std::visit(count, message) < kLeastBulk) return false;
    if (waiting_.size() < kMostWaiting) waiting_.emplace_back(from, message);
    return true;
  }

  // Goes on for as long as the turn's `other_work` took, so a busy donor still gives half its time.
  void serve(Duration other_work, auto clock, auto answer) {
    Instant now = clock();
    const Instant until = now + std::max(other_work, kLeastShare);
    for (; !waiting_.empty() && now < until; now = clock()) {
      answer(waiting_.front().first, waiting_.front().second, now);
      waiting_.pop_front();
    }
  }

  [[nodiscard]] bool empty() const { return waiting_.empty(); }

 private:
  static constexpr std::size_t kLeastBulk = 8;  // Items.

  std::deque<std::pair<nopaxos::Node, nopaxos::Message>> waiting_;
};

}  // namespace tidelock::server
