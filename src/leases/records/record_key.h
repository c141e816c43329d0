#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

#include "leases/containers/inline_bytes.h"
#include "leases/records/rows.h"

namespace tidelock::leases {

// A key and its kept versions. Each version points back here, so freeing one needs no search.
class RecordKey : public Pooled {
 public:
  explicit RecordKey(ByteView text) : text_(text) {}

  [[nodiscard]] ByteView text() const { return text_; }
  [[nodiscard]] std::span<const Version* const> versions() const {  // Oldest first.
    return std::span(versions_.data(), versions_.size()).subspan(forgotten_);
  }
  // Each of these is null if the key has no record then.
  [[nodiscard]] const Version* live() const {
    return versions().empty() || versions_.back()->is_deletion() ? nullptr : versions_.back();
  }
  [[nodiscard]] const Version* at(RecordRevision revision) const;

  // False if `row` is not the newest, as in a snapshot. Then only live() is right until sort().
  [[nodiscard]] bool add(const Version& row);
  [[nodiscard]] bool sort();  // False if two have the same revision.
  void forget_oldest();

 private:
  InlineBytes<96> text_;
  absl::InlinedVector<const Version*, 2, PoolAllocator<const Version*>> versions_;
  std::uint32_t forgotten_ = 0;  // At their front.
};

struct ByKeyText {
  using is_transparent = void;
  static ByteView text(ByteView key) { return key; }
  static ByteView text(const auto& key) { return key->text(); }
  bool operator()(const auto& one, const auto& other) const { return text(one) < text(other); }
};

using KeySet = absl::btree_set<const RecordKey*, ByKeyText, PoolAllocator<const RecordKey*>>;

}  // namespace tidelock::leases
