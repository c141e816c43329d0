#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "client/keep_alives.h"

namespace tidelock::client {

// Up to 256 leases or as many waiters, with one timer, and at most one keep-alive out.
class Group {
 public:
  Group(KeepAlives& all, std::uint32_t index);
  Group(const Group&) = delete;
  Group& operator=(const Group&) = delete;
  ~Group();

  [[nodiscard]] bool has_room() const { return taken_ < leases::kSeats; }
  [[nodiscard]] std::uint64_t phase() const { return phase_; }

  void take(Occupant& occupant, leases::Millis ttl);
  void leave(Occupant& occupant);
  void fall_due_at(leases::Seat seat, Instant due);
  void rejoin(leases::Seat seat) { slots_[seat].alone = slots_[seat].is_scout = false; }
  void give_up_call(Instant now);

 private:
  struct Slot {
    Occupant* occupant = nullptr;
    Instant due = kNever;
    leases::Millis ttl{};
    bool fresh = false;     // No request has been sent for this occupant.
    bool named = false;     // The keep-alive that is out names this occupant.
    bool joined = false;    // An answer has shown that the service has this occupant in the seat.
    bool alone = false;     // It sends its own requests, until one succeeds.
    bool is_scout = false;  // It is alone, and asks for the whole group why none was kept.
    bool awaits_scout = false;

    [[nodiscard]] bool is_waiter() const { return ttl == Occupant::kWaiter; }
  };
  // What a keep-alive asked for one seat. The occupant may have left since.
  struct Named {
    leases::Seat seat = 0;
    leases::Token token;
    leases::Millis ttl{};
    ReplyHandler tell;
  };

  void on_timer(Instant now);
  void set_timer();
  void wake_by(Instant time);
  void prefetch_occupant(std::size_t seat) const;
  void send(Instant now);
  [[nodiscard]] Instant next_keep_alive(Instant now) const;
  void name(leases::Seat seat, leases::KeepAlive& request, Instant now);
  void note_pause(const leases::KeptAlive& answer, Instant now);
  void on_answer(const leases::Result& result, Instant now);
  [[nodiscard]] const leases::KeptAlive* checked(const leases::Result& result) const;
  void move_to_earlier_groups();
  void send_due_alone(bool all, Instant now);
  void send_alone(leases::Seat seat, Instant now, ReplyHandler tell);
  void unfreshen(Slot& slot) { fresh_ -= std::exchange(slot.fresh, false) ? 1 : 0; }
  [[nodiscard]] bool is_out() const { return call_ != nopaxos::CallId{}; }

  KeepAlives& all_;
  Client& client_;
  std::uint32_t index_;
  std::uint64_t phase_;
  std::vector<Slot> slots_;
  std::size_t taken_ = 0;
  std::size_t first_free_ = 0;  // No earlier seat is free.
  std::size_t fresh_ = 0;
  Duration pause_;  // The service's last advice to waiters.

  leases::ClientId identity_;  // Under which the seats were joined.
  nopaxos::CallId call_;
  Instant sent_at_;
  bool is_large_ = false;        // The call has more than kFewJoins.
  Instant give_up_at_ = kNever;  // If the call is large, or names someone who has left.
  Duration waited_in_vain_{};    // What the last call was allowed, if it was given up.
  std::vector<Named> named_;
  Instant wake_at_ = kNever;
  Timer timer_;
};

}  // namespace tidelock::client
