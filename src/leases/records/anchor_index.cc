#include "leases/records/anchor_index.h"

#include <algorithm>
#include <utility>

#include "leases/containers/dismantle.h"

namespace tidelock::leases {

const AnchorIndex::Anchor* AnchorIndex::find(AnchorId id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() ? &found->second : nullptr;
}

bool AnchorIndex::add(const AnchorRow& row) {
  return std::exchange(by_id_[row.id].row, &row) == nullptr;
}

void AnchorIndex::move(const RecordKey& key, AnchorId from, AnchorId to) {
  if (from == to) return;
  if (to != AnchorId{}) by_id_[to].keys.insert(&key);
  if (from == AnchorId{}) return;
  const auto old = by_id_.find(from);
  old->second.keys.erase(&key);
  // A restore has met an earlier version first, whose anchor may have ended.
  if (old->second.row == nullptr && old->second.keys.empty()) by_id_.erase(old);
}

bool AnchorIndex::finish_restore() const {
  return std::ranges::all_of(by_id_, [](const auto& each) {
    return each.second.row != nullptr && each.second.keys.size() <= kMaxAnchoredRecords;
  });
}

bool AnchorIndex::dismantle() { return dismantle_tree(by_id_); }

}  // namespace tidelock::leases
