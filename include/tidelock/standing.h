#pragma once

#include <array>
#include <cstddef>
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

// Why a lease is not kHeld. See "Why a lease ended" in docs/audit.md.
enum class Trouble : std::uint8_t {
  kNone,
  kRevoked,
  kPreempted,
  kCutOff,      // Its renewals had no answer in time: the network or the service failed.
  kPaused,      // This process did not run for a quarter of the TTL, or its machine slept.
  kDenied,      // Its renewals were refused, since the key or its right has ended.
  kNotRenewed,  // The program did not renew it, or closed its client.
  kTakenOver,   // Somebody adopted or released it with its handle.
};

[[nodiscard]] constexpr const char* to_string(Trouble trouble) {  // Such as "cut_off".
  constexpr std::array kNames{"none",   "revoked", "preempted",   "cut_off",
                              "paused", "denied",  "not_renewed", "taken_over"};
  return kNames.at(static_cast<std::size_t>(trouble));
}

}  // namespace tidelock
