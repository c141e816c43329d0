#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/check.h"
#include "base/prefetch.h"
#include "leases/containers/pool.h"

namespace tidelock::leases {

using ShortHash = std::uint32_t;

// One hash table of a HashIndex. It maps the low bits of a hash to the numbers of cache lines.
//
// The hash picks a bucket, which is one cache line and is searched with no branch. About one entry
// in thirty finds its bucket full, and lies in a later one. No entry moves until the table grows.
// See journal/fewer-cache-lines.md.
class IndexShard {
 public:
  using Line = std::uint64_t;  // Zero stands for none.
  static constexpr int kHashBits = 22;

  // A line above those bits of its hash. With them, neither growing nor searching reads a row.
  using Entry = std::uint64_t;
  static Entry entry_of(Line line, ShortHash hash) { return line << kHashBits | tag_of(hash); }
  static Line line_in(Entry entry) { return entry >> kHashBits; }

  IndexShard() = default;
  IndexShard(const IndexShard&) = delete;
  IndexShard& operator=(const IndexShard&) = delete;
  ~IndexShard() { release(); }

  // It grows beyond so many entries in sixteen buckets.
  void insert(Entry entry, std::size_t load_limit) {
    reserve(++size_, load_limit);
    place(entry);
  }
  void reserve(std::size_t entries, std::size_t load_limit) {
    if (16 * entries > (mask_ + std::size_t{1}) * load_limit || (mask_ == 0 && entries > 0))
      grow(std::bit_ceil(std::max<std::size_t>(2, (16 * entries - 1) / load_limit + 1)));
  }

  void erase(Entry entry) {  // It must be here.
    --size_;
    for (std::size_t at = entry & mask_;; at = (at + 1) & mask_) {
      Bucket& bucket = buckets_[at];
      for (unsigned found = bucket.matches(entry); found != 0; found &= found - 1) {
        const unsigned slot = std::countr_zero(found);
        if (bucket.entry(slot) == entry) return bucket.set(slot, 0);
      }
      if (--bucket.passed == 0) bucket.passed_tags = 0;
    }
  }

  // The first line with that hash that `accepts` accepts.
  [[nodiscard, gnu::always_inline]] Line search(ShortHash hash, const auto& accepts) const {
    const ShortHash tag = tag_of(hash);
    const Bucket& home = buckets_[tag & mask_];
    const unsigned found = home.matches(tag);
    if (found == 0) {
      if ((home.passed_tags & Bucket::bit_of(tag)) == 0) [[likely]]
        return 0;
    } else if (const Line line = line_in(home.entry(std::countr_zero(found))); accepts(line)) {
      return line;
    }
    return search_all(tag, accepts);
  }
  // For prefetching.
  [[nodiscard]] const void* home_of(ShortHash hash) const { return &buckets_[hash & mask_]; }

  void release() {
    if (mask_ != 0) PoolAllocator<Bucket>().deallocate(buckets_, mask_ + 1);
    buckets_ = &no_bucket;
    mask_ = size_ = 0;
  }

 private:
  static constexpr ShortHash kTagMask = (ShortHash{1} << kHashBits) - 1;
  static ShortHash tag_of(ShortHash hash) { return std::max<ShortHash>(hash & kTagMask, 1); }

  struct alignas(kCacheLine) Bucket {
    static constexpr unsigned kSlots = 7;
    static std::uint32_t bit_of(Entry entry) { return 1U << (entry >> (kHashBits - 5) & 31); }

    // A bit for each slot that has the tag of `entry`. That of a free slot is zero.
    [[nodiscard]] unsigned matches(Entry entry) const {
#ifdef __SSE2__
      const __m128i wanted = _mm_set1_epi32(static_cast<int>(entry << (32 - kHashBits)));
      const auto four = [&](std::size_t half) {
        const __m128i tags = _mm_load_si128(reinterpret_cast<const __m128i*>(this) + half);
        const __m128i equal = _mm_cmpeq_epi32(_mm_slli_epi32(tags, 32 - kHashBits), wanted);
        return static_cast<unsigned>(_mm_movemask_ps(_mm_castsi128_ps(equal)));
      };
      return (four(0) | four(1) << 4) & ((1U << kSlots) - 1);
#else
      unsigned found = 0;
      for (unsigned slot = 0; slot < kSlots; ++slot)
        found |= unsigned{((low[slot] ^ entry) & kTagMask) == 0} << slot;
      return found;
#endif
    }
    [[nodiscard]] Entry entry(unsigned slot) const { return Entry{high[slot]} << 32 | low[slot]; }
    void set(unsigned slot, Entry entry) {
      low[slot] = static_cast<std::uint32_t>(entry);
      high[slot] = static_cast<std::uint32_t>(entry >> 32);
    }

    std::array<std::uint32_t, kSlots> low;  // These two are the halves of its entries.
    std::uint32_t passed;                   // The entries that found it full, and lie further on.
    std::array<std::uint32_t, kSlots> high;
    std::uint32_t passed_tags;  // It has bit_of() each of those, so most searches end here anyway.
  };

  void place(Entry entry) {
    for (std::size_t at = entry & mask_;; at = (at + 1) & mask_) {
      Bucket& bucket = buckets_[at];
      if (const unsigned free = bucket.matches(0); free != 0) [[likely]]
        return bucket.set(std::countr_zero(free), entry);
      ++bucket.passed;
      bucket.passed_tags |= Bucket::bit_of(entry);
    }
  }

  [[nodiscard, gnu::noinline]] Line search_all(ShortHash tag, const auto& accepts) const {
    for (std::size_t step = 0; step <= mask_; ++step) {
      const Bucket& bucket = buckets_[(tag + step) & mask_];
      for (unsigned found = bucket.matches(tag); found != 0; found &= found - 1) {
        const Line line = line_in(bucket.entry(std::countr_zero(found)));
        if (accepts(line)) return line;
      }
      if ((bucket.passed_tags & Bucket::bit_of(tag)) == 0) break;
    }
    return 0;
  }

  [[gnu::noinline]] void grow(std::size_t buckets) {
    const std::span<Bucket> old(buckets_, mask_ + 1);
    check(buckets <= kTagMask + 1, "an index has enough bits of each hash");
    buckets_ = PoolAllocator<Bucket>().allocate(buckets);
    std::fill_n(buckets_, buckets, Bucket{});
    mask_ = static_cast<std::uint32_t>(buckets - 1);
    for (const Bucket& bucket : old) {
      const unsigned all = (1U << Bucket::kSlots) - 1;
      for (unsigned used = all & ~bucket.matches(0); used != 0; used &= used - 1)
        place(bucket.entry(std::countr_zero(used)));
    }
    if (old.size() > 1) PoolAllocator<Bucket>().deallocate(old.data(), old.size());
  }

  static inline Bucket no_bucket{};  // Never written. It spares each search a test.
  Bucket* buckets_ = &no_bucket;
  std::uint32_t mask_ = 0;  // One less than the number of buckets, which is a power of two.
  std::uint32_t size_ = 0;
};

}  // namespace tidelock::leases
