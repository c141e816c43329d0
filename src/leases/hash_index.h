#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <array>
#include <cstddef>
#include <limits>

namespace tidelock::leases {

// Finds rows by key. It is a thousand hash tables that each grow on their own, because rehashing
// one table of a million keys would stop the machine for many milliseconds.
template <class Key, class Row>
class HashIndex {
 public:
  void insert(const Key& key, const Row& row) { shards_[shard_of(key)].emplace(key, &row); }
  void erase(const Key& key) { shards_[shard_of(key)].erase(key); }

  [[nodiscard]] const Row* find(const Key& key) const {
    const auto& shard = shards_[shard_of(key)];
    const auto found = shard.find(key);
    return found == shard.end() ? nullptr : found->second;
  }

  // Starts to load the row into the cache.
  void prefetch(const Key& key) const {
    const auto* row = reinterpret_cast<const char*>(find(key));
    if (row == nullptr) return;
    for (std::size_t at = 0; at <= sizeof(Row); at += kCacheLine) __builtin_prefetch(row + at);
    __builtin_prefetch(row + sizeof(Row));
  }

 private:
  static constexpr std::size_t kCacheLine = 64;
  static constexpr int kShardBits = 10;

  // By the top bits, since the tables themselves use the bottom ones.
  static std::size_t shard_of(const Key& key) {
    return absl::Hash<Key>{}(key) >> (std::numeric_limits<std::size_t>::digits - kShardBits);
  }

  std::array<absl::flat_hash_map<Key, const Row*>, 1 << kShardBits> shards_;
};

}  // namespace tidelock::leases
