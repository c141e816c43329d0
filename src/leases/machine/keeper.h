#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <utility>

#include "leases/machine/seating.h"
#include "leases/machine/wait_queues.h"
#include "leases/tables/claim_table.h"

namespace tidelock::leases {

// Whose KeepAlive it is.
struct Keeping {
  ClientId client;
  nopaxos::Credential key;  // It must be in force.
  const Policy* policy = nullptr;
  Millis last_pause{};            // That the service asked of this group.
  bool names_one_waiter = false;  // In all lanes.
};

// The rules of KeepAlive, in one lane. It moves each lease's own deadline, as a Renew does, so no
// other rule knows of seats. See journal/keep-alives.md.
class Keeper {
 public:
  Keeper(ClaimTable& claims, WaitQueues& wait_queues, const Now& now)
      : claims_(claims), wait_queues_(wait_queues), now_(now) {}

  // Gives a view of a SeatReport, which lasts until the next call.
  ByteView visit(const Keeping& who, std::span<const SeatVisit> visits);

  // How many leases it has renewed since this was last asked.
  [[nodiscard]] std::size_t take_renewed() { return std::exchange(renewed_, 0); }

 private:
  struct Found {
    ShortHash hash = 0;            // Of its token.
    const Claim* guess = nullptr;  // Null only if there is no such claim.
  };

  void fetch(std::span<const SeatVisit> visits, bool checks_names);
  [[nodiscard]] bool join(const Keeping& who, const SeatVisit& visit, const Claim* claim) const;
  [[nodiscard]] bool renew(const Keeping& who, const Claim* lease, bool checks_names);
  void hear_from(const Keeping& who, std::span<const SeatVisit> visits);

  ClaimTable& claims_;
  WaitQueues& wait_queues_;
  const Now& now_;
  std::size_t renewed_ = 0;
  std::array<Found, kSeats + kMaxJoins> found_;  // For each visit.
  SeatReport report_;
};

}  // namespace tidelock::leases
