// The router's half of a KeepAlive: it turns the group's seats into visits for the lanes, and their
// reports into the answer. Keeper is the other half. See journal/keep-alives.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "leases/operations/operations.h"
#include "leases/tables/group_table.h"

namespace tidelock::leases {

// What a KeepAlive asks about one token.
struct SeatVisit {
  Token token;
  Secret secret;  // If it joins.
  Seat seat = 0;
  bool joins = false;
  bool is_seated = true;  // Not if a later join has taken its seat.
  bool renews = false;
  bool hears = false;
};

// What one lane made of its visits. Only the outcomes that are in use travel.
struct SeatReport {
  enum Outcome : std::uint8_t { kPassedOver, kJoinFailed, kKept, kCalled };

  LeaseTime needed_until;
  Millis pause{};
  std::array<Outcome, kSeats + kMaxJoins> outcomes{};

  [[nodiscard]] ByteView view(std::size_t visits) const {
    return {reinterpret_cast<const char*>(this), offsetof(SeatReport, outcomes) + visits};
  }
};

// These three come in order, for a valid request that the group has admitted. The first adds the
// visits, in the order of their seats, and says whether the request names exactly one waiter.
bool begin_keep_alive(SeatGroup& group, const KeepAlive& request, std::vector<SeatVisit>& visits);
// Returns the pause that the lane asks for.
Millis take_report(SeatGroup& group, std::span<const SeatVisit> visits, ByteView report);
// `pause` is the longest of those, and `waiters` are the whole service's. Returns the reply.
using KeptAliveReply = std::array<char, 128>;
ByteView finish_keep_alive(SeatGroup& group, Millis pause, std::size_t waiters,
                           KeptAliveReply& out);

// A waiter that no notice can reach, as after a failover, learns of its offer from a keep-alive. So
// it sends two in an offer. It sends fewer if it is far back in the wait queue, or if waiters are
// many, and its offer is then longer.
[[nodiscard]] inline Millis pause_among(std::size_t waiters) {
  constexpr std::size_t kWaitersPerMillisecond = 10;
  return Millis(waiters / kWaitersPerMillisecond);
}

}  // namespace tidelock::leases
