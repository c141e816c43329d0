#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <utility>

#include "leases/machine/lines.h"
#include "leases/operations.h"
#include "leases/tables/claim_table.h"
#include "leases/tables/client_table.h"
#include "leases/tables/group_table.h"

namespace tidelock::leases {

// The rules of KeepAlive. It moves each lease's own deadline, as a Renew does, so no other rule
// knows of seats. See journal/keep-alives.md.
class Keeper {
 public:
  Keeper(ClientTable& clients, GroupTable& groups, ClaimTable& claims, Lines& lines, const Now& now)
      : clients_(clients), groups_(groups), claims_(claims), lines_(lines), now_(now) {}

  // The request must be valid, and the caller's key in force.
  Result apply(const nopaxos::Caller& caller, const Policy& policy, const KeepAlive& request);

  // How many leases it has renewed since this was last asked.
  [[nodiscard]] std::size_t take_renewed() { return std::exchange(renewed_, 0); }

 private:
  struct Named {
    Seat seat = 0;
    ShortHash hash = 0;            // Of its token.
    const Claim* guess = nullptr;  // Null only if there is no such claim.
  };

  void join(SeatGroup& group, std::span<const KeepAlive::Join> joins) const;
  std::span<const Named> fetch(const SeatGroup& group, ByteView mask, bool with_names);
  void renew(SeatGroup& group, const Policy& policy, ByteView mask);
  void hear_from(SeatGroup& group, nopaxos::Credential key, const Policy& policy, ByteView mask);

  ClientTable& clients_;
  GroupTable& groups_;
  ClaimTable& claims_;
  Lines& lines_;
  const Now& now_;
  std::size_t renewed_ = 0;
  std::array<Named, kSeats> named_;
};

}  // namespace tidelock::leases
