#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "leases/containers/hash.h"
#include "leases/containers/index_shard.h"
#include "leases/containers/parallel.h"
#include "leases/containers/prefetch_burst.h"

namespace tidelock::leases {

// Finds rows by the key that `kKeyOf` gives. It is 512 hash tables that each grow on their
// own, because rehashing one table of a million keys would stop the machine for many milliseconds.
// The cache line in which a key will be found is known, and can be prefetched, from its hash.
//
// All the rows must lie at the same offset within a cache line, as those of one Table do.
template <class Key, class Row, auto kKeyOf>
class HashIndex {
 public:
  // One that has a share of the keys uses that share of the tables, so it takes less of the cache.
  explicit HashIndex(std::size_t shared_among = 1)
      : shard_mask_(static_cast<ShortHash>(shards_.size() / shared_among - 1)) {}

  static ShortHash hash(const Key& key) { return static_cast<ShortHash>(hash_of(key)); }

  // Its key must not be here yet. A caller that has the hash of the key already can pass it.
  void insert(Row& row) { insert(row, hash(key_of(row))); }
  void insert(Row& row, ShortHash hash) {
    if (offset_ == kCacheLine) offset_ = offset_of(row);
    shard_of(hash).insert(checked_entry_of(row, hash), load_limit(shard_number(hash)));
  }

  // Fills an empty index on all cores, with the rows that `row_at` gives for numbers below `end`.
  // It may give null. Of the rows with one key, all but one are left out, and returned.
  [[nodiscard]] std::vector<Row*> insert_all(std::size_t end, const auto& row_at) {
    return insert_all(end, row_at, [](const Row& row) { return hash(key_of(row)); });
  }
  [[nodiscard]] std::vector<Row*> insert_all(std::size_t end, const auto& row_at,
                                             const auto& hash_of_row) {
    for (std::size_t i = 0; i < end && offset_ == kCacheLine; ++i) {
      if (const Row* row = row_at(i)) offset_ = offset_of(*row);
    }
    const Grouped<Entry> by_shard(end, shards_.size(), [&](std::size_t i, const auto& add) {
      if (Row* row = row_at(i)) {
        const ShortHash hashed = hash_of_row(*row);
        add(shard_number(hashed), checked_entry_of(*row, hashed));
      }
    });
    std::vector<std::vector<Row*>> left_out(shards_.size());
    run_in_parallel(shards_.size(), end, [&](std::size_t shard) {
      left_out[shard] = fill_shard(shard, by_shard.group(shard));
    });
    std::vector<Row*> all;
    for (const std::vector<Row*>& some : left_out) all.insert(all.end(), some.begin(), some.end());
    return all;
  }

  void erase(Row& row) { erase(row, hash(key_of(row))); }
  void erase(Row& row, ShortHash hash) { shard_of(hash).erase(entry_of(row, hash)); }

  [[nodiscard]] Row* find(const Key& key) const { return find(key, hash(key)); }
  [[nodiscard]] Row* find(const Key& key, ShortHash hash) const {
    return search(hash, [&](const Row& row) { return are_same(key_of(row), key); });
  }

  // Adds what guess() will read, and returns the hash of the key.
  ShortHash prefetch(const Key& key, PrefetchBurst& burst) const {
    const ShortHash hashed = hash(key);
    prefetch_by_hash(hashed, burst);
    return hashed;
  }
  void prefetch_by_hash(ShortHash hash, PrefetchBurst& burst) const {
    burst.add_known_line(shard_of(hash).home_of(hash));
  }
  void prefetch_by_hash(ShortHash hash) const { prefetch_line(shard_of(hash).home_of(hash)); }
  // Almost surely what find() would give, but without waiting for the row.
  [[nodiscard]] Row* guess(const Key& key) const { return guess_by_hash(hash(key)); }
  [[nodiscard]] Row* guess_by_hash(ShortHash hash) const {
    return search(hash, [](const Row&) { return true; });
  }
  // The same as find(). `guess` is null, or a row that may have been removed, and so emptied,
  // since.
  [[nodiscard]] Row* find_by_guess(const Key& key, Row* guess) const {
    return guess != nullptr && key_of(*guess) == key && key != Key{} ? guess : find(key);
  }

  // Frees a few tables. Returns true once none is left.
  bool dismantle() {
    for (std::size_t freed = 0; dismantled_ < shards_.size() && freed < kShardsPerStep; ++freed) {
      shards_[dismantled_++].release();
    }
    return dismantled_ == shards_.size();
  }

 private:
  static constexpr std::size_t kShardsPerStep = 64;
  static constexpr int kHashBits = IndexShard::kHashBits;  // The others choose the shard.
  using Entry = IndexShard::Entry;

  // Shards fill at the same rate. With one limit, a large index would double within a second.
  static std::size_t load_limit(std::size_t shard) { return 72 + shard % 16; }

  static Key key_of(const Row& row) { return std::invoke(kKeyOf, row); }
  static Entry entry_of(Row& row, ShortHash hash) {
    return IndexShard::entry_of(reinterpret_cast<std::uintptr_t>(&row) / kCacheLine, hash);
  }
  [[nodiscard]] Entry checked_entry_of(Row& row, ShortHash hash) const {
    check(row_in(IndexShard::line_in(entry_of(row, hash))) == &row,
          "a row's address fits an index");
    return entry_of(row, hash);
  }
  static std::size_t offset_of(const Row& row) {
    return reinterpret_cast<std::uintptr_t>(&row) % kCacheLine;
  }
  [[nodiscard]] Row* row_in(IndexShard::Line line) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<Row*>(line * kCacheLine + offset_);
  }
  [[nodiscard]] std::size_t shard_number(ShortHash hash) const {
    return hash >> kHashBits & shard_mask_;
  }
  IndexShard& shard_of(ShortHash hash) { return shards_[shard_number(hash)]; }
  [[nodiscard]] const IndexShard& shard_of(ShortHash hash) const {
    return shards_[shard_number(hash)];
  }

  [[nodiscard]] Row* search(ShortHash hash, auto matches) const {
    const IndexShard::Line found =
        shard_of(hash).search(hash, [&](IndexShard::Line line) { return matches(*row_in(line)); });
    return found != 0 ? row_in(found) : nullptr;
  }

  std::vector<Row*> fill_shard(std::size_t shard, const std::vector<Entry>& entries) {
    std::vector<Row*> left_out;
    shards_[shard].reserve(entries.size(), load_limit(shard));
    for (const Entry entry : entries) {
      Row* const row = row_in(IndexShard::line_in(entry));
      const auto has_its_key = [&](auto line) { return key_of(*row_in(line)) == key_of(*row); };
      if (shards_[shard].search(static_cast<ShortHash>(entry), has_its_key) != 0) {
        left_out.push_back(row);
      } else {
        shards_[shard].insert(entry, load_limit(shard));
      }
    }
    return left_out;
  }

  std::array<IndexShard, 512> shards_;
  std::size_t offset_ = kCacheLine;  // Of every row in its line. This means that none has come yet.
  ShortHash shard_mask_;
  std::size_t dismantled_ = 0;
};

}  // namespace tidelock::leases
