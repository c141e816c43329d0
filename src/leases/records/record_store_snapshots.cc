#include <xxhash.h>

#include <algorithm>
#include <array>

#include "leases/admission/record_validation.h"
#include "leases/containers/dismantle.h"
#include "leases/records/record_store.h"

namespace tidelock::leases {
namespace {

// A history can pass its quota for a moment, so this leaves plenty of room.
constexpr std::size_t kMostRows = 3 * RecordStore::kMostBytes / kBytesPerVersion;

}  // namespace

void RecordStore::save_shapes(Bytes& out) const {
  if (spaces_.shape().end == 0) return;
  wire::put(out, RecordKind::kRecordStore);
  wire::put(out, StoreRow::kShapes);
  wire::put(out, StoreHeader{
                     {spaces_.shape(), versions_.shape(), parts_.rows().shape(), anchors_.shape()},
                     expiry_debt_});
}

void RecordStore::begin_snapshot(Bytes& out) {
  spaces_.begin_snapshot(out);
  versions_.begin_snapshot(out);
  parts_.rows().begin_snapshot(out);
  anchors_.begin_snapshot(out);
}

bool RecordStore::continue_snapshot() {
  return spaces_.continue_snapshot() && versions_.continue_snapshot() &&
         parts_.rows().continue_snapshot() && anchors_.continue_snapshot();
}

void RecordStore::end_snapshot() {
  spaces_.end_snapshot();
  versions_.end_snapshot();
  parts_.rows().end_snapshot();
  anchors_.end_snapshot();
}

bool RecordStore::restore(wire::Cursor& in) {
  StoreRow kind{};
  wire::get(in, kind);
  if (kind == StoreRow::kShapes) return restore_shapes(in);
  Position position = 0;
  wire::get(in, position);
  const auto read = [&](auto row) {
    wire::get(in, row);
    return in.ok() && restore(position, std::move(row));
  };
  if (kind == StoreRow::kSpace) return read(SavedSpace{});
  if (kind == StoreRow::kHidingSpace) return read(SavedHidingSpace{});
  if (kind == StoreRow::kAnchor) return read(AnchorRow{});
  return kind == StoreRow::kVersion ? read(SavedVersion{}) : read(PartRow{});
}

bool RecordStore::restore_shapes(wire::Cursor& in) {
  StoreHeader header;
  wire::get(in, header);
  if (!in.ok()) return false;
  const auto& shapes = header.shapes;
  expiry_debt_ = header.expiry_debt;
  return expiry_debt_ <= kMaxAnchoredRecords && spaces_.shape().end == 0 && shapes[0].end > 0 &&
         spaces_.begin_restore(shapes[0], kMaxSpaces) &&
         versions_.begin_restore(shapes[1], kMostRows) &&
         parts_.rows().begin_restore(shapes[2], kMostRows) &&
         anchors_.begin_restore(shapes[3], kMostRows);
}

bool RecordStore::restore(Position position, const SavedHidingSpace& saved) {
  const auto& [name, quota, revision, floor, paid_until, removed] = saved.space;
  SpaceRow space{name, quota, revision, floor, paid_until, removed, saved.hidden};
  if (find_problem_in(RecordWrite{space.name, RecordWrite::Add{space.quota}}) ||
      space.shown_floor() > space.revision ||
      space.paid_until >= LeaseTime(Duration(kImplausible))) {
    return false;
  }
  const SpaceRow* row = spaces_.restore(position, std::move(space));
  return row != nullptr && index(*row);
}

bool RecordStore::restore(Position position, const SavedVersion& saved) {
  if (saved.space >= kMaxSpaces || saved.key.empty() || saved.key.size() > kMaxRecordKey ||
      saved.value.size() > kMaxRecordValue || saved.version >= kImplausible) {
    return false;
  }
  SpaceIndex& index = index_at(saved.space);
  const Version* row = versions_.restore(position, version_of(index.enter(saved.key), saved));
  return row != nullptr && index.add(*row);
}

bool RecordStore::restore(Position position, AnchorRow anchor) {
  if (anchor.space >= kMaxSpaces || anchor.deadline >= LeaseTime(Duration(kImplausible)) ||
      find_problem_in(RecordWrite::GrantAnchor{anchor.id, anchor.ttl})) {
    return false;
  }
  const AnchorRow* row = anchors_.restore(position, anchor);
  return row != nullptr && index(*row);
}

bool RecordStore::finish_restore(Token last_token) {
  for (Position position = 0; position < indexes_.size(); ++position) {
    const SpaceRow* space = spaces_.at(position);
    if (space == nullptr && indexes_[position].empty()) continue;
    if (space == nullptr || (space->removed && indexes_[position].anchors().size() > 0) ||
        indexes_[position].highest_added() > space->revision || space->revision > last_token ||
        !indexes_[position].finish_restore()) {
      return false;
    }
    sweep(*space, 0);
  }
  return spaces_.finish_restore() && versions_.finish_restore() && parts_.rows().finish_restore() &&
         anchors_.finish_restore();
}

std::uint64_t RecordStore::fingerprint(
    absl::FunctionRef<std::pair<std::size_t, std::size_t>(std::size_t)> choose) const {
  std::uint64_t sum = expiry_debt_;
  Bytes bytes;
  const auto include = [&](const auto& table, const auto& encode) {
    const auto [first, end] = choose(table.shape().end);
    for (std::size_t next = first; next < std::min<std::size_t>(end, table.shape().end); ++next) {
      const auto position = static_cast<Position>(next);
      const auto* row = table.at(position);
      if (row == nullptr) continue;
      bytes.clear();
      encode(position, *row);
      sum += XXH3_64bits(bytes.data(), bytes.size());
    }
  };
  const auto whole = [&](Position position, const auto& row) { save(bytes, position, row); };
  include(spaces_, whole);
  include(parts_.rows(), whole);
  include(anchors_, whole);
  include(versions_, [&](Position position, const Version& row) {
    wire::put(bytes, std::array<std::uint64_t, 8>{position, row.space, row.place,
                                                  row.revision.value, row.created.value,
                                                  row.version, row.digest, row.anchor.value});
  });
  return sum;
}

bool RecordStore::dismantle() {
  if (indexes_.empty()) {
    return versions_.dismantle() && parts_.dismantle() && dismantle_tree(anchors_by_deadline_) &&
           anchors_.dismantle();
  }
  if (indexes_.back().dismantle()) indexes_.pop_back();
  return false;
}

}  // namespace tidelock::leases
