#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <absl/numeric/int128.h>

#include <cstddef>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "leases/containers/dismantle.h"
#include "leases/containers/prefetch.h"
#include "leases/tables/name.h"

namespace tidelock::leases {

// The names from `start` up to the next bucket's start, in no order. A name that leaves is not
// struck out, which would miss the cache: a place counts only while its name points back to it.
struct alignas(kCacheLine) NameBucket {
  Bytes start;
  std::vector<Name*> places;
  std::size_t size = 0;  // The places that count.

  void add(Name& name);
  [[nodiscard]] std::vector<Name*> names() const;
};

// Only List needs the names in order, and it is rare. So they are kept just roughly in order: in
// unsorted buckets that each cover a range. See journal/lease-tables.md.
class NameOrder {
 public:
  NameOrder() { add_bucket(""); }

  void add(Name& name);
  void remove(Name& name);  // Its memory must stay a Name.

  // Calls `visit` with each name from `first` on, in byte order, for as long as it returns true.
  void scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) const;
  [[nodiscard]] NameBucket& bucket_for(ByteView text) const { return *range_of(text)->second; }

  bool dismantle() { return dismantle_tree(buckets_); }

 private:
  // Sorts as its text does, but seldom has to read that.
  struct SortKey {
    explicit SortKey(ByteView text);
    bool operator<(const SortKey& other) const {
      return head != other.head ? head < other.head : text < other.text;
    }

    absl::uint128 head;  // The first sixteen bytes.
    ByteView text;
  };
  using Buckets = absl::btree_map<SortKey, std::unique_ptr<NameBucket>>;  // By their starts.

  [[nodiscard]] Buckets::const_iterator range_of(ByteView text) const;
  NameBucket& add_bucket(ByteView start);
  void split(NameBucket& bucket);

  Buckets buckets_;
};

}  // namespace tidelock::leases
