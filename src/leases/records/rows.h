// What the record store keeps. In a snapshot each row is RecordKind::kRecordStore, its StoreRow,
// its Position and its fields.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "leases/containers/inline_bytes.h"
#include "leases/containers/snapshot_format.h"
#include "wire/codec.h"

namespace tidelock::leases {

class RecordKey;

enum class StoreRow : std::uint8_t {
  kShapes,  // A StoreHeader, with no Position. It is first, unless there is no row.
  kSpace,
  kVersion,
  kPart,
  kAnchor,
  kHidingSpace,  // From cluster version 5: a kSpace, and its `hidden`.
  kLast = kHidingSpace
};

struct StoreHeader {
  std::array<TableShape, 4> shapes;  // In the order of StoreRow.
  std::uint32_t expiry_debt = 0;     // See RecordStore::expire_anchors().
};

struct SpaceRow {
  Bytes name;
  SpaceQuota quota;
  RecordRevision revision;
  RecordRevision floor;     // Of the history that it keeps.
  LeaseTime paid_until;     // When its rate will have paid for all its commits.
  bool removed = false;     // It stays until its history has been freed.
  RecordRevision hidden{};  // See RecordWrite::Hide.

  [[nodiscard]] RecordRevision shown_floor() const { return std::max(floor, hidden); }
};

struct SavedSpace {
  static constexpr StoreRow kStoreRow = StoreRow::kSpace;

  Bytes name;
  SpaceQuota quota;
  RecordRevision revision;
  RecordRevision floor;
  LeaseTime paid_until;
  bool removed = false;
};

struct SavedHidingSpace {
  static constexpr StoreRow kStoreRow = StoreRow::kHidingSpace;

  SavedSpace space;
  RecordRevision hidden;
};

// What one put or deletion made of one key.
struct Version {
  Position space = 0;
  std::uint32_t place = 0;  // Among its commit's changes, from 1; zero once it is not history.
  RecordKey* key = nullptr;
  RecordRevision revision;  // These are as in a Record.
  RecordRevision created;
  std::uint64_t version = 0;
  // Of the key and the value. A fingerprint takes this, so that large values do not slow it.
  std::uint64_t digest = 0;
  AnchorId anchor;
  InlineBytes<64> value;

  [[nodiscard]] bool is_deletion() const { return version == 0; }
};

struct SavedVersion {
  static constexpr StoreRow kStoreRow = StoreRow::kVersion;

  Position space = 0;
  std::uint32_t place = 0;
  ByteView key;
  RecordRevision revision;
  RecordRevision created;
  std::uint64_t version = 0;
  ByteView value;
  AnchorId anchor{};
};

struct PartRow {
  static constexpr StoreRow kStoreRow = StoreRow::kPart;

  Position space = 0;
  UploadId upload;
  std::uint8_t index = 0;
  LeaseTime deadline;
  InlineBytes<16> bytes;
};

struct AnchorRow {
  static constexpr StoreRow kStoreRow = StoreRow::kAnchor;

  Position space = 0;
  AnchorId id;
  Millis ttl{};
  LeaseTime deadline;
};

[[nodiscard]] constexpr std::uint64_t bytes_of_version(ByteView key, ByteView value) {
  return kBytesPerVersion + key.size() + value.size();
}

template <class Row>
  requires requires { Row::kStoreRow; }
void save(Bytes& out, Position position, const Row& row) {
  wire::Pen pen(out);
  wire::put(pen, RecordKind::kRecordStore);
  wire::put(pen, Row::kStoreRow);
  wire::put(pen, position);
  wire::put(pen, row);
}

void save(Bytes& out, Position position, const SpaceRow& row);
void save(Bytes& out, Position position, const Version& row);

}  // namespace tidelock::leases
