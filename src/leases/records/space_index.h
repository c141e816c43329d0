#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <utility>

#include "leases/records/rows.h"

namespace tidelock::leases {

// Finds the versions of one space. It depends only on which rows it has, and not on their order of
// arrival, so a snapshot does not save it.
class SpaceIndex {
 public:
  using Live = absl::btree_map<ByteView, const Version*>;
  using History = absl::btree_map<std::pair<RecordRevision, std::uint32_t>, const Version*>;

  // False if another row has its key and revision, or its place. Then only dismantle() may follow.
  [[nodiscard]] bool add(const Version& row);
  void remove(const Version& row);
  void leave_history(const Version& row) { history_.erase({row.record.revision, row.place}); }

  [[nodiscard]] const Live& live() const { return live_; }
  [[nodiscard]] const History& history() const { return history_; }
  [[nodiscard]] History::const_iterator history_after(RecordRevision revision) const {
    return history_.upper_bound({revision, UINT32_MAX});
  }
  // The key's latest version up to that revision, which may be a deletion; or null.
  [[nodiscard]] const Version* version_at(ByteView key, RecordRevision revision) const;
  // Visits, in order, at least each key from `from` on that had a record at that revision, until
  // `visit` returns false. The version is null if the key had none.
  void scan(ByteView from, RecordRevision revision,
            absl::FunctionRef<bool(ByteView key, const Version*)> visit) const;

  [[nodiscard]] bool empty() const { return all_.empty(); }
  [[nodiscard]] std::uint64_t live_bytes() const { return live_bytes_; }
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }
  [[nodiscard]] RecordRevision highest_added() const { return highest_added_; }

  bool dismantle();  // See dismantle.h.

 private:
  void scan_all_versions(ByteView from, RecordRevision revision,
                         absl::FunctionRef<bool(ByteView, const Version*)> visit) const;

  // The views are of the rows' own keys.
  absl::btree_map<std::pair<ByteView, RecordRevision>, const Version*> all_;
  Live live_;
  History history_;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t kept_bytes_ = 0;
  RecordRevision highest_added_;
};

}  // namespace tidelock::leases
