#include "leases/records/record_key.h"

#include <algorithm>

namespace tidelock::leases {

const Version* RecordKey::at(RecordRevision revision) const {
  const std::span kept = versions();
  if (kept.empty() || kept.back()->revision <= revision) return live();
  const auto later = std::ranges::upper_bound(kept, revision, {}, &Version::revision);
  return later == kept.begin() || later[-1]->is_deletion() ? nullptr : later[-1];
}

bool RecordKey::add(const Version& row) {
  const bool is_newest = versions().empty() || versions_.back()->revision < row.revision;
  versions_.insert(is_newest ? versions_.end() : versions_.end() - 1, &row);
  return is_newest;
}

bool RecordKey::sort() {
  std::ranges::sort(versions_, {}, &Version::revision);
  return std::ranges::adjacent_find(versions_, {}, &Version::revision) == versions_.end();
}

void RecordKey::forget_oldest() {
  if (2 * ++forgotten_ < versions_.size()) return;
  versions_.erase(versions_.begin(), versions_.begin() + std::exchange(forgotten_, 0));
  if (versions_.capacity() > 4 * versions_.size()) versions_.shrink_to_fit();
}

}  // namespace tidelock::leases
