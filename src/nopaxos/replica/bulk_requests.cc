#include "nopaxos/replica/bulk_requests.h"

#include "nopaxos/runs.h"

namespace tidelock::nopaxos {
namespace {

// A voter that has lost a few datagrams asks for less, and never waits behind a laggard.
bool is_bulk(const Message& message) {
  const auto is_long = [](const Runs& runs) { return count_items(runs) > kMostPerRequest / 2; };
  if (const auto* stamps = std::get_if<GapRequest>(&message)) return is_long(stamps->slots);
  if (const auto* entries = std::get_if<LogRequest>(&message)) return is_long(entries->slots);
  const auto* chunks = std::get_if<ChunkRequest>(&message);
  return chunks != nullptr && is_long(chunks->chunks);
}

}  // namespace

bool BulkRequests::admit(ReplicaIndex from, const Message& message) {
  if (!is_bulk(message)) return true;
  if (waiting_.size() < kMostWaiting) waiting_.emplace_back(from, message);
  return false;
}

bool BulkRequests::end_turn(absl::FunctionRef<void(ReplicaIndex, const Message&)> handle) {
  for (std::size_t handled = 0; handled < kPerTurn && !waiting_.empty(); ++handled) {
    handle(waiting_.front().first, waiting_.front().second);
    waiting_.pop_front();
  }
  return !waiting_.empty();
}

}  // namespace tidelock::nopaxos
