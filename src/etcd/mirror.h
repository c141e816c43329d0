#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <limits>
#include <memory>
#include <span>

#include "etcd/api.pb.h"
#include "leases/records/space_index.h"

namespace tidelock::etcd {

using Revision = leases::RecordRevision;
using Row = leases::SavedVersion;  // It borrows its key and its value.
using leases::KeyRange;
using leases::Version;

inline constexpr Revision kAnyRevision{std::numeric_limits<std::uint64_t>::max()};
[[nodiscard]] inline KeyRange all_keys() { return {"", ""}; }

// A copy of a space, with its history.
class Mirror {
 public:
  using Pin = std::shared_ptr<const Revision>;

  Mirror() = default;
  Mirror(const Mirror&) = delete;
  Mirror& operator=(const Mirror&) = delete;
  ~Mirror() { clear(); }

  // These three are for a Loader. The first empties it.
  void restart_at(Revision base);
  void add_older(std::span<const leases::Record> records, Revision base);  // It skips the others.
  void note_whole_from(Revision revision) { kept_from_ = std::max(kept_from_, revision); }
  // `changes` has at least all those after revision() and up to `through`, in order.
  void advance(std::span<const Row> changes, Revision through);
  // It keeps the history below the floor for watchers that are behind, until it has `quota` bytes.
  void raise_floor(Revision floor, std::uint64_t quota);

  [[nodiscard]] Revision revision() const { return revision_; }  // Zero until it is loaded.
  // The changes at the floor itself are gone, and a watch includes its start. So etcd's compaction
  // revision is the one after.
  [[nodiscard]] Revision compacted() const { return compacted_; }
  // For a request that has just arrived.
  [[nodiscard]] Revision oldest_readable() const { return std::min(compacted(), revision_); }
  // While a pin lives, only a load raises kept_from() past the floor of this moment.
  [[nodiscard]] Pin pin() const { return floor_; }
  // It has the records as of this revision, and all later changes.
  [[nodiscard]] Revision kept_from() const { return kept_from_; }

  [[nodiscard]] const leases::SpaceIndex& index() const { return index_; }
  [[nodiscard]] const Version* find(ByteView key, Revision at) const;
  // Returns how many keys it has looked at.
  std::size_t scan(const KeyRange& keys, Revision at,
                   absl::FunctionRef<void(const Version&)> visit) const;

 private:
  void add(const Row& row, std::uint32_t place);
  void forget_oldest_change();
  void clear();

  leases::SpaceIndex index_;  // Its versions are ours.
  Revision revision_;
  Revision kept_from_;
  Revision compacted_;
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
