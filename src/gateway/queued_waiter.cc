#include "gateway/queued_waiter.h"

#include <algorithm>

#include "net/clock.h"

namespace tidelock::gateway {
namespace {

// The joiner must send the keep-alives: an idle client does not find a new frontend when its own
// dies, and so gets no more notices. Other waiters share one client, so that they fill few groups.
PooledClient& keeper_for(const Caller& caller, PooledClient* joiner) {
  return joiner != nullptr ? *joiner : caller.pool->clients.front();
}

}  // namespace

QueuedWaiter::QueuedWaiter(Upstream& upstream, Caller caller, leases::Handle handle,
                           PooledClient* joiner)
    : Waiter(keeper_for(caller, joiner).client(), handle),
      upstream_(upstream),
      caller_(std::move(caller)),
      keeper_(keeper_for(caller_, joiner)),
      gets_notices_(joiner != nullptr) {}

bool QueuedWaiter::may_have_lapsed(Instant now) const {
  return now - confirmed_at_ >= leases::outlasted_by(leases::kSkippedWaiterLasts);
}

// If keep-alives go unanswered, a Confirm's timeout tells the caller in time to keep its place
// through another gateway.
void QueuedWaiter::sleep(std::uint16_t ahead, Instant asked_at, Instant until,
                         std::function<void(Instant now)> wake) {
  const Instant now = net::now();
  until_ = until;
  confirmed_at_ = asked_at;
  alarm_ = &upstream_.at(std::min(until, now + leases::kWaiterSilence),
                         [this, wake = std::move(wake)](Instant then) {
                           ask();
                           wake(then);
                         });
  rest(gets_notices_ ? ahead : 0, now);
  keeper_.wake(now);
}

void QueuedWaiter::on_confirm_due(Due /*due*/, Instant now) {
  until_ = now;
  alarm_->set(now);
}

void QueuedWaiter::on_heard(const client::Reply& keep_alive) {
  const Instant now = keep_alive.ended;
  confirmed_at_ = keep_alive.first_sent;
  // The pause that the cluster asks for is long, since it counts on its notices.
  if (!gets_notices_) fall_due_at(now + keeper_.client().settings().poll_interval);
  if (stage() != Stage::kResting) return;
  alarm_->set(caller_.must_stop_waiting() ? now : std::min(until_, now + leases::kWaiterSilence));
}

}  // namespace tidelock::gateway
