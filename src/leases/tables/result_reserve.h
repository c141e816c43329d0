#pragma once

#include <optional>

#include "base/bytes.h"
#include "leases/containers/inline_bytes.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

// The results that one client keeps while the service, or its principal, is at its limit of
// results. Any client can cause that by never acknowledging, so every client has this room to
// itself.
//
// The results are packed, since every client may fill its reserve: a renewal's takes 5 to 8 bytes.
// Each is filed under the low byte of its write's number, or under two bytes if the write is "far":
// over kMaxInFlight above the acknowledged number. Every number passed in must be in the client's
// window.
struct ResultReserve {
  InlineBytes<16> packed;

  // The view lasts until the reserve next changes.
  [[nodiscard]] std::optional<ByteView> find(RequestNumber number, bool is_far) const;
  ByteView add(RequestNumber number, bool is_far, ByteView reply);  // If find() does not know it.

  // Renewals and releases that succeeded do not count, or they would leave others no room.
  [[nodiscard]] bool is_full(std::size_t limit) const;
  // Results that were added as far have this room to themselves, and do not count above.
  [[nodiscard]] bool is_full_for_far(std::size_t limit) const;

  // The acknowledged number has moved on from `from` to `to`, which may be beyond the window.
  void acknowledge(RequestNumber from, RequestNumber to);

  [[nodiscard]] bool is_well_formed() const;  // For one that was read from a snapshot.
};

}  // namespace tidelock::leases
