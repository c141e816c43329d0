// Staying in the wait queue, for a lone waiter, a gang and a gateway's caller alike.
#pragma once

#include <cstdint>

#include "client/keep_alives.h"
#include "client/offer_notices.h"

namespace tidelock::client {

// Decides when a wait should next send a Confirm. Its owner sends that, and ends the wait.
//
//   kAsking  --rest()--------------------------------> kResting
//   kAsking  --a notice, or a keep-alive's news------> kTold
//   kTold    --rest(), and on_confirm_due() at once--> kResting
//   kResting --ask(), after on_confirm_due() or not--> kAsking
class Waiter : private Occupant {
 public:
  enum class Stage : std::uint8_t {
    kAsking,   // A request is out. A wait begins here, with the one that joined the wait queue.
    kTold,     // Its offer has come meanwhile, perhaps after that request ran.
    kResting,  // It needs no request until on_confirm_due().
  };
  enum class Due : std::uint8_t {
    kOffer,  // The service has said that a Confirm would be granted.
    kPoll,   // No keep-alive keeps the waiter, so only a Confirm shows that it is alive.
  };

  // The service has said that the offer has not come, and that `ahead` waiters come first.
  void rest(std::uint16_t ahead, Instant now);
  void ask() { stage_ = Stage::kAsking; }
  // Its offer has been granted, so no keep-alive names it again.
  using Occupant::leave_seat;

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] leases::Handle handle() const override { return handle_; }

 protected:
  // A lone waiter, whom `client`'s keep-alives keep.
  Waiter(Client& client, leases::Handle waiter);
  // The gang of that lease. It has no seat, so its owner sends a Confirm after each pause too.
  Waiter(Client& client, leases::Token lease);
  ~Waiter() = default;

  using Occupant::fall_due_at;

 private:
  virtual void on_confirm_due(Due due, Instant now) = 0;  // Only while it rests.
  virtual void on_heard(const Reply& /*keep_alive*/) {}

  void on_told(Instant now);
  void on_kept(const Reply& reply, const leases::KeptAlive& answer, leases::Seat seat) final;
  void keep_alone(Instant now, ReplyHandler tell) final;

  leases::Handle handle_;
  Duration poll_interval_;
  Stage stage_ = Stage::kAsking;
  Timer told_;
  OfferNotices::Subscription subscription_;
};

}  // namespace tidelock::client
