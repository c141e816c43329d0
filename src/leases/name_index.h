#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <vector>

#include "base/bytes.h"
#include "leases/chunked_array.h"
#include "leases/claim.h"
#include "leases/dismantle.h"
#include "leases/hash_index.h"

namespace tidelock::leases {

// Owns the names. Only List needs them in order, and it is rare, so they are kept just roughly in
// order: in unsorted buckets that each cover a range. See journal/lease-tables.md.
class NameIndex {
 public:
  Name& find_or_add(ByteView text);
  void erase(Name& name);

  [[nodiscard]] Name* find(ByteView text) const { return by_text_.find(text); }
  void prefetch(ByteView text, Depth depth) const { by_text_.prefetch(text, depth); }
  [[nodiscard]] std::size_t size() const { return end_ - free_.size(); }

  // Calls `visit` with each name from `first` on, in byte order, for as long as it returns true.
  void scan(const Bytes& first, absl::FunctionRef<bool(const Name&)> visit) const;

  bool dismantle() {
    return by_text_.dismantle() && dismantle_tree(buckets_) && names_.dismantle();
  }

 private:
  using Bucket = std::vector<const Name*>;

  void split(Bucket& bucket);

  ChunkedArray<Name> names_;
  std::size_t end_ = 0;
  std::deque<Name*> free_;
  HashIndex<ByteView, Name, &Name::text> by_text_;
  absl::btree_map<Bytes, Bucket> buckets_{{"", {}}};  // By the start of their range.
};

}  // namespace tidelock::leases
