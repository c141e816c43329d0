#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <utility>

#include "leases/records/anchor_index.h"
#include "leases/records/record_key.h"

namespace tidelock::leases {

// Finds the versions of one space. It depends only on which rows it has, and not on their order of
// arrival, so a snapshot does not save it.
class SpaceIndex {
 public:
  using Live = KeySet;
  using History = absl::btree_map<std::pair<RecordRevision, std::uint32_t>, const Version*>;

  [[nodiscard]] const RecordKey* find(ByteView key) const;
  [[nodiscard]] RecordKey& enter(ByteView key);  // A version of it must be added next.
  // False if another row has its place in the history. Then only dismantle() may follow.
  [[nodiscard]] bool add(const Version& row);
  // After rows have come in any order. False if two have the same key and revision.
  [[nodiscard]] bool sort_versions();
  [[nodiscard]] bool finish_restore() { return sort_versions() && anchors_.finish_restore(); }
  // Takes the oldest change out of the history, and gives `free` the versions that it has replaced,
  // and itself if it is a deletion. Otherwise it stays a version, and is returned.
  const Version* forget_oldest_change(absl::FunctionRef<void(const Version&)> free);

  [[nodiscard]] const Live& live() const { return live_; }
  [[nodiscard]] const History& history() const { return history_; }
  [[nodiscard]] History::const_iterator history_after(RecordRevision revision) const {
    return history_.upper_bound({revision, UINT32_MAX});
  }
  // Visits, in order, at least each key from `from` on that had a record at that revision, until
  // `visit` returns false.
  void scan(ByteView from, RecordRevision revision,
            absl::FunctionRef<bool(const RecordKey&)> visit) const;

  [[nodiscard]] const AnchorIndex& anchors() const { return anchors_; }
  [[nodiscard]] AnchorIndex& anchors() { return anchors_; }

  [[nodiscard]] bool empty() const { return keys_.empty() && anchors_.size() == 0; }
  [[nodiscard]] std::uint64_t live_bytes() const { return live_bytes_ + anchors_bytes(); }
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_ + anchors_bytes(); }
  [[nodiscard]] RecordRevision highest_added() const { return highest_added_; }

  bool dismantle();  // See dismantle.h.

 private:
  [[nodiscard]] std::uint64_t anchors_bytes() const { return kBytesPerAnchor * anchors_.size(); }

  absl::btree_set<std::unique_ptr<RecordKey>, ByKeyText, PoolAllocator<std::unique_ptr<RecordKey>>>
      keys_;
  Live live_;
  History history_;
  AnchorIndex anchors_;
  absl::btree_set<RecordKey*> unsorted_;  // Until sort_versions(). Its order means nothing.
  std::uint64_t live_bytes_ = 0;
  std::uint64_t kept_bytes_ = 0;
  RecordRevision highest_added_;
};

[[nodiscard]] inline AnchorId anchor_of(const Version* row) {
  return row != nullptr ? row->anchor : AnchorId{};
}

[[nodiscard]] inline std::uint64_t bytes_of(const Version* row) {
  return row != nullptr ? bytes_of_version(row->key->text(), row->value) : 0;
}

}  // namespace tidelock::leases
