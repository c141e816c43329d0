#pragma once

#include <optional>

#include "frontend/call.h"
#include "leases/operations/operations.h"

namespace tidelock::frontend {

// Adds the client's address to a registration, so that the service can say where a holder is. Any
// other request stays as it is.
inline void add_host(std::optional<leases::Request>& request, const Host& host) {
  if (!request) return;
  if (const auto* plain = std::get_if<leases::Register>(&*request)) {
    request = leases::RegisterFrom{plain->nonce};
  } else if (const auto* holder = std::get_if<leases::RegisterHolder>(&*request)) {
    request = leases::RegisterFrom{holder->nonce, holder->handle};
  }
  if (auto* hello = std::get_if<leases::RegisterFrom>(&*request)) {
    hello->host =
        leases::shortest_address({reinterpret_cast<const char*>(host.data()), host.size()});
  }
}

}  // namespace tidelock::frontend
