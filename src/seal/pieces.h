// A message that is too long for wire::kFullDatagram travels as two pieces. Each is sealed like a
// whole message, so a stranger can neither add nor replace one. To lose either is to lose the
// message. See journal/small-mtus.md.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "seal/packet.h"

namespace tidelock::seal {

// How a receiver takes a long message. Releases up to 0.4.0 take it only whole.
enum class Takes : std::uint8_t { kWhole = 1, kPieces = 2, kUnknown = kWhole | kPieces };

enum class Cut : std::uint8_t {
  kAtFull,  // So a link that passes a long message has passed a full datagram.
  kEvenly   // So the pieces of many messages of one even length leave as one GSO batch.
};

// What to send for one message, in order. They point into the buffer that they were sealed into.
using Datagrams = absl::InlinedVector<ByteView, 3>;

// Calls `seal`, which appends one datagram to `out`, for `plain` or for its pieces. A full datagram
// holds `room` bytes. A receiver that is unknown gets a long message in both forms.
Datagrams seal_to_fit(ByteView plain, std::size_t room, Takes takes, Cut cut, Bytes& out,
                      absl::FunctionRef<void(Piece, ByteView)> seal);

// What opening a piece gives, until its partner has come.
struct Incomplete {};

// Keeps authentic pieces until their partners come, in either order. A piece has one place, by a
// hash, and a later one replaces it. So those whose partners were lost take no room from others.
class Joiner {
 public:
  explicit Joiner(std::size_t places) : count_(places) {}

  // `plain` is a piece, and `first` is the header that its message's first piece has. Returns true
  // if `plain` is now the whole message.
  [[nodiscard]] bool join(ByteView first, Piece piece, Bytes& plain);

 private:
  struct Place {
    Bytes first;
    Piece piece = Piece::kWhole;
    Bytes plain;
  };

  std::size_t count_;
  std::vector<Place> places_;  // Empty until a piece comes.
};

}  // namespace tidelock::seal
