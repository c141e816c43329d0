#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "frontend/flow.h"
#include "frontend/keyed_hash.h"

namespace tidelock::frontend {

// One connection's calls in a Flow::Queue. It exists only while it has calls.
struct ConnectionQueue {
  Call* first = nullptr;
  Call* last = nullptr;
  ConnectionQueue* next = nullptr;  // Whose turn comes after this one's.
  std::uint32_t cost = 0;
  std::int32_t credit = 0;  // What is left of its turn, in units of cost.
};

// Makes the connections within each Flow::Queue take turns, by deficit round robin. A connection
// that has no calls waiting joins at the back, so new connections cannot starve old ones.
class ConnectionQueues {
 public:
  explicit ConnectionQueues(const Entropy& entropy) : index_(0, Hash{KeyedHash(entropy)}) {}

  [[nodiscard]] const ConnectionQueue* find(const Flow::Queue& host,
                                            nopaxos::ConnectionId connection) const;
  void push(Flow::Queue& host, Call& call);
  [[nodiscard]] Call& pop(Flow::Queue& host);  // For a host that has calls waiting.

 private:
  struct Key {
    const Flow::Queue* host = nullptr;
    nopaxos::ConnectionId connection;

    friend bool operator==(const Key&, const Key&) = default;
  };
  struct Hash : KeyedHash {
    std::size_t operator()(const Key& key) const;
  };

  std::deque<ConnectionQueue> queues_;  // At most one for each call, so the backlog bounds it.
  std::vector<ConnectionQueue*> free_;
  absl::flat_hash_map<Key, ConnectionQueue*, Hash> index_;
};

}  // namespace tidelock::frontend
