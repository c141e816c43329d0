// What an operation is for. Whatever ranks, limits or admits operations asks here.
#pragma once

#include <cstdint>
#include <optional>

#include "leases/operations/operations.h"

namespace tidelock::leases {

struct Traits {
  enum class Purpose : std::uint8_t {
    kNewWork,
    kKeeps,      // A lease, an anchor or a waiter lapses without it.
    kTakesOver,  // A lease that is being passed on lapses without it.
    kGivesUp,
  };

  // At a limit, new work is refused and upkeep goes on.
  [[nodiscard]] bool is_upkeep() const { return purpose != Purpose::kNewWork; }

  Purpose purpose = Purpose::kNewWork;
  std::optional<Handle> handle;  // The one that the operation presents.
};

// An anchor has no handle, since any writer of its space may renew it. So its renewal presents this
// one, which no claim has. From cluster version 5 on, it is live while that space has an anchor.
[[nodiscard]] Handle anchors_handle(ByteView space);
inline constexpr Token kFirstAnchorsToken{std::uint64_t{1} << 63};

// A Relay or a Conditional has the traits of the operation that it wraps.
[[nodiscard]] Traits traits_of(const Operation& operation);
[[nodiscard]] Traits traits_of(const LeaseOperation& operation);

}  // namespace tidelock::leases
