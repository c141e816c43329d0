#include "gateway/place.h"

#include <algorithm>

#include "net/clock.h"

namespace tidelock::gateway {
namespace {

constexpr Duration kShortestPollGap = 200ms;  // As "Waiting" in docs/internals/protocol.md says.

}  // namespace

Place::Place(Upstream& upstream, Caller caller, leases::Handle handle, PooledClient* joiner)
    : upstream_(upstream), caller_(std::move(caller)), handle_(handle), joiner_(joiner) {
  take_seat(keeper().client(), kPlace);
}

// The joiner must send the keep-alives: an idle client does not find a new frontend when its own
// dies, and so gets no more notices. Other places share one client, so that they fill few groups.
PooledClient& Place::keeper() const {
  return joiner_ != nullptr ? *joiner_ : caller_.pool->clients.front();
}

bool Place::may_have_lapsed(Instant now) const {
  return now - confirmed_at_ >= leases::outlasted_by(leases::kSkippedPlaceLasts);
}

// If keep-alives go unanswered, a Confirm's timeout tells the caller in time to keep its place
// through another gateway.
void Place::sleep(std::uint16_t ahead, Instant asked_at, Instant until,
                  std::function<void(Instant now)> wake) {
  const Instant now = net::now();
  until_ = until;
  confirmed_at_ = asked_at;
  alarm_ = &upstream_.at(std::min(until, now + leases::kWaiterSilence),
                         [this, wake = std::move(wake)](Instant then) {
                           alarm_ = nullptr;
                           if (joiner_ != nullptr) joiner_->connection().forget_turn(handle_.token);
                           wake(then);
                         });
  if (joiner_ != nullptr) joiner_->connection().await_turn(handle_.token, *alarm_);
  rejoin();
  const Duration far_back = joiner_ != nullptr ? ahead * leases::kTimePerWaiter : 0ms;
  fall_due_at(now + std::max(kShortestPollGap, far_back));
  keeper().wake(now);
}

void Place::on_kept(const client::Reply& reply, const leases::KeptAlive& answer,
                    leases::Seat seat) {
  const Instant now = reply.ended;
  confirmed_at_ = reply.first_sent;
  // The pause that the cluster asks for can be longer than a turn, since it counts on its notices.
  if (joiner_ == nullptr) fall_due_at(now + kShortestPollGap);
  if (alarm_ == nullptr) return;
  const bool has_news = leases::has_seat(answer.called, seat) || caller_.must_stop_waiting();
  alarm_->set(has_news ? now : std::min(until_, now + leases::kWaiterSilence));
}

void Place::keep_alone(Instant now, client::ReplyHandler /*tell*/) {
  if (alarm_ != nullptr) alarm_->set(now);
}

}  // namespace tidelock::gateway
