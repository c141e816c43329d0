// Who did something, from which host, and when. Every record of a holder, a waiter, a change or an
// operator's action carries one. See docs/audit.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "protocol/batch.h"

namespace tidelock::leases {

using nopaxos::WallTime;

struct Actor {
  Bytes principal;  // Its name. Empty if unknown.
  // An IP address of 4 or 16 bytes, or empty if unknown. For a gateway's caller it has 32 bytes:
  // the address that the gateway reported and then the gateway's own, both as IPv6.
  Bytes host;
  WallTime time;            // Zero if unknown.
  bool in_gang = false;     // The claim is a gang's member, and its value is the gang's name.
  bool value_only = false;  // The change sets a value, and the claim keeps its own Actor.
};

// Something that an operator did, and that no watch would show.
struct Action {
  std::uint64_t number = 0;  // One more than the last, except after a restore or an accepted loss.
  Bytes kind;                // The name of the command that does it.
  Bytes subject;             // A principal or a lease's name, or empty.
  Bytes detail;              // For a person.
  Actor by;
};

inline constexpr std::size_t kMaxActions = 4096;  // Older ones are forgotten.
inline constexpr std::size_t kMaxHost = 32;
inline constexpr std::size_t kMaxActor = 112;  // Encoded.

[[nodiscard]] constexpr bool is_address(ByteView host) {
  return host.empty() || host.size() == 4 || host.size() == 16;
}
// An IPv4 address that is mapped into IPv6 becomes its four bytes.
[[nodiscard]] ByteView shortest_address(ByteView address);
[[nodiscard]] Bytes relayed_host(ByteView caller, ByteView gateway);
// Such as "10.0.0.7", or "10.0.0.7 via 10.0.0.2". Empty if the host is unknown.
[[nodiscard]] std::string host_text(ByteView host);

// Such as "2027-01-08T03:12:00.250Z". Empty if the time is unknown.
[[nodiscard]] std::string time_text(WallTime time);
[[nodiscard]] Actor decode_actor(
    ByteView encoded);  // An unknown one if that is empty or malformed.

}  // namespace tidelock::leases
