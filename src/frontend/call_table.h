#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "frontend/call.h"
#include "frontend/keyed_hash.h"

namespace tidelock::frontend {

// Every open call, and the latest answered ones, so that a client's copies cost the group nothing.
// The table may forget an answer at any time: the state machine makes a write run at most once.
//
// A Call's address never changes, and stays readable after the Call is freed. So other structures
// keep plain pointers, and check on use that the Call is still the one that they meant.
class CallTable {
 public:
  CallTable(std::size_t max_answered, const Entropy& entropy)
      : max_answered_(max_answered), index_(0, Hash{KeyedHash(entropy)}) {}

  [[nodiscard]] Call* find(const CallKey& key);
  [[nodiscard]] Call& add(const CallKey& key);  // For a key that find() does not know.
  void mark_answered(Call& call);
  void forget(Call& call);  // One that is open.

 private:
  struct Hash : KeyedHash {
    std::size_t operator()(const CallKey& key) const {
      return mix(key.connection.high, key.id.value);
    }
  };

  std::size_t max_answered_;
  std::deque<Call> calls_;  // The backlog's bound, the windows and `max_answered_` bound it.
  std::vector<Call*> free_;
  std::deque<Call*> answered_;  // Oldest first.
  absl::flat_hash_map<CallKey, Call*, Hash> index_;
};

}  // namespace tidelock::frontend
