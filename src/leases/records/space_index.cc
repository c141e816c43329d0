#include "leases/records/space_index.h"

#include <algorithm>
#include <vector>

#include "leases/containers/dismantle.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kRecentChanges = 256;

// Fetches the keys, and then the newest versions, that a scan is about to reach.
template <class Iterator>
class ScanAhead {
 public:
  ScanAhead(Iterator first, Iterator end) : key_(first), version_(first), end_(end) {
    for (int i = 0; i < 2 * kLead; ++i) fetch_key();
    for (int i = 0; i < kLead; ++i) fetch_version();
  }
  void step() {
    fetch_key();
    fetch_version();
  }

 private:
  static constexpr int kLead = 6;

  void fetch_key() {
    if (key_ != end_) prefetch_aligned_row(&**key_++);
  }
  void fetch_version() {
    if (version_ != end_) prefetch_row((*version_++)->versions().back());
  }

  Iterator key_;
  Iterator version_;
  Iterator end_;
};

}  // namespace

const RecordKey* SpaceIndex::find(ByteView key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() ? found->get() : nullptr;
}

RecordKey& SpaceIndex::enter(ByteView key) {
  const auto place = keys_.lower_bound(key);
  if (place != keys_.end() && (*place)->text() == key) return **place;
  return **keys_.insert(place, std::make_unique<RecordKey>(key));
}

bool SpaceIndex::add(const Version& row) {
  RecordKey& key = *row.key;
  const Version* before = key.live();
  if (!key.add(row)) unsorted_.insert(&key);
  const Version* after = key.live();
  if (before == nullptr && after != nullptr) live_.insert(&key);
  if (before != nullptr && after == nullptr) live_.erase(&key);
  anchors_.move(key, anchor_of(before), anchor_of(after));
  live_bytes_ += bytes_of(after) - bytes_of(before);
  kept_bytes_ += bytes_of(&row);
  highest_added_ = std::max(highest_added_, row.revision);
  return row.place == 0 ||
         history_.try_emplace(history_.end(), {row.revision, row.place}, &row)->second == &row;
}

bool SpaceIndex::sort_versions() {
  return std::ranges::all_of(std::exchange(unsorted_, {}), &RecordKey::sort);
}

const Version* SpaceIndex::forget_oldest_change(absl::FunctionRef<void(const Version&)> free) {
  const Version& change = *history_.begin()->second;
  history_.erase(history_.begin());
  RecordKey& key = *change.key;
  const auto free_oldest = [&] {
    const Version& oldest = *key.versions().front();
    kept_bytes_ -= bytes_of(&oldest);
    key.forget_oldest();
    free(oldest);
  };
  while (key.versions().front() != &change) free_oldest();
  if (!change.is_deletion()) return &change;
  free_oldest();
  if (key.versions().empty()) keys_.erase(keys_.find(key.text()));
  return nullptr;
}

// A queue of jobs leaves many deleted keys before its first record. So a scan of a recent revision
// visits only the live keys, and those that have been deleted since.
void SpaceIndex::scan(ByteView from, RecordRevision revision,
                      absl::FunctionRef<bool(const RecordKey&)> visit) const {
  std::vector<const RecordKey*> deleted;
  std::size_t changes = 0;
  for (auto change = history_after(revision); change != history_.end(); ++change) {
    if (++changes > kRecentChanges) {
      auto key = keys_.lower_bound(from);
      for (ScanAhead ahead(key, keys_.end()); key != keys_.end() && visit(**key); ++key)
        ahead.step();
      return;
    }
    const Version& row = *change->second;
    if (row.is_deletion() && row.key->text() >= from) deleted.push_back(row.key);
  }
  std::ranges::sort(deleted, std::greater{}, &RecordKey::text);
  auto live = live_.lower_bound(from);
  for (ScanAhead ahead(live, live_.end()); live != live_.end() || !deleted.empty(); ahead.step()) {
    const bool is_live =
        live != live_.end() && (deleted.empty() || (*live)->text() <= deleted.back()->text());
    const RecordKey* key = is_live ? *live++ : deleted.back();
    while (!deleted.empty() && deleted.back() == key) deleted.pop_back();
    if (!visit(*key)) return;
  }
}

bool SpaceIndex::dismantle() {
  return anchors_.dismantle() && dismantle_tree(live_) && dismantle_tree(history_) &&
         dismantle_tree(keys_);
}

}  // namespace tidelock::leases
