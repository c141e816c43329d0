#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>

#include "leases/containers/table.h"
#include "leases/records/rows.h"

namespace tidelock::leases {

// The staged parts of commits that are too large for one request.
class PartTable {
 public:
  explicit PartTable(std::function<void(const PartRow&)> before_removal)
      : before_removal_(std::move(before_removal)) {}

  void stage(PartRow part);  // It replaces any with the same index.
  // The first `count` parts, joined; or nothing if one is missing.
  [[nodiscard]] std::optional<Bytes> join(Position space, UploadId upload, unsigned count) const;
  [[nodiscard]] bool has(Position space, UploadId upload, unsigned count) const;  // All of those.
  void remove(Position space, UploadId upload);
  // Removes the space's last upload, if its turn comes after that of `part`, which is to be staged.
  void remove_last_behind(const PartRow& part);
  void remove_lapsed(LeaseTime now, std::size_t steps);

  [[nodiscard]] std::size_t count_in(Position space) const;

  [[nodiscard]] Table<PartRow>& rows() { return rows_; }
  [[nodiscard]] const Table<PartRow>& rows() const { return rows_; }
  [[nodiscard]] bool restore(Position position, PartRow part);
  bool dismantle();

 private:
  using Id = std::tuple<Position, UploadId, std::uint8_t>;
  // Uploads take turns in the order of their first parts. Those that lack it come last.
  using Turn = std::tuple<Position, LeaseTime, UploadId>;

  [[nodiscard]] std::optional<Turn> turn_of(Position space, UploadId upload) const;
  void keep_turn(const PartRow& part, absl::FunctionRef<void()> change);
  bool index(const PartRow& part);
  void remove(const PartRow& part);

  std::function<void(const PartRow&)> before_removal_;
  Table<PartRow> rows_;
  absl::btree_map<Id, const PartRow*> by_id_;
  absl::btree_set<std::pair<LeaseTime, Position>> by_deadline_;
  absl::btree_set<Turn> turns_;
  absl::btree_map<Position, std::size_t> counts_;  // For each space.
};

}  // namespace tidelock::leases
