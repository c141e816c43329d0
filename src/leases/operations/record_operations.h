// Permanent records in named spaces: what clients ask, and what they are answered. Include
// operations.h. See docs/records.md, and docs/internals/protocol.md for a client's rules.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/strong.h"
#include "leases/limits.h"

namespace tidelock::leases {

// A commit that changes anything draws a fencing token, which is its revision.
using RecordRevision = Ordinal<struct TokenTag>;
using UploadId = Opaque<struct UploadIdTag>;  // Drawn by the client.
// An anchor is etcd's lease: the records that are put with it are deleted when it ends. It is no
// claim, so it has no secret, and any writer of its space may renew or revoke it.
using AnchorId = Ordinal<struct AnchorIdTag>;  // Drawn by the client. Zero stands for none.

inline constexpr std::size_t kMaxSpaces = 1000;
inline constexpr std::size_t kMaxSpaceName = 64;
inline constexpr std::size_t kMaxRecordKey = 1024;
inline constexpr std::size_t kMaxRecordValue = 64 << 10;
// Encoded: the largest record with a guard.
inline constexpr std::size_t kMaxCommitBytes = 68 << 10;
// A commit has at most this many guards and changes, guards so many records, and changes so many.
inline constexpr std::size_t kMaxCommitRecords = 1024;
// With all that can wrap it, a part's request has at most 1,040 bytes.
inline constexpr std::size_t kMaxCommitPart = 850;
inline constexpr std::size_t kMaxCommitParts = kMaxCommitBytes / kMaxCommitPart + 1;
inline constexpr Millis kPartLasts = 10s;
inline constexpr std::size_t kSliceBytes = 1024;
inline constexpr Millis kLongestAnchorTtl = std::chrono::days(366);
inline constexpr std::size_t kMaxAnchoredRecords = kMaxCommitRecords;  // For one anchor.
inline constexpr std::size_t kMaxAnchorsRenewed = 80;                  // By one request.
inline constexpr std::size_t kAnchorsPerPage = 32;

struct SpaceQuota {
  // For all kept versions. Live records may have half, and the history has the rest.
  std::uint64_t bytes = 64 << 20;
  std::uint32_t rate = 20'000;  // Records that commits guard or change, in a second.
};
inline constexpr std::uint64_t kBytesPerVersion = 256;  // Beyond its key and its value.
inline constexpr std::uint64_t kBytesPerAnchor = 256;   // It counts as a live record.
inline constexpr std::uint64_t kLeastSpaceBytes = 4 << 10;
inline constexpr std::uint64_t kMostSpaceBytes = 1 << 30;

struct KeyRange {
  Bytes from;
  std::optional<Bytes> end;  // The first key beyond it. If empty, it has no end. None: only `from`.

  [[nodiscard]] bool contains(ByteView key) const {
    return end ? key >= from && (end->empty() || key < *end) : key == from;
  }
};

// All its guards are checked, and then all its changes are made at one revision, or none is.
struct Commit {
  struct Guard {  // The range has `count` records, and none has changed after `revision`.
    KeyRange keys;
    std::uint32_t count = 0;
    RecordRevision revision;
  };
  struct Put {
    Bytes key;
    Bytes value;
    AnchorId anchor{};  // With none, the record leaves any anchor that it had.
  };
  struct Delete {
    KeyRange keys;
  };
  using Change = std::variant<Put, Delete>;

  std::vector<Guard> guards;
  std::vector<Change> changes;  // A key that is put is in no other change.
};

struct RecordWrite {
  // Committed, GuardFailed, AnchorRefused or CommitDeferred. The encoded Commit is the staged parts
  // and `rest`.
  struct Finish {
    // With initializers here, GCC would give the variant no default constructor.
    UploadId upload;
    std::uint8_t parts;
    Bytes rest;
  };
  struct Stage {  // PartStaged. It lapses after kPartLasts, or at once if there is no room.
    UploadId upload;
    std::uint8_t index = 0;
    Bytes part;
  };
  // Each of the next four gives Spaces, with the one space.
  struct Compact {
    RecordRevision floor;
  };
  struct Add {
    SpaceQuota quota;
  };
  struct Set {
    std::optional<std::uint64_t> bytes;
    std::optional<std::uint32_t> rate;
  };
  struct Remove {};  // It fails while the space has records or anchors.
  // Anchors, with the new one; AnchorRefused if its id is in use; or CommitDeferred.
  struct GrantAnchor {
    AnchorId id;
    Millis ttl;
  };
  // AnchorsRenewed. It is urgent, and the space's rate never defers it.
  struct RenewAnchors {
    std::vector<AnchorId> ids;
  };
  // Committed, with the deletion of all its records; AnchorRefused; or CommitDeferred.
  struct RevokeAnchor {
    AnchorId id;
  };
  // Spaces, or HistoryGone if the floor is that high already. It raises the floor as Compact does,
  // but the space keeps the history until it needs the room, for Changes that name their end.
  struct Hide {
    RecordRevision floor;
  };

  Bytes space;
  std::variant<Finish, Stage, Compact, Add, Set, Remove, GrantAnchor, RenewAnchors, RevokeAnchor,
               Hide>
      step;

  [[nodiscard]] bool manages_space() const {
    return std::holds_alternative<Add>(step) || std::holds_alternative<Set>(step) ||
           std::holds_alternative<Remove>(step);
  }
};

// A page is a string of encoded Records, which its query and revision fix. Each read gives one
// slice of it, so a client asks for all the slices after the first at once.
struct RecordRead {
  struct Keys {
    Bytes from;
    // Every key from `from` on that shares this many of its bytes. None: only `from`.
    std::optional<std::uint16_t> prefix;

    [[nodiscard]] bool contains(ByteView key) const {
      return prefix ? key >= from && key.starts_with(ByteView(from).substr(0, *prefix))
                    : key == from;
    }
  };
  struct List {  // RecordSlice or HistoryGone: the records as of `at`, in the order of their keys.
    Keys keys;
    RecordRevision at;     // Zero for the newest.
    std::uint32_t limit;   // On the page's records. Zero for none.
    std::uint32_t offset;  // In the page.
  };
  struct Changes {  // RecordSlice or HistoryGone: whole commits' changes, oldest first.
    Keys keys;
    RecordRevision after;  // Zero for the newest, so the answer only says where to start.
    RecordRevision at;     // The last to be included. Zero for the newest. See Hide.
    std::uint32_t offset = 0;
  };
  struct Describe {  // Spaces, whose names start with `space` and sort after `after`.
    Bytes after;
  };
  struct ListAnchors {  // Anchors, in the order of their ids.
    AnchorId from;
    bool only_that;
  };

  Bytes space;
  std::variant<List, Changes, Describe, ListAnchors> query;
};

// Results.

struct Committed {
  RecordRevision before;    // The space's revision, at which the guards held.
  RecordRevision revision;  // The same, if nothing changed.
  std::uint32_t deleted = 0;
};

struct GuardFailed {
  std::uint32_t guard = 0;  // The index of the first.
  RecordRevision revision;  // The space's.
};

// Nothing was done. Send the write again after `pause`, under a new number.
struct CommitDeferred {
  bool lacks_parts = false;  // Stage them again first. Otherwise the space is over its rate.
  Millis pause{};
};

struct PartStaged {};

// Nothing was done: the anchor has ended or never was, or a GrantAnchor has found it. A commit gets
// this only if its guards hold.
struct AnchorRefused {
  AnchorId id;
  RecordRevision revision;  // The space's.
};

struct AnchorsRenewed {
  std::vector<Millis> ttls;  // For each id: it lasts at least this long now. Zero if it has ended.
  RecordRevision revision;   // The space's.
};

struct AnchorInfo {
  AnchorId id;
  Millis ttl{};
  Millis remaining{};  // Zero once it is overdue. It can be renewed for as long as it is listed.
  std::uint32_t records = 0;
};

struct Anchors {
  std::vector<AnchorInfo> anchors;  // At most kAnchorsPerPage.
  RecordRevision revision;          // The space's.
  bool more = false;
};

// In a page, each is its encoded length and then this. Readers ignore any further fields.
struct Record {
  Bytes key;
  RecordRevision revision;
  RecordRevision created;     // Zero for a deletion.
  std::uint64_t version = 0;  // The puts since it was created.
  Bytes value;
  AnchorId anchor{};  // Zero for a deletion.
};

struct RecordSlice {
  Bytes bytes;
  RecordRevision at;  // Of the page. Ask for its other slices with this.
  // The rest is only in a page's first slice.
  std::uint32_t size = 0;  // Of the page.
  bool more = false;       // Another page may follow.
  Bytes skip_to;           // The next page's `from`, if this is a List's and has no record.
};

struct SpaceInfo {
  Bytes name;
  SpaceQuota quota;
  RecordRevision revision;
  RecordRevision floor;  // The oldest revision at which a List can be, or after which Changes can.
  std::uint64_t records = 0;
  std::uint64_t live_bytes = 0;
  std::uint64_t kept_bytes = 0;  // With the history.
};

struct Spaces {
  std::vector<SpaceInfo> spaces;  // In byte order, as many as fit.
  bool more = false;
};

}  // namespace tidelock::leases
