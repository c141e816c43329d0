// The part of Client that sets a backlog aside, so that new requests do not wait for the whole
// fleet's backlog after an outage or a burst (rules 13 and 14 of docs/internals/protocol.md).
#include <algorithm>
#include <tuple>
#include <utility>

#include "client/client.h"

namespace tidelock::client {
namespace {

// A burst's backlog is shorter, and is best served in order. Behind a longer one, requests would
// time out after they had left, and each would then cost a Resolve as well.
constexpr Duration kLongBacklog = 1500ms;
constexpr Duration kFreshFor = 100ms;
// So a backlog leaves about one and a half times as fast as it came. The whole fleet hears at once
// that a crowd has gone, and at any faster pace it would make another.
constexpr Duration kStepInterval = 200ms;

}  // namespace

void Client::note_capacity(const Task& answered, Instant now) {
  if (!connection_.is_crowded() || has_stepped_aside()) return;
  const bool had_backlog = queue_.has(Line::kBacklog);
  if (now - answered.first_sent > kLongBacklog) {
    queue_.set_aside(now - kFreshFor + settings_.retry_for);
  }
  if (!queue_.has(Line::kBacklog)) return;
  backlog_rests_until_ = now + kStepInterval;
  if (had_backlog) return;
  backlog_timer_ =
      std::make_unique<Timer>(connection_.schedule(), [this](Instant at) { on_backlog_timer(at); });
  backlog_timer_->set(now + Duration(connection_.random() % kStepInterval.count()));
}

Instant Client::step_aside() {
  queue_.set_aside(kNever);
  return std::min({queue_.first_deadline(Line::kBacklog), queue_.first_deadline(Line::kFresh),
                   queue_.first_deadline(Line::kUpkeep)});
}

Instant Client::step_forward() {
  queue_.revive_oldest(settings_.retry_for / kStepsOfAFullBacklog);
  return queue_.first_deadline(Line::kBacklog);
}

void Client::prefetch(Prefetch step) const {
  step == Prefetch::kIndex ? prefetch_object(*this) : queue_.prefetch();
}

void Client::on_backlog_timer(Instant now) {
  if (!queue_.has(Line::kBacklog)) return;
  backlog_timer_->set(now + kStepInterval);
  if (now < backlog_rests_until_) return;
  if (!connection_.is_crowded()) {
    std::ignore = step_forward();
  } else if (in_flight_.empty()) {
    queue_.revive_oldest(0ns);  // Its answer brings news.
  }
  start_queued(now);
}

}  // namespace tidelock::client
