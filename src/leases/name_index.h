#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <absl/numeric/int128.h>

#include <cstddef>
#include <deque>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "leases/chunked_array.h"
#include "leases/claim.h"
#include "leases/dismantle.h"
#include "leases/hash_index.h"

namespace tidelock::leases {

// The names from `start` up to the next bucket's start, in no order.
struct NameBucket {
  Bytes start;
  std::vector<Name*> names;
};

// Owns the names. Only List needs them in order, and it is rare, so they are kept just roughly in
// order: in unsorted buckets that each cover a range. See journal/lease-tables.md.
class NameIndex {
 public:
  NameIndex() { add_bucket(""); }

  Name& find_or_add(ByteView text);
  void erase(Name& name);

  [[nodiscard]] Name* find(ByteView text) const { return by_text_.find(text); }
  [[nodiscard]] std::size_t size() const { return end_ - free_.size(); }

  // Calls `visit` with each name from `first` on, in byte order, for as long as it returns true.
  void scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) const;

  [[nodiscard]] const auto& by_text() const { return by_text_; }  // For prefetching.
  void prefetch_to_erase(const Name& name) const;

  bool dismantle() {
    return by_text_.dismantle() && dismantle_tree(buckets_) && names_.dismantle();
  }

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

  NameBucket& add_bucket(ByteView start);
  void split(NameBucket& bucket);

  ChunkedArray<Name> names_;
  std::size_t end_ = 0;
  std::deque<Name*> free_;
  HashIndex<ByteView, Name, &Name::text> by_text_;
  absl::btree_map<SortKey, std::unique_ptr<NameBucket>> buckets_;  // By their starts.
};

}  // namespace tidelock::leases
