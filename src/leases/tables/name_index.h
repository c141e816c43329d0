#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "base/bytes.h"
#include "leases/containers/chunked_array.h"
#include "leases/containers/hash_index.h"
#include "leases/tables/name.h"
#include "leases/tables/name_order.h"

namespace tidelock::leases {

// Owns the names, and finds them by their text or in order.
class NameIndex {
 public:
  explicit NameIndex(std::size_t shared_among = 1) : by_text_(shared_among) {}  // See HashIndex.

  Name& find_or_add(ByteView text);
  Name& add(ByteView text, ShortHash hash);  // It must not be here yet.
  void erase(Name& name);

  [[nodiscard]] Name* find(ByteView text) const { return by_text_.find(text); }
  [[nodiscard]] std::size_t size() const { return end_ - free_.size(); }
  // See NameOrder::scan(), which changes only where names are filed.
  void scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) const {
    order_.scan(first, visit);
  }
  [[nodiscard]] const auto& by_text() const { return by_text_; }  // For prefetching.
  void prefetch_to_add(std::size_t count, PrefetchBurst& burst) const;
  void prefetch_to_erase(const Name& name, PrefetchBurst& burst) const {
    by_text_.prefetch_by_hash(name.hash, burst);
    burst.add_line(name.bucket);
    name.text.prefetch(burst);
  }

  // Restoring an empty index goes in three stages. In the first, the names below `end` get a text
  // and a holder, or are discarded. Many may get one text. See ChunkedArray::share_below().
  void share_below(std::size_t end) { names_.share_below(end_ = end); }
  [[nodiscard]] Name& numbered(std::size_t number) { return names_[number]; }
  // The second lets find() give one of each, and returns the others, which must be discarded.
  [[nodiscard]] std::vector<Name*> index_all();
  void discard(Name& name);
  void order_all();  // Every name must have a holder by now.

  bool dismantle() { return by_text_.dismantle() && order_.dismantle() && names_.dismantle(); }

 private:
  using ByText = HashIndex<ByteView, Name, &Name::text>;

  Name& add_unindexed(ByteView text);
  [[nodiscard]] Name* held_at(std::size_t number) const;  // Null if it has no holder.

  ChunkedArray<Name> names_;
  std::size_t end_ = 0;
  std::deque<Name*> free_;
  ByText by_text_;
  mutable NameOrder order_;
};

}  // namespace tidelock::leases
