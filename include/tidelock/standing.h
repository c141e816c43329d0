#pragma once

#include <cstdint>

namespace tidelock {

// How things stand with a lease, as its holder sees them. Only the last two are final.
enum class Standing : std::uint8_t {
  kHeld,
  kInDoubt,  // Still safe, but revoked, in its last quarter, or without a client. Wind down.
  kLapsed,   // Not safe: stop. Lease time pauses in an outage, so a renewal may yet find it alive.
  kLost,     // The service has ended it.
  kGivenUp,  // Released, transferred or detached.
};

}  // namespace tidelock
