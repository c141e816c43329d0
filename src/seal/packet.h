// The layout of every datagram. Numbers are little-endian. A header travels in the clear, and the
// tag at the datagram's end covers it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <type_traits>

#include "base/bytes.h"
#include "seal/crypto.h"
#include "seal/drop.h"
#include "seal/keys.h"
#include "wire/limits.h"

namespace tidelock::seal {

// Covers these layouts and the encoding of every message inside them. Every change to either
// raises it, here, in the Go client, and in docs/internals/protocol.md.
inline constexpr std::uint8_t kVersion = 5;
// Version 6 of the client protocol only adds messages for clients, so its prefixes still say 5.
// Its clients put this in the top byte of their hellos' ids and their counters. Clients of version
// 5, which is release 0.2.0, keep both below 2^63, and frontends refuse them.
inline constexpr std::uint8_t kClientVersion = 6;
inline constexpr std::uint64_t kClientVersionTag = std::uint64_t{0x80 | kClientVersion} << 56;
// Version 7 only adds pieces (pieces.h). Whoever joins them has this tag in its counters and its
// hellos' ids. A frontend tells such a client that it does too, by the version in its prefixes.
inline constexpr std::uint8_t kPiecesVersion = 7;
inline constexpr std::uint64_t kPiecesTag = std::uint64_t{0x80 | kPiecesVersion} << 56;
inline constexpr std::array<char, 2> kMagic{'T', 'L'};

enum class Kind : std::uint8_t {
  kRejection,
  kHello,
  kWelcome,
  kFromClient,
  kToClient,
  kPeer,
  kChallenge
};

// The top two bits of a prefix's kind, if that is kFromClient, kToClient or kPeer.
enum class Piece : std::uint8_t { kWhole = 0, kFirst = 0x80, kSecond = 0xC0 };
inline constexpr std::uint8_t kKindBits = 0x3F;

constexpr Kind marked(Kind kind, Piece piece) {
  return Kind((static_cast<std::uint8_t>(kind) & kKindBits) | static_cast<std::uint8_t>(piece));
}
constexpr Piece piece_of(Kind kind) {
  return kind == marked(kind, Piece::kSecond)  ? Piece::kSecond
         : kind == marked(kind, Piece::kFirst) ? Piece::kFirst
                                               : Piece::kWhole;
}
// Whether a datagram of that kind holds a message of the kind `whole`, or a piece of one.
constexpr bool carries(Kind kind, Kind whole) { return kind == marked(whole, piece_of(kind)); }

// Prefix and Rejection stay the same in all versions, so that a mismatch can be reported.
struct [[gnu::packed]] Prefix {
  std::array<char, 2> magic = kMagic;
  std::uint8_t version = kVersion;
  Kind kind = Kind::kRejection;
  // Of the hello or the peer's run, or the low half of a ConnectionId. Outsiders cannot guess it.
  std::uint64_t id = 0;
};

// The only datagram without a tag: its receiver and we have no key in common. To an operator
// whose epoch is later than all of ours, Keyring::cluster() follows it. To a peer that takes
// retired keys, a RetirementProof follows for each.
struct [[gnu::packed]] Rejection {
  Prefix prefix;  // With the id of the datagram that was dropped.
  Drop why = Drop::kMalformed;
};

using Cookie = std::array<char, 16>;  // See hello_cookies.h.
using Mac = std::array<char, kTagSize>;

struct [[gnu::packed]] Hello {
  Prefix prefix;
  Epoch epoch = 0;
  std::uint64_t credential = 0;
  std::array<char, sizeof(PublicKey)> client{};
  Cookie cookie{};  // Zeros at first, and then the one from the Challenge.
  Mac proof{};      // That the sender has the principal's key.
};

// The answer to a hello without a cookie. The client sends that hello again, with this cookie.
struct [[gnu::packed]] Challenge {
  Prefix prefix;  // With the hello's id.
  Cookie cookie{};
  Mac proof{};  // That the sender has the principal's key.
};

// Takes the place of a Challenge's cookie, in the answer to a hello that has one but cannot be
// welcomed yet.
struct [[gnu::packed]] Appointment {
  static constexpr std::uint16_t kMostMillis = 8000;

  std::array<char, 14> zeros{};
  std::uint16_t millis = 0;  // Until the frontend expects to have time for another hello.
};
static_assert(sizeof(Appointment) == sizeof(Cookie));

// Begins a welcome, which holds a Grant, and a datagram of messages for a client.
struct [[gnu::packed]] ToClientHeader {
  Prefix prefix;
  Nonce nonce;
};

struct Grant {
  nopaxos::ConnectionId connection;
  Key key{};
};

struct [[gnu::packed]] FromClientHeader {
  Prefix prefix;
  Epoch epoch = 0;
  std::uint64_t credential = 0;
  std::uint64_t counter = 0;
  std::uint64_t id_high = 0;  // The other half of the ConnectionId.
};

// A client's nonces are in lane 0, and a sequencer's have this bit set.
inline constexpr std::uint32_t kSequencerLanes = 1U << 31;

struct [[gnu::packed]] PeerHeader {
  Prefix prefix;
  std::uint64_t salt = 0;  // With the id, 128 random bits that make the key this run's own.
  Epoch epoch = 0;
  std::uint8_t older_keys = 0;  // How many keys before `epoch` the sender's file still has.
  std::uint8_t from = 0;
  std::uint8_t to = 0;
  std::uint64_t counter = 0;
};

// The header of the first piece of the message that a piece belongs to. A client's two counters are
// both odd or both even, since that tells whether they are urgent.
template <class Header>
Header first_of(Header piece) {
  if (piece_of(piece.prefix.kind) != Piece::kSecond) return piece;
  piece.prefix.kind = marked(piece.prefix.kind, Piece::kFirst);
  if constexpr (std::is_same_v<Header, ToClientHeader>) {
    piece.nonce.counter -= 1;
  } else {
    piece.counter -= std::is_same_v<Header, FromClientHeader> ? 2 : 1;
  }
  return piece;
}

static_assert(sizeof(Hello) == sizeof(ToClientHeader) + sizeof(Grant) + kTagSize);
static_assert(sizeof(Rejection) + Keyring::kMaxKeys * sizeof(RetirementProof) <=
              sizeof(PeerHeader) + kTagSize);
static_assert(sizeof(Challenge) <= sizeof(Hello));
static_assert(sizeof(FromClientHeader) + kTagSize <= wire::kMaxSealOverhead);
static_assert(sizeof(PeerHeader) + kTagSize <= wire::kMaxSealOverhead);

// Copies a T from the front of `bytes`, if they are long enough.
template <class T>
std::optional<T> peek(ByteView bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  return value;
}

// The prefix, if this could be a datagram of any version of Tidelock.
inline std::optional<Prefix> peek_prefix(ByteView datagram) {
  const auto prefix = peek<Prefix>(datagram);
  const bool plausible = prefix && prefix->magic == kMagic && datagram.size() <= wire::kMaxDatagram;
  return plausible ? prefix : std::nullopt;
}

}  // namespace tidelock::seal
