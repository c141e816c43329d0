// Keeps a client's leases and waiters alive, many with one request. docs/internals/keep-alives.md
// has the rules.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "client/reply.h"
#include "client/timer.h"
#include "leases/operations/operations.h"

namespace tidelock::client {

class Client;
class Group;

// When a lease is next renewed: at one of the regular instants that its group's random `phase`
// gives, so that a fleet spreads out again after an outage.
//
// Two steps are just under the time from one renewal until the next is needed, so only a lease's
// first renewal is much earlier than that. The millisecond offsets the one in validity_end(), which
// would make that time less than two steps for the shortest TTLs.
[[nodiscard]] constexpr Duration renewal_step(Duration ttl) { return ttl * 16 / 100; }
[[nodiscard]] constexpr Instant renewal_time(std::uint64_t phase, Instant valid_until,
                                             Duration ttl) {
  const Instant latest = valid_until + 1ms - ttl * 2 / 3;
  const auto position = static_cast<std::uint64_t>(latest.time_since_epoch().count()) + phase;
  return latest - Duration(position % static_cast<std::uint64_t>(renewal_step(ttl).count()));
}

// A renewal that fails at once must not be repeated at once.
[[nodiscard]] constexpr Duration pause_after_failure(Duration ttl) { return ttl / 20; }

// A lease that renews itself, or a waiter. Nothing is sent for one that has left its seat.
class Occupant {
 public:
  Occupant() = default;
  Occupant(const Occupant&) = delete;
  Occupant& operator=(const Occupant&) = delete;

 protected:
  ~Occupant() { leave_seat(); }

  static constexpr leases::Millis kWaiter{};  // In place of a TTL.
  void take_seat(Client& client, leases::Millis ttl);
  void leave_seat();
  [[nodiscard]] bool is_seated() const { return group_ != nullptr; }

  // These three are for one that is seated.
  [[nodiscard]] std::uint64_t phase() const;
  void fall_due_at(Instant due);
  void rejoin();  // Its own request has succeeded, so keep-alives may name it again.

 private:
  friend class Group;

  [[nodiscard]] virtual leases::Handle handle() const = 0;
  // A request for it is about to leave. The handler that this returns gets the reply.
  virtual ReplyHandler on_due(Instant /*due*/, Instant /*now*/) { return {}; }
  // A keep-alive has kept it. For a lease, `reply` is as that of a Renew.
  virtual void on_kept(const Reply& reply, const leases::KeptAlive& answer, leases::Seat seat) = 0;
  virtual void on_denied() {}  // A keep-alive was, for its key or its right. Another will follow.
  // No keep-alive will do: it must send a Renew or a Confirm, and then say when it is next due.
  virtual void keep_alone(Instant now, ReplyHandler tell) = 0;

  Group* group_ = nullptr;
  leases::Seat seat_ = 0;
};

// One client's groups, and what they share.
class KeepAlives {
 public:
  // A keep-alive with this many fits the 576 bytes that IPv4 guarantees, on every link.
  static constexpr std::size_t kFewJoins = 12;

  explicit KeepAlives(Client& client);
  KeepAlives(const KeepAlives&) = delete;
  KeepAlives& operator=(const KeepAlives&) = delete;
  ~KeepAlives();

  [[nodiscard]] bool available() const;  // False while the client has no identity.
  void abandon(Instant now);             // Gives up those that are out.

 private:
  friend class Group;
  friend class Occupant;

  // Leases have the even groups and waiters the odd ones, so that no lease waits for waiters.
  struct Pool {
    std::vector<std::unique_ptr<Group>> groups;
    std::size_t first_with_room = 0;  // No earlier group has a free seat.
  };

  [[nodiscard]] Group& group_with_room(bool for_waiter);
  [[nodiscard]] std::size_t most_joins(Instant now) const;  // In one keep-alive.
  void note_large_loss(Instant now) { joins_few_until_ = now + 1min; }
  void note_delay(Duration until_answered);
  [[nodiscard]] Duration timeout_with_large() const;
  void note_room(std::uint32_t group);
  [[nodiscard]] leases::KeepAlive begin(std::uint32_t group);

  Client& client_;
  std::array<Pool, leases::kOwnGroups> pools_;
  leases::Beat last_beat_;
  Duration last_delay_{};
  Instant joins_few_until_ = Instant::min();
};

}  // namespace tidelock::client
