// The messages of streams. One request draws many datagrams, and none
// passes through the log. Only the state machine and the frontends look into queries and pieces.
// See docs/internals/streams.md.
//
//   client  -- Pull -->   frontend  -- Fetch -->   sequencer  -- FetchRequest -->  follower
//           <- Pulled --            <- Fetched --             <- FetchResult --
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "protocol/batch.h"
#include "protocol/entry.h"
#include "protocol/frontend_id.h"

namespace tidelock::nopaxos {

using StreamId = Ordinal<struct StreamIdTag>;      // Never used twice by one connection.
using PullNumber = Ordinal<struct PullNumberTag>;  // Each stream counts its pulls from 1.

struct PullId {
  StreamId stream;
  PullNumber number;
};

// Every piece of an answer but its last is padded to this size, so that they leave as one GSO
// batch.
inline constexpr std::size_t kFullPiece = kFullBatch - 16;
inline constexpr std::size_t kPieceSize = 1320;   // The most, for a lone record.
inline constexpr std::uint32_t kMaxPieces = 256;  // In the answer to one pull.
inline constexpr std::chrono::milliseconds kLongestPullWait{5000};

// A datagram by itself, with no Preamble. It is never sent again: a later pull asks for what is
// still missing.
struct Pull {
  PullId id;
  std::uint32_t pieces = 0;  // The most that it wants.
  Slot floor;                // The answer must be from this slot or a later one.
  ByteView query;
  bool overlaps = false;  // A long answer should begin with its final piece.
};

// One datagram of the answer to a pull. With no piece and no wait, it is a refusal.
struct Pulled {
  PullId id;
  bool last = false;                 // To be sent.
  std::chrono::milliseconds wait{};  // If not zero: pull again after this, unless pieces come.
  ByteView piece;
  bool leads =
      false;  // It is the final piece, sent first, so that the next pull can leave at once.
};

struct Fetch {
  Caller caller;
  Pull pull;
};

struct Fetched {
  ConnectionId connection;
  Pulled pulled;
};

// The follower runs it on a committed state that includes `committed`.
struct FetchRequest {
  SessionNumber session;
  FrontendId frontend;
  Mark committed;
  Fetch fetch;
};

struct FetchResult {
  SessionNumber session;
  FrontendId frontend;
  Slot slot;  // Of the state that it shows.
  Fetched fetched;
};

}  // namespace tidelock::nopaxos
