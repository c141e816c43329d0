#include "client/waiter.h"

#include <algorithm>
#include <utility>

#include "client/client.h"

namespace tidelock::client {

static_assert(leases::kMaxCountedAhead * leases::kTimePerWaiter <= leases::kLongestWaitersPause,
              "a live waiter polls well before the line would skip it");

Waiter::Waiter(Client& client, leases::Token lease)
    : handle_{lease},
      poll_interval_(client.settings().poll_interval),
      told_(client.connection().schedule(), [this](Instant now) { on_told(now); }),
      subscription_(client.connection().offer_notices(), lease, told_) {}

Waiter::Waiter(Client& client, leases::Handle waiter) : Waiter(client, waiter.token) {
  handle_ = waiter;
  take_seat(client, kWaiter);
}

void Waiter::rest(std::uint16_t ahead, Instant now) {
  if (is_seated()) {
    rejoin();
    fall_due_at(now + std::max<Duration>(poll_interval_, ahead * leases::kTimePerWaiter));
  }
  if (std::exchange(stage_, Stage::kResting) == Stage::kTold) told_.set(now);
}

void Waiter::on_told(Instant now) {
  if (stage_ == Stage::kResting) return on_confirm_due(Due::kOffer, now);
  stage_ = Stage::kTold;
}

void Waiter::on_kept(const Reply& reply, const leases::KeptAlive& answer, leases::Seat seat) {
  if (leases::has_seat(answer.called, seat)) told_.set(reply.ended);
  on_heard(reply);
}

void Waiter::keep_alone(Instant now, ReplyHandler /*tell*/) {
  if (stage_ == Stage::kResting) on_confirm_due(Due::kPoll, now);
}

}  // namespace tidelock::client
