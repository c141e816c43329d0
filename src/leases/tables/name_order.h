#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "leases/containers/pool.h"
#include "leases/containers/separators.h"
#include "leases/tables/name.h"

namespace tidelock::leases {

// The names of one range, in no order. A name that leaves touches only this one cache line.
struct NameBucket : Pooled {
  static constexpr std::size_t kMostNames = 256;

  std::vector<Name*, PoolAllocator<Name*>> places;
  std::array<std::uint64_t, kMostNames / 64> in_use{};  // A bit for each place.
  std::size_t size = 0;                                 // Of those bits.

  [[nodiscard]] std::size_t free_place() const;
  void add(Name& name);
  void remove(const Name& name);
  void refill(std::span<Name* const> names);
  void list(std::vector<Name*>& names) const;  // Replaces them.
};

// Only List needs the names in order, and it is rare. So they are kept just roughly in order: in
// unsorted buckets that each cover a range, on shelves that each cover a larger one. New names wait
// in an inbox, and are filed many at a time, so that their misses of the cache overlap. See
// journal/lease-tables.md and journal/flat-tables.md.
class NameOrder {
 public:
  NameOrder();
  NameOrder(const NameOrder&) = delete;
  NameOrder& operator=(const NameOrder&) = delete;

  void add(Name& name);
  void remove(Name& name);
  // Fills an empty order on all cores, with the names that `name_at` gives for numbers below `end`.
  // It may give null, and is called from several threads.
  void add_all(std::size_t end, absl::FunctionRef<Name*(std::size_t)> name_at);

  // Calls `visit` with each name from `first` on, in byte order, for as long as it returns true.
  void scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit);

  bool dismantle() {
    if (!shelves_.empty()) shelves_.pop_back();
    return shelves_.empty();
  }

 private:
  using BucketPointer = std::unique_ptr<NameBucket>;
  struct Shelf : Pooled {
    Separators separators;
    std::vector<BucketPointer, PoolAllocator<BucketPointer>> buckets;  // Never none.
  };
  struct Filled {
    ByteView lowest;
    BucketPointer bucket;
  };

  static std::vector<Filled> divide(std::span<Name* const> names, std::size_t buckets);
  void file_inbox();
  void split(NameBucket& bucket);
  void add_bucket(Filled filled, std::size_t kept_on_shelf);
  void remove_bucket_of(ByteView text);

  Separators separators_;
  std::vector<std::unique_ptr<Shelf>> shelves_;  // Never none.
  NameBucket inbox_;
  std::vector<Name*> listed_;  // Reused, so that filing allocates nothing.
};

}  // namespace tidelock::leases
