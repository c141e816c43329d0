// A frontend marks the registration of a client of 0.2.0, so that the cluster still knows of that
// client after the frontend has restarted. No lease rule reads the mark.
#pragma once

#include <cstdint>

#include "leases/requests.h"

namespace tidelock::leases {

// The 40 bits that are left need only tell apart the registrations of one connection.
[[nodiscard]] constexpr Nonce marked_as_old(Nonce nonce) {
  constexpr std::uint64_t kMark = 0x01d020;
  return {nonce.value >> 24 << 24 | kMark};
}

}  // namespace tidelock::leases
