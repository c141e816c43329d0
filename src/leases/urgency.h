// What a queue in front of the lease machine needs to know about a request, without any state.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "leases/operations.h"

namespace tidelock::leases {

// Whether this request keeps a lease or a waiter's place from running out, or frees a name. Under
// overload such requests go first.
[[nodiscard]] bool is_urgent(const Request& request);
[[nodiscard]] bool is_urgent_encoded(ByteView request);

struct RequestClass {
  bool urgent = false;
  // The most that the request can cost a replica, in bytes logged and in work. A renewal costs 1.
  // Rates and fair queueing charge this, so that a costly request buys its sender no advantage.
  std::uint32_t cost = 1;
};

// No request that fits a datagram costs more, so a token bucket must hold at least this much.
inline constexpr std::uint32_t kMaxRequestCost = 64;

// Nothing if `request` is not one encoded Request. The machine may still find it invalid.
[[nodiscard]] std::optional<RequestClass> classify(ByteView request);

}  // namespace tidelock::leases
