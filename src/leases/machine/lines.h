#pragma once

#include <cstddef>
#include <vector>

#include "leases/tables/claim_table.h"
#include "leases/tables/history.h"

namespace tidelock::leases {

// A YourTurn notice that is yet to be sent.
struct Wakeup {
  nopaxos::ConnectionId connection;
  Token place;
};

// Decides whose turn it is, and clears away what has expired.
//
// The first waiter in each line watches the name: its alarm is no later than any occupant's
// deadline. Nothing waits for the sweep, since every rule compares deadlines for itself.
class Lines {
 public:
  Lines(ClaimTable& claims, History& history, const LeaseTime& now, Millis confirm_within)
      : claims_(claims), history_(history), now_(now), confirm_within_(confirm_within) {}

  struct Obstacle {
    Name* name = nullptr;  // Null if there is none.
    bool own = false;      // The client holds or awaits the name already.
  };
  // What keeps this client, with this limit, from having the name now.
  [[nodiscard]] Obstacle obstacle(ByteView name, ClientId client, std::uint16_t limit);

  // Must follow whatever removes a claim, queues one or brings a deadline forward. If no claim is
  // left, that is the end of `name`.
  void settle(Name& name);

  // Answers about `budget` alarms, the earliest first.
  void answer_alarms(std::size_t budget);
  // Clears away up to `budget` expired leases and tickets.
  void sweep(std::size_t budget);

  [[nodiscard]] std::vector<Wakeup>& wakeups() { return wakeups_; }

 private:
  struct Occupancy;

  void expire(const Claim& claim);
  Occupancy drop_expired_occupants(Name& name);
  Occupancy advance(Name& name);
  const Claim& call(const Claim& waiter);
  void remind(const Claim& called);

  ClaimTable& claims_;
  History& history_;
  const LeaseTime& now_;
  Millis confirm_within_;
  std::vector<Wakeup> wakeups_;
  std::size_t work_ = 0;  // In alarms' worth, since answer_alarms() began.
};

}  // namespace tidelock::leases
