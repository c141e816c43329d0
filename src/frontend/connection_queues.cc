#include "frontend/connection_queues.h"

#include <bit>
#include <cstdint>
#include <utility>

namespace tidelock::frontend {
namespace {

void append(Flow::Queue& host, ConnectionQueue& queue) {
  queue.next = nullptr;
  (host.first == nullptr ? host.first : host.last->next) = &queue;
  host.last = &queue;
}

}  // namespace

std::size_t ConnectionQueues::Hash::operator()(const Key& key) const {
  return mix(key.connection.high, std::bit_cast<std::uintptr_t>(key.host));
}

const ConnectionQueue* ConnectionQueues::find(const Flow::Queue& host,
                                              nopaxos::ConnectionId connection) const {
  if (host.first == nullptr) return nullptr;
  const auto found = index_.find(Key{&host, connection});
  return found == index_.end() ? nullptr : found->second;
}

void ConnectionQueues::push(Flow::Queue& host, Call& call) {
  ConnectionQueue*& queue = index_[Key{&host, call.key.connection}];
  if (queue == nullptr) {
    if (free_.empty()) free_.push_back(&queues_.emplace_back());
    queue = free_.back();
    free_.pop_back();
    queue->credit = FairNode::kQuantum;
    append(host, *queue);
  }
  call.queue = queue;
  call.next = nullptr;
  (queue->first == nullptr ? queue->first : queue->last->next) = &call;
  queue->last = &call;
  queue->cost += call.cost;
  host.cost += call.cost;
}

Call& ConnectionQueues::pop(Flow::Queue& host) {
  while (host.first->credit <= 0) {
    host.first->credit += FairNode::kQuantum;
    append(host, *std::exchange(host.first, host.first->next));
  }
  ConnectionQueue& queue = *host.first;
  Call& call = *queue.first;
  call.queue = nullptr;
  queue.first = call.next;
  queue.credit -= static_cast<std::int32_t>(call.cost);
  queue.cost -= call.cost;
  host.cost -= call.cost;
  if (queue.first == nullptr) {
    host.first = queue.next;
    index_.erase(Key{&host, call.key.connection});
    free_.push_back(&queue);
  }
  return call;
}

}  // namespace tidelock::frontend
