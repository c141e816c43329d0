// What a stream carries: the records in a Piece, their positions, and the queries that only
// frontends make. See docs/internals/streams.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "leases/operations/actor.h"
#include "leases/operations/operations.h"
#include "protocol/stream_messages.h"
#include "wire/codec.h"

namespace tidelock::leases {

// Encodes as a Change does, but owns nothing.
struct ChangeView {
  Revision revision;
  Change::Kind kind = Change::Kind::kGranted;
  ByteView name;
  Token token;
  Token replaces;
  ByteView value;
};

// A record of Subject::kChanges. One that was made at cluster version 1 ends after its `change`.
struct ChangeRecord {
  ChangeView change;
  std::uint16_t limit = 0;
  ByteView who;  // An encoded Actor, or empty.
};

// From cluster version 4 on, this follows the ChangeRecord of an expiry or of a preemption.
struct Circumstances {
  // The lease time since the last renewal or the grant, if that was for the lease's own TTL.
  Millis unrenewed{};
  bool preempted = false;
};

struct ExplainedChange {
  ChangeRecord record;
  Circumstances circumstances;
};

// From cluster version 5 on, the release or the expiry of a claim that had been revoked.
struct RevokedEnd {
  ExplainedChange change;
  bool revoked = true;
};

// A record of the other subjects. Its token is zero if the name has no holder. In
// Subject::kHolders, a cordon is a record of its own, whose limit is kCordonsLimit.
struct HolderRecord {
  ByteView name;
  Token token;
  std::uint16_t limit = kExclusive;
  bool in_transfer = false;
  bool revoked = false;
  ByteView value;
  ByteView who;
  // Only Subject::kNames has the rest.
  Millis remaining{};
  std::uint32_t holder_count = 0;
  std::uint32_t waiter_count = 0;
  std::optional<ByteView> cordon;  // Its reason.
};

// These ignore any bytes after the fields that they know.
[[nodiscard]] std::optional<ChangeRecord> decode_change(ByteView record);
[[nodiscard]] std::optional<Circumstances> circumstances_in(ByteView change);
[[nodiscard]] bool is_revoked_end(ByteView change);
[[nodiscard]] std::optional<HolderRecord> decode_holder(ByteView record);
[[nodiscard]] std::optional<Piece> decode_piece(ByteView padded);

// Calls `visit` with each of a Piece's records, up to any that is cut short.
void for_each_record(ByteView records, const auto& visit) {
  wire::decode_each<ByteView>(records, visit);
}

// Positions sort as bytes. That of a name in Subject::kNames is the name itself.
inline constexpr std::size_t kRevisionPositionSize = 8;
inline constexpr std::size_t kMaxPosition = kMaxName + 1 + kRevisionPositionSize;
inline constexpr ByteView kAfterAllNames = "\xff";
[[nodiscard]] Bytes position_of(Revision revision);
[[nodiscard]] Revision revision_at(ByteView position);
void set_holders_position(Bytes& position, ByteView name, Token token);

// ---- What a frontend asks for itself

// Differs between two states if any key may read other names in one than in the other.
using RightsDigest = Opaque<struct RightsDigestTag>;

inline constexpr std::size_t kMaxRoots = 16;
inline constexpr std::size_t kRootSize = 4;

// As a ReadRange of changes, for the names that start with any of `roots`. Each piece of the answer
// is a RightsDigest and then a Piece.
struct ReadFeed {
  std::vector<Bytes> roots;
  Bytes after;
  Bytes until;
};

struct ReadRights {  // Rights.
  nopaxos::Credential credential;
};

struct Rights {
  nopaxos::Credential credential;
  RightsDigest digest;
  Revision newest;
  std::vector<Permit> permits;  // None if the key is not in force.
};

using Query = std::variant<ReadRange, ReadFeed, ReadRights>;

// Packs records into encoded Pieces.
class PieceWriter {
 public:
  struct Shape {
    std::size_t pieces = 1;  // At most.
    std::size_t size = nopaxos::kFullPiece;
    ByteView head;  // Begins each piece.
  };

  PieceWriter(const Shape& shape, ByteView after, Revision newest, std::vector<Bytes>& out);

  // False if there is no room for it. Then call stop(), and add no more.
  [[nodiscard]] bool add(ByteView position, ByteView record);
  void stop() { close(last_, true); }
  // All records up to `through` have been added. The range goes on after that if there is `more`.
  void finish(ByteView through, bool more);
  [[nodiscard]] std::size_t most_pieces() const { return shape_.pieces; }

 private:
  [[nodiscard]] bool fits(std::size_t bytes) const;
  void close(ByteView through, bool more);

  Shape shape_;
  Revision newest_;
  std::vector<Bytes>& out_;
  Bytes after_;  // These three are of the open piece.
  Bytes last_;
  Bytes records_;
};

}  // namespace tidelock::leases
