#include "leases/records/part_table.h"

#include "leases/containers/dismantle.h"

namespace tidelock::leases {

void PartTable::stage(PartRow part) {
  const auto earlier = by_id_.find({part.space, part.upload, part.index});
  if (earlier != by_id_.end()) remove(*earlier->second);
  index(rows_.add(std::move(part)));
}

bool PartTable::has(Position space, UploadId upload, unsigned count) const {
  auto part = by_id_.lower_bound({space, upload, 0});
  for (unsigned index = 0; index < count; ++index, ++part) {
    if (part == by_id_.end() || part->first != Id(space, upload, index)) return false;
  }
  return true;
}

std::optional<Bytes> PartTable::join(Position space, UploadId upload, unsigned count) const {
  if (!has(space, upload, count)) return std::nullopt;
  Bytes joined;
  auto part = by_id_.lower_bound({space, upload, 0});
  for (unsigned index = 0; index < count; ++index, ++part) joined += part->second->bytes.view();
  return joined;
}

std::optional<PartTable::Turn> PartTable::turn_of(Position space, UploadId upload) const {
  const auto first = by_id_.lower_bound({space, upload, 0});
  if (first == by_id_.end() || first->first > Id(space, upload, UINT8_MAX)) return std::nullopt;
  const PartRow& part = *first->second;
  return Turn(space, part.index == 0 ? part.deadline : LeaseTime::max(), upload);
}

void PartTable::remove_last_behind(const PartRow& part) {
  const std::optional turn = part.index == 0 ? Turn(part.space, part.deadline, part.upload)
                                             : turn_of(part.space, part.upload);
  if (!turn) return;
  const auto end = turns_.lower_bound({part.space + 1, LeaseTime::min(), {}});
  if (end == turns_.begin() || *std::prev(end) <= *turn) return;
  remove(part.space, std::get<UploadId>(*std::prev(end)));
}

void PartTable::keep_turn(const PartRow& part, absl::FunctionRef<void()> change) {
  const std::optional before = turn_of(part.space, part.upload);
  change();
  const std::optional after = turn_of(part.space, part.upload);
  if (before == after) return;
  if (before) turns_.erase(*before);
  if (after) turns_.insert(*after);
}

void PartTable::remove(Position space, UploadId upload) {
  for (;;) {
    const auto first = by_id_.lower_bound({space, upload, 0});
    if (first == by_id_.end() || first->first > Id(space, upload, UINT8_MAX)) return;
    remove(*first->second);
  }
}

void PartTable::remove_lapsed(LeaseTime now, std::size_t steps) {
  for (; steps > 0 && !by_deadline_.empty() && by_deadline_.begin()->first <= now; --steps) {
    remove(rows_.known_at(by_deadline_.begin()->second));
  }
}

std::size_t PartTable::count_in(Position space) const {
  const auto found = counts_.find(space);
  return found != counts_.end() ? found->second : 0;
}

bool PartTable::restore(Position position, PartRow part) {
  const PartRow* row = rows_.restore(position, std::move(part));
  return row != nullptr && row->space < kMaxSpaces && row->bytes.size() <= kMaxCommitPart &&
         index(*row);
}

bool PartTable::dismantle() {
  return dismantle_tree(by_id_) && dismantle_tree(by_deadline_) && dismantle_tree(turns_) &&
         rows_.dismantle();
}

bool PartTable::index(const PartRow& part) {
  by_deadline_.emplace(part.deadline, rows_.position_of(part));
  ++counts_[part.space];
  bool is_new = false;
  keep_turn(part, [&] {
    is_new = by_id_.try_emplace({part.space, part.upload, part.index}, &part).second;
  });
  return is_new;
}

void PartTable::remove(const PartRow& part) {
  before_removal_(part);
  keep_turn(part, [&] { by_id_.erase({part.space, part.upload, part.index}); });
  by_deadline_.erase({part.deadline, rows_.position_of(part)});
  --counts_[part.space];
  rows_.remove(part);
}

}  // namespace tidelock::leases
