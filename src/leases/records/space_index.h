#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <utility>

#include "leases/records/record_key.h"

namespace tidelock::leases {

// Finds the versions of one space. It depends only on which rows it has, and not on their order of
// arrival, so a snapshot does not save it.
class SpaceIndex {
  struct ByText {
    using is_transparent = void;
    static ByteView text(ByteView key) { return key; }
    static ByteView text(const auto& key) { return key->text(); }
    bool operator()(const auto& one, const auto& other) const { return text(one) < text(other); }
  };

 public:
  using Live = absl::btree_set<const RecordKey*, ByText, PoolAllocator<const RecordKey*>>;
  using History = absl::btree_map<std::pair<RecordRevision, std::uint32_t>, const Version*>;

  [[nodiscard]] const RecordKey* find(ByteView key) const;
  [[nodiscard]] RecordKey& enter(ByteView key);  // A version of it must be added next.
  // False if another row has its place in the history. Then only dismantle() may follow.
  [[nodiscard]] bool add(const Version& row);
  // After rows have come in any order. False if two have the same key and revision.
  [[nodiscard]] bool finish_restore();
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

  [[nodiscard]] bool empty() const { return keys_.empty(); }
  [[nodiscard]] std::uint64_t live_bytes() const { return live_bytes_; }
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }
  [[nodiscard]] RecordRevision highest_added() const { return highest_added_; }

  bool dismantle();  // See dismantle.h.

 private:
  absl::btree_set<std::unique_ptr<RecordKey>, ByText, PoolAllocator<std::unique_ptr<RecordKey>>>
      keys_;
  Live live_;
  History history_;
  absl::btree_set<RecordKey*> unsorted_;  // Only during a restore. Its order means nothing.
  std::uint64_t live_bytes_ = 0;
  std::uint64_t kept_bytes_ = 0;
  RecordRevision highest_added_;
};

[[nodiscard]] inline std::uint64_t bytes_of(const Version* row) {
  return row != nullptr ? bytes_of_version(row->key->text(), row->value) : 0;
}

}  // namespace tidelock::leases
