#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "leases/containers/hash.h"
#include "leases/containers/parallel.h"
#include "leases/containers/pool.h"
#include "leases/containers/prefetch_burst.h"

namespace tidelock::leases {

using ShortHash = std::uint32_t;

// Finds rows by the key that `kKeyOf` gives. It is 1024 hash tables that each grow on their
// own, because rehashing one table of a million keys would stop the machine for many milliseconds.
// They probe linearly, so where a key will be found is known, and can be prefetched, from its hash.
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
    return search(hash, [&](const Row& row) { return key_of(row) == key; });
  }

  // Adds what guess() will read, and returns the hash of the key.
  ShortHash prefetch(const Key& key, PrefetchBurst& burst) const {
    const ShortHash hashed = hash(key);
    prefetch_by_hash(hashed, burst);
    return hashed;
  }
  void prefetch_by_hash(ShortHash hash, PrefetchBurst& burst) const {
    each_line_of(hash, [&](const void* line) { burst.add_line(line); });
  }
  void prefetch_by_hash(ShortHash hash) const {
    each_line_of(hash, [](const void* line) { prefetch_line(line); });
  }
  // Almost surely what find() would give, but without waiting for the row.
  [[nodiscard]] Row* guess(const Key& key) const { return guess_by_hash(hash(key)); }
  [[nodiscard]] Row* guess_by_hash(ShortHash hash) const {
    return search(hash, [](const Row&) { return true; });
  }
  // The same for a key that is probably here. No branch depends on how far it lies from its home.
  [[nodiscard]] Row* guess_present(ShortHash hash) const {
#ifdef __SSE2__
    const Shard& shard = shard_of(hash);
    if (shard.wrap(hash) + kUsualRun <= shard.mask) [[likely]] {
      const Entry* run = &shard.slots[shard.wrap(hash)];
      const unsigned matches = matches_among_four(run, hash) | matches_among_four(run + 4, hash)
                                                                   << 4;
      const Entry found = matches != 0 ? run[std::countr_zero(matches)] : 0;
      if (found != 0) [[likely]] {
        return row_in(found);
      }
    }
#endif
    return guess_by_hash(hash);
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
  static constexpr ShortHash kUsualRun = 7;  // How far beyond its home most probes end.

  // Shards fill at the same rate. With one limit, a large index would double within a second.
  static constexpr std::size_t kFullLoad = 128;
  static std::size_t load_limit(std::size_t shard) { return 86 + shard % 16; }

  // The number of the row's cache line, above the bits of the hash that do not choose the shard.
  // With those, neither growing nor probing reads another row. It is zero in a free slot.
  using Entry = std::uint64_t;
  static constexpr int kHashBits = 22;
  static constexpr Entry kHashMask = (Entry{1} << kHashBits) - 1;

  // No free slot lies between an entry and its home, which is where the hash points.
  struct Shard {
    Shard() = default;
    Shard(const Shard&) = delete;
    Shard& operator=(const Shard&) = delete;
    ~Shard() { release(); }

    [[nodiscard]] std::size_t wrap(std::uint64_t at) const { return at & mask; }

    void insert(Entry entry, std::size_t load_limit) {
      reserve(++size, load_limit);
      place(entry);
    }
    void reserve(std::size_t entries, std::size_t load_limit) {
      if (entries * kFullLoad <= mask * load_limit) return;
      grow(std::bit_ceil(entries * kFullLoad / load_limit + 2));
    }

    void erase(Entry entry) {
      std::size_t gap = wrap(entry);
      while (slots[gap] != entry) gap = wrap(gap + 1);
      for (std::size_t at = wrap(gap + 1); slots[at] != 0; at = wrap(at + 1)) {
        const bool passed_the_gap = wrap(at - slots[at]) >= wrap(at - gap);
        if (passed_the_gap) slots[std::exchange(gap, at)] = slots[at];
      }
      slots[gap] = 0;
      --size;
    }

    void place(Entry entry) {
      std::size_t at = wrap(entry);
      while (slots[at] != 0) at = wrap(at + 1);
      slots[at] = entry;
    }

    [[gnu::noinline]] void grow(std::size_t capacity) {
      const std::span<Entry> old(slots, mask + 1);
      check(capacity <= kHashMask + 1, "an index has enough bits of each hash");
      slots = PoolAllocator<Entry>().allocate(capacity);
      std::fill_n(slots, capacity, 0);
      mask = static_cast<std::uint32_t>(capacity - 1);
      for (const Entry entry : old) {
        if (entry != 0) place(entry);
      }
      if (old.size() > 1) PoolAllocator<Entry>().deallocate(old.data(), old.size());
    }

    void release() {
      if (mask != 0) PoolAllocator<Entry>().deallocate(slots, mask + 1);
      slots = &no_slots;
      mask = size = 0;
    }

    static inline Entry no_slots = 0;  // Never written. It spares each lookup a test.
    Entry* slots = &no_slots;
    std::uint32_t mask = 0;  // One less than the number of slots, which is a power of two.
    std::uint32_t size = 0;
  };

  static Key key_of(const Row& row) { return std::invoke(kKeyOf, row); }
  static Entry entry_of(Row& row, ShortHash hash) {
    return reinterpret_cast<std::uintptr_t>(&row) / kCacheLine << kHashBits | (hash & kHashMask);
  }
  [[nodiscard]] Entry checked_entry_of(Row& row, ShortHash hash) const {
    check(row_in(entry_of(row, hash)) == &row, "a row's address fits an index");
    return entry_of(row, hash);
  }
  static std::size_t offset_of(const Row& row) {
    return reinterpret_cast<std::uintptr_t>(&row) % kCacheLine;
  }
  [[nodiscard]] Row* row_in(Entry entry) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<Row*>((entry >> kHashBits) * kCacheLine + offset_);
  }
  [[nodiscard]] std::size_t shard_number(ShortHash hash) const {
    return hash >> kHashBits & shard_mask_;
  }
  Shard& shard_of(ShortHash hash) { return shards_[shard_number(hash)]; }
  [[nodiscard]] const Shard& shard_of(ShortHash hash) const { return shards_[shard_number(hash)]; }

  void each_line_of(ShortHash hash, const auto& use) const {
    const Shard& shard = shard_of(hash);
    use(&shard.slots[shard.wrap(hash)]);
    use(&shard.slots[shard.wrap(hash + kUsualRun)]);
  }

#ifdef __SSE2__
  static unsigned matches_among_four(const Entry* entries, ShortHash hash) {
    const auto two = [&](std::size_t at) {
      return _mm_castsi128_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(entries + at)));
    };
    const __m128i low_halves = _mm_castps_si128(_mm_shuffle_ps(two(0), two(2), 0b10'00'10'00));
    const __m128i wanted = _mm_set1_epi32(static_cast<int>(hash << (32 - kHashBits)));
    const __m128i equal = _mm_cmpeq_epi32(_mm_slli_epi32(low_halves, 32 - kHashBits), wanted);
    return _mm_movemask_ps(_mm_castsi128_ps(equal));
  }
#endif

  [[nodiscard]] Row* search(ShortHash hash, auto matches) const {
    const Shard& shard = shard_of(hash);
    for (std::size_t at = shard.wrap(hash);; at = shard.wrap(at + 1)) {
      const Entry entry = shard.slots[at];
      if (entry == 0) return nullptr;
      if (((entry ^ hash) & kHashMask) == 0 && matches(*row_in(entry))) return row_in(entry);
    }
  }

  std::vector<Row*> fill_shard(std::size_t shard, const std::vector<Entry>& entries) {
    std::vector<Row*> left_out;
    shards_[shard].reserve(entries.size(), load_limit(shard));
    for (const Entry entry : entries) {
      Row* const row = row_in(entry);
      const auto hashed = static_cast<ShortHash>(shard << kHashBits | (entry & kHashMask));
      if (search(hashed, [&](const Row& other) { return key_of(other) == key_of(*row); })) {
        left_out.push_back(row);
      } else {
        shards_[shard].insert(entry, load_limit(shard));
      }
    }
    return left_out;
  }

  std::array<Shard, std::size_t{1} << (32 - kHashBits)> shards_;
  std::size_t offset_ = kCacheLine;  // Of every row in its line. This means that none has come yet.
  ShortHash shard_mask_;
  std::size_t dismantled_ = 0;
};

}  // namespace tidelock::leases
