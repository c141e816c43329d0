#include "etcd/mirror.h"

#include "base/check.h"
#include "leases/records/record_store.h"

namespace tidelock::etcd {

void Mirror::load(std::span<const leases::Record> records, Revision at) {
  clear();
  for (const leases::Record& record : records) add(row_of(record), /*place=*/0);
  revision_ = kept_from_ = at;
  raise_floor(at);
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

void Mirror::raise_floor(Revision floor) {
  constexpr std::size_t kForgottenAtOnce = 8192;
  floor = std::min(floor, revision_);
  if (floor > *floor_) {
    earlier_floors_.push_back(std::exchange(floor_, std::make_shared<Revision>(floor)));
  }
  while (!earlier_floors_.empty() && earlier_floors_.front().use_count() == 1) {
    earlier_floors_.pop_front();
  }
  kept_from_ = std::max(kept_from_, earlier_floors_.empty() ? *floor_ : *earlier_floors_.front());
  forget(kept_from_, kForgottenAtOnce);
}

void Mirror::forget(Revision through, std::size_t most) {
  const leases::SpaceIndex::History& history = index_.history();
  while (most-- > 0 && !history.empty() && history.begin()->second->revision <= through) {
    index_.forget_oldest_change([](const Version& version) { delete &version; });
  }
}

void Mirror::clear() {
  forget(revision_, SIZE_MAX);
  for (const leases::RecordKey* key : index_.live()) delete key->live();
  index_ = {};
}

const Version* Mirror::find(ByteView key, Revision at) const {
  const leases::RecordKey* found = index_.find(key);
  return found != nullptr ? found->at(at) : nullptr;
}

void Mirror::scan(const KeyRange& keys, Revision at,
                  absl::FunctionRef<void(const Version&)> visit) const {
  if (!keys.end) {
    if (const Version* version = find(keys.from, at)) visit(*version);
    return;
  }
  index_.scan(keys.from, at, [&](const leases::RecordKey& key) {
    if (!keys.contains(key.text())) return false;
    if (const Version* version = key.at(at)) visit(*version);
    return true;
  });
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
