#pragma once

#include "frontend/call.h"
#include "frontend/keyed_hash.h"

namespace tidelock::frontend {

// The open calls. The last one freed is the next to be used, so they stay in the cache.
//
// A Call's address never changes, and stays readable after the Call is freed. So other structures
// keep plain pointers, and check on use that the Call is still the one that they meant.
class CallTable {
 public:
  explicit CallTable(const KeyedHash& hash) : hash_(hash) {}

  [[nodiscard]] Call* find(const CallKey& key);
  [[nodiscard]] Call& add(const CallKey& key);  // For a key that find() does not know.
  void forget(Call& call);

  void prefetch(Prefetch step, const CallKey& key) const { calls_.prefetch(step, hash_of(key)); }

 private:
  [[nodiscard]] std::uint32_t hash_of(const CallKey& key) const {
    return hash_.index(key.connection.high, key.id.value);
  }

  KeyedHash hash_;
  RowTable<Call> calls_;  // The backlog's bound and the windows bound it.
};

}  // namespace tidelock::frontend
