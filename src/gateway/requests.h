// From HTTP requests to those of the lease machine. openapi.yaml describes them.
#pragma once

#include <optional>

#include "client/gang_call.h"
#include "http/message.h"
#include "leases/operations/operations.h"

namespace tidelock::gateway {

extern const std::string_view kAcquireGangPath;
extern const std::string_view kKeepAlivePath;

// If so, parse_write() gives the write that it cancels.
[[nodiscard]] bool is_cancellation(std::string_view path);

// "GET" or "POST", or nothing if no operation has this path.
[[nodiscard]] std::optional<std::string_view> method_for(std::string_view path);

// These throw Refusal unless the request is valid. The secrets of new handles are left at zero,
// and the Relay has no key yet.
[[nodiscard]] leases::Relay parse_write(const http::Request& request);
[[nodiscard]] std::vector<leases::Handle> parse_keep_alive(const http::Request& request);
[[nodiscard]] client::GangRequest parse_gang(const http::Request& request);
[[nodiscard]] leases::Request parse_read(const http::Exchange& exchange);

}  // namespace tidelock::gateway
