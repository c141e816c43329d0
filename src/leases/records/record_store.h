#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "leases/containers/table.h"
#include "leases/lease_clock.h"
#include "leases/operations/operations.h"
#include "leases/records/part_table.h"
#include "leases/records/space_index.h"
#include "leases/records/undo_log.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// Spaces of permanent records: their tables, their rules and their reads. It shares only lease time
// with the leases, and no operation on a lease comes here. See journal/records.md.
class RecordStore {
 public:
  static constexpr std::uint64_t kMostBytes = 8ULL << 30;  // The quotas of all spaces together.

  using DrawToken = absl::FunctionRef<Token()>;
  struct Leases {
    DrawToken draw_token;  // Called at most twice in a write.
    absl::FunctionRef<bool(const Condition&)> is_met;
    LeaseTime grants_from;  // Until then a holder from a lost history may still believe.
    nopaxos::ClusterVersion version;
  };

  explicit RecordStore(const Now& now) : now_(now) {}

  // The request must be valid, and its sender must have the right. `condition` may be null.
  Result apply(const RecordWrite& write, const Condition* condition, const Leases& leases);
  [[nodiscard]] Result read(const RecordRead& read) const;
  // With each batch. It ends the anchors of about `steps` records, and frees up to `steps` lapsed
  // parts and as many changes below a floor.
  void tidy(std::size_t steps, DrawToken draw_token) {
    if (anchors_.size() > 0 || expiry_debt_ > 0) expire_anchors(steps, draw_token);
    if (!untidy_.empty() || parts_.rows().size() > 0) tidy_now(steps);
  }

  // Before each slot's writes. See UndoLog.
  void begin_slot(std::uint64_t slot, std::uint64_t committed) {
    undo_.begin_slot(slot, committed);
  }
  // Fills an empty store with the records that another had at the end of `slot`, though later
  // writes may have been lost. All get `revision`, which must be above every earlier one, so stale
  // guards and watches fail. Every anchor ends, with its records.
  void inherit(const RecordStore& lost, std::uint64_t slot, RecordRevision revision,
               nopaxos::ClusterVersion version, DrawToken draw_token);
  // These two are for a Tail. The first includes the parts that were removed after `slot`.
  [[nodiscard]] std::vector<RecordWrite> staged_parts(std::uint64_t slot) const;
  [[nodiscard]] std::vector<RecordWrite> as_commits() const;  // One for each permanent record.
  [[nodiscard]] std::size_t live_records() const;

  // A snapshot has save_shapes(), and then what Table says of the next three.
  void save_shapes(Bytes& out) const;
  void begin_snapshot(Bytes& out);
  [[nodiscard]] bool continue_snapshot();
  void end_snapshot();
  // Reads what follows a RecordKind::kRecordStore. It changes nothing if `in` runs out.
  [[nodiscard]] bool restore(wire::Cursor& in);
  [[nodiscard]] bool finish_restore(Token last_token);
  // Of the rows, in each table, from the first to the second position that `choose` gives.
  [[nodiscard]] std::uint64_t fingerprint(
      absl::FunctionRef<std::pair<std::size_t, std::size_t>(std::size_t size)> choose) const;
  bool dismantle();  // See dismantle.h.

 private:
  // What a commit would do, before it changes anything.
  struct Effect {
    std::size_t changed = 0;
    std::uint64_t put_bytes = 0;
    std::uint64_t freed_bytes = 0;                     // Of live records.
    absl::btree_map<AnchorId, std::int64_t> anchored;  // The records that each anchor gains.

    void replace(const Version* old, AnchorId anchor);
  };

  [[nodiscard]] const SpaceRow* find(ByteView name) const;
  [[nodiscard]] const SpaceIndex& index_of(const SpaceRow& space) const {
    return indexes_[spaces_.position_of(space)];
  }
  SpaceIndex& index_at(Position space);  // It is made if need be.
  bool index(const SpaceRow& space);     // False if its name is there already.
  [[nodiscard]] SpaceInfo describe(const SpaceRow& space) const;
  [[nodiscard]] Spaces describe(ByteView prefix, ByteView after) const;

  [[nodiscard]] std::optional<Failed> lack_of_room(ByteView name, std::uint64_t bytes) const;
  Result add_space(const Bytes& name, const SpaceQuota& quota, const Leases& leases);
  Result change_space(const SpaceRow& space, const RecordWrite& write, const Leases& leases);
  void rise_above_floor(const SpaceRow& space, nopaxos::ClusterVersion version,
                        DrawToken draw_token);
  Result stage(const SpaceRow& space, const RecordWrite::Stage& stage);
  [[nodiscard]] std::optional<CommitDeferred> deferral(const SpaceRow& space) const;
  Result finish(const SpaceRow& space, const RecordWrite::Finish& finish, const Leases& leases);
  void remove_parts(const SpaceRow& space, const RecordWrite::Finish& finish);
  void make_room_for(const SpaceRow& space, const RecordWrite::Stage& stage);
  Result commit(const SpaceRow& space, const Commit& commit, const Leases& leases);
  [[nodiscard]] Effect effect_of(const SpaceRow& space, const Commit& commit) const;
  [[nodiscard]] std::optional<Failed> over_quota(const SpaceRow& space, const Effect& effect) const;
  Committed make_commit(const SpaceRow& space, const Commit& commit, const Effect& effect,
                        DrawToken draw_token);
  std::uint32_t make_changes(const SpaceRow& space, const Commit& commit);
  void charge(const SpaceRow& space, std::size_t records);
  void add_version(RecordKey& key, const SavedVersion& saved);

  Result grant(const SpaceRow& space, const RecordWrite::GrantAnchor& grant, const Leases& leases);
  Result renew(const SpaceRow& space, const RecordWrite::RenewAnchors& renew);
  Result revoke(const SpaceRow& space, AnchorId id, const Leases& leases);
  [[nodiscard]] Anchors list(const SpaceRow& space, const RecordRead::ListAnchors& list) const;
  bool index(const AnchorRow& anchor);  // False if its id is there already.
  Committed end_anchor(const AnchorRow& anchor, DrawToken draw_token);
  void expire_anchors(std::size_t steps, DrawToken draw_token);

  void tidy_now(std::size_t steps);
  [[nodiscard]] bool is_untidy(const SpaceRow& space) const;
  std::size_t sweep(const SpaceRow& space, std::size_t steps);  // Returns those that are left.
  void forget_oldest_change(const SpaceRow& space);

  [[nodiscard]] bool restore_shapes(wire::Cursor& in);
  [[nodiscard]] bool restore(Position position, const SavedHidingSpace& saved);
  [[nodiscard]] bool restore(Position position, SavedSpace saved) {
    return restore(position, SavedHidingSpace{std::move(saved), {}});
  }
  [[nodiscard]] bool restore(Position position, const SavedVersion& saved);
  [[nodiscard]] bool restore(Position position, PartRow part) {
    return parts_.restore(position, std::move(part));
  }
  [[nodiscard]] bool restore(Position position, AnchorRow anchor);

  const Now& now_;
  Table<SpaceRow> spaces_;
  Table<Version> versions_;
  UndoLog undo_;
  PartTable parts_{[this](const PartRow& part) {
    if (const SpaceRow* space = spaces_.at(part.space)) undo_.note_removal(space->name, part);
  }};
  Table<AnchorRow> anchors_;
  std::uint32_t expiry_debt_ = 0;
  absl::btree_set<std::pair<LeaseTime, Position>> anchors_by_deadline_;
  absl::btree_map<ByteView, const SpaceRow*> by_name_;
  std::vector<SpaceIndex> indexes_;   // By the space's position.
  absl::btree_set<Position> untidy_;  // The spaces for which is_untidy().
};

[[nodiscard]] Version version_of(RecordKey& key, const SavedVersion& saved);

}  // namespace tidelock::leases
