#include "leases/records/space_index.h"

#include <algorithm>
#include <vector>

#include "leases/containers/dismantle.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kRecentChanges = 256;
constexpr int kVersionsWalked = 4;  // Of one key. A search passes over more.
constexpr RecordRevision kLastRevision{UINT64_MAX};

std::uint64_t bytes_of(const Version& row) {
  return bytes_of_version(row.record.key, row.record.value);
}

const Version* unless_deletion(const Version* row) {
  return row != nullptr && !row->is_deletion() ? row : nullptr;
}

}  // namespace

bool SpaceIndex::add(const Version& row) {
  const ByteView key = row.record.key;
  const RecordRevision revision = row.record.revision;
  if (row.place != 0 &&
      history_.try_emplace(history_.end(), {revision, row.place}, &row)->second != &row) {
    return false;
  }
  const auto [added, is_new] = all_.try_emplace({key, revision}, &row);
  if (!is_new) return false;
  kept_bytes_ += bytes_of(row);
  highest_added_ = std::max(highest_added_, revision);
  if (const auto next = std::next(added); next != all_.end() && next->first.first == key) {
    return true;
  }
  auto place = live_.lower_bound(key);
  if (place != live_.end() && place->first == key) {
    live_bytes_ -= bytes_of(*place->second);
    place = live_.erase(place);
  }
  if (row.is_deletion()) return true;
  live_.try_emplace(place, key, &row);
  live_bytes_ += bytes_of(row);
  return true;
}

// The row is never a live one: it is a deletion, or a later version has replaced it.
void SpaceIndex::remove(const Version& row) {
  if (row.place != 0) leave_history(row);
  all_.erase({row.record.key, row.record.revision});
  kept_bytes_ -= bytes_of(row);
}

const Version* SpaceIndex::version_at(ByteView key, RecordRevision revision) const {
  auto found = all_.upper_bound({key, revision});
  return found != all_.begin() && (--found)->first.first == key ? found->second : nullptr;
}

// A queue of jobs leaves many deleted keys before its first record. So a scan of a recent revision
// visits only the live keys, and those that have been deleted since.
void SpaceIndex::scan(ByteView from, RecordRevision revision,
                      absl::FunctionRef<bool(ByteView, const Version*)> visit) const {
  std::vector<ByteView> deleted;
  std::size_t changes = 0;
  for (auto change = history_after(revision); change != history_.end(); ++change) {
    if (++changes > kRecentChanges) return scan_all_versions(from, revision, visit);
    const Version& row = *change->second;
    if (row.is_deletion() && row.record.key >= from) deleted.emplace_back(row.record.key);
  }
  std::ranges::sort(deleted, std::greater{});
  for (auto live = live_.lower_bound(from); live != live_.end() || !deleted.empty();) {
    const bool is_live = live != live_.end() && (deleted.empty() || live->first <= deleted.back());
    const ByteView key = is_live ? live->first : deleted.back();
    const Version* row = is_live ? (live++)->second : nullptr;
    if (row == nullptr || row->record.revision > revision) row = version_at(key, revision);
    while (!deleted.empty() && deleted.back() == key) deleted.pop_back();
    if (!visit(key, unless_deletion(row))) return;
  }
}

void SpaceIndex::scan_all_versions(ByteView from, RecordRevision revision,
                                   absl::FunctionRef<bool(ByteView, const Version*)> visit) const {
  for (auto next = all_.lower_bound({from, RecordRevision{}}); next != all_.end();) {
    const ByteView key = next->first.first;
    const Version* row = nullptr;
    for (int walked = 0; next != all_.end() && next->first.first == key; ++next) {
      if (++walked > kVersionsWalked) {
        row = version_at(key, revision);
        next = all_.upper_bound({key, kLastRevision});
        break;
      }
      if (next->first.second <= revision) row = next->second;
    }
    if (!visit(key, unless_deletion(row))) return;
  }
}

bool SpaceIndex::dismantle() {
  return dismantle_tree(all_) && dismantle_tree(live_) && dismantle_tree(history_);
}

}  // namespace tidelock::leases
