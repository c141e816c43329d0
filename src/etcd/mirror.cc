#include "etcd/mirror.h"

#include "base/check.h"
#include "leases/records/record_store.h"

namespace tidelock::etcd {

void Mirror::restart_at(Revision base) {
  clear();
  revision_ = kept_from_ = base;
}

void Mirror::add_older(std::span<const leases::Record> records, Revision base) {
  for (const leases::Record& record : records) {
    const leases::RecordKey* key = index_.find(record.key);
    const bool is_known = key != nullptr && key->versions().front()->revision <= base;
    if (record.revision <= base && !is_known) add(row_of(record), /*place=*/0);
  }
  check(index_.sort_versions(), "a key has one version at each revision");
}

void Mirror::advance(std::span<const Row> changes, Revision through) {
  check(revision_ != Revision{}, "a mirror is loaded before it advances");
  std::uint32_t place = 0;
  for (const Row& change : changes) {
    if (change.revision > revision_) add(change, ++place);
  }
  revision_ = std::max(revision_, through);
}

void Mirror::add(const Row& row, std::uint32_t place) {
  auto version = std::make_unique<Version>(leases::version_of(index_.enter(row.key), row));
  version->place = place;
  check(index_.add(*version.release()), "each change has a place of its own");
}

void Mirror::raise_floor(Revision floor, std::uint64_t quota) {
  constexpr std::size_t kForgottenAtOnce = 8192;
  compacted_ = floor.next();
  floor = std::min(floor, revision_);
  if (floor > *floor_) {
    earlier_floors_.push_back(std::exchange(floor_, std::make_shared<Revision>(floor)));
  }
  while (!earlier_floors_.empty() && earlier_floors_.front().use_count() == 1) {
    earlier_floors_.pop_front();
  }
  const Revision unpinned = earlier_floors_.empty() ? *floor_ : *earlier_floors_.front();
  const leases::SpaceIndex::History& history = index_.history();
  for (std::size_t left = kForgottenAtOnce; left > 0 && index_.kept_bytes() > quota; --left) {
    if (history.empty() || history.begin()->second->revision > unpinned) return;
    forget_oldest_change();
  }
}

void Mirror::forget_oldest_change() {
  note_whole_from(index_.history().begin()->second->revision);
  index_.forget_oldest_change([](const Version& version) { delete &version; });
}

void Mirror::clear() {
  while (!index_.history().empty()) forget_oldest_change();
  for (const leases::RecordKey* key : index_.live()) delete key->live();
  index_ = {};
}

const Version* Mirror::find(ByteView key, Revision at) const {
  const leases::RecordKey* found = index_.find(key);
  return found != nullptr ? found->at(at) : nullptr;
}

std::size_t Mirror::scan(const KeyRange& keys, Revision at,
                         absl::FunctionRef<void(const Version&)> visit) const {
  if (!keys.end) {
    if (const Version* version = find(keys.from, at)) visit(*version);
    return 1;
  }
  std::size_t looked_at = 0;
  index_.scan(keys.from, at, [&](const leases::RecordKey& key) {
    ++looked_at;
    if (!keys.contains(key.text())) return false;
    if (const Version* version = key.at(at)) visit(*version);
    return true;
  });
  return looked_at;
}

Row row_of(const Version& version) {
  return {.key = version.key->text(),
          .revision = version.revision,
          .created = version.created,
          .version = version.version,
          .value = version.value,
          .anchor = version.anchor};
}

Row row_of(const leases::Record& record) {
  return {.key = record.key,
          .revision = record.revision,
          .created = record.created,
          .version = record.version,
          .value = record.value,
          .anchor = record.anchor};
}

void describe(const Row& row, pb::KeyValue& into) {
  into.set_key(row.key.data(), row.key.size());
  into.set_create_revision(number(row.created));
  into.set_mod_revision(number(row.revision));
  into.set_version(static_cast<std::int64_t>(row.version));
  if (!row.value.empty()) into.set_value(row.value.data(), row.value.size());
  into.set_lease(number(row.anchor));
}

KeyRange range_of(const Bytes& key, const Bytes& range_end) {
  if (range_end.empty()) return {key};
  return {key, range_end == ByteView("\0", 1) ? Bytes() : std::max(key, range_end)};
}

}  // namespace tidelock::etcd
