#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>

namespace tidelock::leases {

// A lookup misses the cache twice in turn. Prefetching each depth for a whole batch before the next
// lets the misses overlap.
enum class Depth : std::uint8_t { kIndex, kRow };

// Finds rows by the key that `kKeyOf` gives. It is a thousand hash tables that each grow on their
// own, because rehashing one table of a million keys would stop the machine for many milliseconds.
template <class Key, class Row, auto kKeyOf>
class HashIndex {
 public:
  // Its key must not be here yet.
  void insert(Row& row) {
    const Entry entry = entry_for(row);
    shards_[shard_of(entry.hash)].insert(entry);
  }

  void erase(Row& row) {
    const Entry entry = entry_for(row);
    shards_[shard_of(entry.hash)].erase(entry);
  }

  [[nodiscard]] Row* find(const Key& key) const { return find(Probe{hash_of(key), &key}); }

  void prefetch(const Key& key, Depth depth) const {
    const Probe probe{hash_of(key), nullptr};
    if (depth == Depth::kIndex) return shards_[shard_of(probe.hash)].prefetch(probe);
    if (const auto* row = reinterpret_cast<const char*>(find(probe))) {
      for (std::size_t at = 0; at < sizeof(Row); at += kCacheLine) __builtin_prefetch(row + at);
      __builtin_prefetch(row + sizeof(Row));
    }
  }

  // Frees a few tables. Returns true once none is left.
  bool dismantle() {
    for (std::size_t freed = 0; dismantled_ < shards_.size() && freed < kSlotsPerStep;) {
      freed += std::exchange(shards_[dismantled_++], {}).capacity();
    }
    return dismantled_ == shards_.size();
  }

 private:
  static constexpr std::size_t kSlotsPerStep = 4096;
  static constexpr std::size_t kCacheLine = 64;
  static constexpr int kShardBits = 10;

  struct Entry {
    std::uint64_t hash;  // Kept here, so that growing reads no row.
    Row* row;
  };
  struct Probe {
    std::uint64_t hash;
    const Key* key;  // Null to go by the hash alone.
  };
  struct Hash {
    using is_transparent = void;
    std::size_t operator()(const auto& item) const { return item.hash; }
  };
  struct Equal {
    using is_transparent = void;
    bool operator()(Entry a, Entry b) const { return a.row == b.row; }
    bool operator()(Entry a, Probe b) const {
      return a.hash == b.hash && (b.key == nullptr || std::invoke(kKeyOf, *a.row) == *b.key);
    }
  };

  static std::uint64_t hash_of(const Key& key) { return absl::Hash<Key>{}(key); }
  static Entry entry_for(Row& row) { return {hash_of(std::invoke(kKeyOf, row)), &row}; }
  // By the top bits, since the tables themselves use the bottom ones.
  static std::size_t shard_of(std::uint64_t hash) { return hash >> (64 - kShardBits); }

  [[nodiscard]] Row* find(Probe probe) const {
    const auto& shard = shards_[shard_of(probe.hash)];
    const auto entry = shard.find(probe);
    return entry == shard.end() ? nullptr : entry->row;
  }

  std::array<absl::flat_hash_set<Entry, Hash, Equal>, 1 << kShardBits> shards_;
  std::size_t dismantled_ = 0;
};

}  // namespace tidelock::leases
