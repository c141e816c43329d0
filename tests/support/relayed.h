#pragma once

#include "leases/operations/operations.h"

namespace tidelock::support {

// `operation` in a Relay, if a Relay can hold it.
inline leases::Operation relayed(const leases::Operation& operation,
                                 const std::optional<leases::IdempotencyKey>& key) {
  return std::visit(
      [&](const auto& one) -> leases::Operation {
        if constexpr (std::is_convertible_v<decltype(one), leases::LeaseOperation>)
          return leases::Relay{one, key};
        return one;
      },
      operation);
}

}  // namespace tidelock::support
