#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <span>

#include "etcd/api.pb.h"
#include "leases/records/space_index.h"

namespace tidelock::etcd {

using Revision = leases::RecordRevision;
using Row = leases::SavedVersion;  // It borrows its key and its value.
using leases::KeyRange;
using leases::Version;

// A copy of a space, with its history.
class Mirror {
 public:
  using Pin = std::shared_ptr<const Revision>;

  Mirror() = default;
  Mirror(const Mirror&) = delete;
  Mirror& operator=(const Mirror&) = delete;
  ~Mirror() { clear(); }

  // Replaces everything with the records as of `at`.
  void load(std::span<const leases::Record> records, Revision at);
  // `changes` has at least all those after revision() and up to `through`, in order.
  void advance(std::span<const Row> changes, Revision through);
  void raise_floor(Revision floor);  // It also frees some of the history that nothing pins.

  [[nodiscard]] Revision revision() const { return revision_; }  // Zero until it is loaded.
  // The changes at the floor itself are gone, and a watch includes its start. So etcd's compaction
  // revision is the one after.
  [[nodiscard]] Revision compacted() const { return floor_->next(); }
  [[nodiscard]] Revision oldest_readable() const { return std::min(compacted(), revision_); }
  // While a pin lives, only load() raises kept_from() past the floor of this moment.
  [[nodiscard]] Pin pin() const { return floor_; }
  [[nodiscard]] Revision kept_from() const { return kept_from_; }

  [[nodiscard]] const leases::SpaceIndex& index() const { return index_; }
  [[nodiscard]] const Version* find(ByteView key, Revision at) const;
  void scan(const KeyRange& keys, Revision at, absl::FunctionRef<void(const Version&)> visit) const;

 private:
  void add(const Row& row, std::uint32_t place);
  void forget(Revision through, std::size_t most);
  void clear();

  leases::SpaceIndex index_;  // Its versions are ours.
  Revision revision_;
  Revision kept_from_;
  Pin floor_ = std::make_shared<Revision>();
  std::deque<Pin> earlier_floors_;
};

[[nodiscard]] Row row_of(const Version& version);
[[nodiscard]] Row row_of(const leases::Record& record);
void describe(const Row& row, pb::KeyValue& into);

// As etcd's requests give them.
[[nodiscard]] KeyRange range_of(const Bytes& key, const Bytes& range_end);
[[nodiscard]] inline Revision revision_of(std::int64_t number) {
  return {static_cast<std::uint64_t>(std::max<std::int64_t>(number, 0))};
}
[[nodiscard]] inline leases::AnchorId anchor_for(std::int64_t lease) {
  return {static_cast<std::uint64_t>(lease)};
}
template <class Tag>
[[nodiscard]] std::int64_t number(Ordinal<Tag> ordinal) {
  return static_cast<std::int64_t>(ordinal.value);
}

}  // namespace tidelock::etcd
