// What a queue in front of the lease machine needs to know about a request, without any state.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

// No request that fits a datagram costs more, so a token bucket must hold at least this much.
inline constexpr std::uint32_t kMaxRequestCost = 64;

// The most that an encoded Request can cost a replica, in bytes logged and in work. A renewal costs
// 1, and a malformed request the maximum. Rates and queues charge this, so that a costly request
// buys its sender no advantage.
[[nodiscard]] std::uint32_t cost_of(ByteView request);
[[nodiscard]] std::uint32_t cost_of(const std::optional<Request>& decoded, std::size_t bytes);

// Whether it is a KeepAlive that names no waiter. That overtakes its client's other calls, in rates
// and in queues. The request is not decoded.
[[nodiscard]] bool keeps_only_leases(ByteView request);

// The part of that cost which does not depend on the request's length.
[[nodiscard]] std::size_t work_of(const Request& request);

}  // namespace tidelock::leases
