// What makes a request valid. Clients ask before they send, and the machine before it executes.
#pragma once

#include <optional>
#include <string>

#include "leases/limits.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

// What is wrong and what is allowed, or nothing if all is well.
using Problem = std::optional<std::string>;

// For a client, which does not know how the servers are configured: they may allow less.
inline constexpr Limits kWidestLimits{.max_ttl = 365 * 24h, .max_wait = 365 * 24h};

[[nodiscard]] Problem find_problem(const Operation& operation, const Limits& limits);
[[nodiscard]] Problem find_problem(const Request& request, const Limits& limits);

[[nodiscard]] Problem find_problem_in_keep_alive(const KeepAlive& request);
[[nodiscard]] Problem find_problem_in_name(ByteView name);
[[nodiscard]] bool is_valid_name(ByteView name);

}  // namespace tidelock::leases
