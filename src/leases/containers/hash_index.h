#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <utility>

#include "leases/containers/hash.h"
#include "leases/containers/prefetch.h"

namespace tidelock::leases {

// Finds rows by the key that `kKeyOf` gives. It is 1024 hash tables that each grow on their
// own, because rehashing one table of a million keys would stop the machine for many milliseconds.
// They probe linearly, so where a key will be found is known, and can be prefetched, from its hash.
template <class Key, class Row, auto kKeyOf>
class HashIndex {
 public:
  // Its key must not be here yet. A caller that has the hash of the key already can pass it.
  void insert(Row& row) { insert(row, hash_of(key_of(row))); }
  void insert(Row& row, std::uint64_t hash) { shards_[shard_of(hash)].insert({hash, &row}); }

  void erase(Row& row) {
    const std::uint64_t hash = hash_of(key_of(row));
    shards_[shard_of(hash)].erase({hash, &row});
  }

  [[nodiscard]] Row* find(const Key& key) const { return find(key, hash_of(key)); }
  [[nodiscard]] Row* find(const Key& key, std::uint64_t hash) const {
    return shards_[shard_of(hash)].search(hash, [&](const Row& row) { return key_of(row) == key; });
  }

  // Starts to load what guess() will read, and returns the hash of the key.
  std::uint64_t prefetch(const Key& key) const {  // NOLINT(modernize-use-nodiscard)
    const std::uint64_t hash = hash_of(key);
    shards_[shard_of(hash)].prefetch(hash);
    return hash;
  }
  // Almost surely what find() would give, but without waiting for the row.
  [[nodiscard]] Row* guess(const Key& key) const { return guess_by_hash(hash_of(key)); }
  [[nodiscard]] Row* guess_by_hash(std::uint64_t hash) const {
    return shards_[shard_of(hash)].search(hash, [](const Row&) { return true; });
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
  static constexpr int kShardBits = 10;

  struct Entry {
    std::uint64_t hash = 0;  // Kept here, so that neither growing nor probing reads another row.
    Row* row = nullptr;      // Null in a free slot.
  };

  // No free slot lies between an entry and its home, which is where the hash points.
  class Shard {
   public:
    void insert(Entry entry) {
      if (std::size_t{++size_} * 4 > capacity() * 3) grow();
      place(entry);
    }

    void erase(Entry entry) {
      std::size_t gap = wrap(entry.hash);
      while (slots_[gap].row != entry.row) gap = wrap(gap + 1);
      for (std::size_t at = wrap(gap + 1); slots_[at].row != nullptr; at = wrap(at + 1)) {
        const bool passed_the_gap = wrap(at - slots_[at].hash) >= wrap(at - gap);
        if (passed_the_gap) slots_[std::exchange(gap, at)] = slots_[at];
      }
      slots_[gap] = {};
      --size_;
    }

    [[nodiscard]] Row* search(std::uint64_t hash, auto matches) const {
      if (size_ == 0) return nullptr;
      for (std::size_t at = wrap(hash); slots_[at].row != nullptr; at = wrap(at + 1)) {
        if (slots_[at].hash == hash && matches(*slots_[at].row)) return slots_[at].row;
      }
      return nullptr;
    }

    void prefetch(std::uint64_t hash) const {
      if (size_ == 0) return;
      prefetch_line(&slots_[wrap(hash)]);
      prefetch_line(&slots_[wrap(hash + kCacheLine / sizeof(Entry))]);
    }

    [[nodiscard]] std::size_t capacity() const { return capacity_; }

   private:
    [[nodiscard]] std::size_t wrap(std::uint64_t at) const { return at & (capacity() - 1); }

    void place(Entry entry) {
      std::size_t at = wrap(entry.hash);
      while (slots_[at].row != nullptr) at = wrap(at + 1);
      slots_[at] = entry;
    }

    void grow() {
      const std::size_t old_capacity = std::exchange(capacity_, std::max(2 * capacity_, 2U));
      const Slots old = std::exchange(slots_, Slots(new Entry[capacity_]));
      for (const Entry& entry : std::span(old.get(), old_capacity)) {
        if (entry.row != nullptr) place(entry);
      }
    }

    // Sixteen bytes in all, half of what a vector needs, since every lookup reads one Shard.
    using Slots = std::unique_ptr<Entry[]>;  // NOLINT(modernize-avoid-c-arrays)
    Slots slots_;
    std::uint32_t capacity_ = 0;  // A power of two.
    std::uint32_t size_ = 0;
  };

  static Key key_of(const Row& row) { return std::invoke(kKeyOf, row); }
  // By the top bits, since the tables themselves use the bottom ones.
  static std::size_t shard_of(std::uint64_t hash) { return hash >> (64 - kShardBits); }

  std::array<Shard, 1 << kShardBits> shards_;
  std::size_t dismantled_ = 0;
};

}  // namespace tidelock::leases
