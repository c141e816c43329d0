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
  const bool had_backlog = !stale_.empty();
  if (now - answered.first_sent > kLongBacklog) set_aside(now - kFreshFor + settings_.retry_for);
  if (stale_.empty()) return;
  stale_rest_until_ = now + kStepInterval;
  if (had_backlog) return;
  stale_timer_ =
      std::make_unique<Timer>(connection_.schedule(), [this](Instant at) { on_stale_timer(at); });
  stale_timer_->set(now + Duration(connection_.random() % kStepInterval.count()));
}

// For the waiting requests that time out before `deadline`.
void Client::set_aside(Instant deadline) {
  Tasks& queue = queued_.ordinary;
  Tasks aside;
  for (auto next = queue.begin(); next != queue.end() && next->deadline < deadline;) {
    const auto task = next++;
    // A later request must not overtake the end of a lease, and a ticket cannot wait.
    task->stale = !task->gives_up && !task->polls_ticket;
    if (task->stale) aside.splice(aside.end(), queue, task);
  }
  if (aside.empty()) return;
  // Some may have been stale before.
  const auto sooner = [](const Task& one, const Task& other) {
    return one.deadline < other.deadline;
  };
  if (!std::ranges::is_sorted(aside, sooner)) aside.sort(sooner);
  if (!stale_.empty() && sooner(aside.front(), stale_.back())) stale_.merge(aside, sooner);
  stale_.splice(stale_.end(), aside);
}

Instant Client::step_aside() {
  set_aside(kNever);
  const auto first = [](const Tasks& all) { return all.empty() ? kNever : all.front().deadline; };
  return std::min(first(stale_), first(queued_.ordinary));
}

Instant Client::step_forward() {
  if (stale_.empty()) return kNever;
  const Instant until = stale_.front().deadline + settings_.retry_for / kStepsOfAFullBacklog;
  while (!stale_.empty() && stale_.front().deadline <= until) revive(stale_.begin());
  return stale_.empty() ? kNever : stale_.front().deadline;
}

void Client::prefetch(Prefetch step) const {
  if (step == Prefetch::kIndex) return prefetch_object(*this);
  for (const Tasks* tasks : {&queued_.urgent, &queued_.ordinary, &stale_}) {
    if (tasks->empty()) continue;
    prefetch_object(tasks->front());
    if (tasks->size() > 1) prefetch_object(tasks->back());
  }
}

void Client::revive(Tasks::iterator task) {
  if (!std::exchange(task->stale, false)) return;
  queued_.ordinary.splice(queued_.ordinary.end(), stale_, task);
  if (stale_.empty()) leave_stale_line();
}

void Client::on_stale_timer(Instant now) {
  if (stale_.empty()) return;
  stale_timer_->set(now + kStepInterval);
  if (now < stale_rest_until_) return;
  if (!connection_.is_crowded()) {
    std::ignore = step_forward();
  } else if (in_flight_.empty()) {
    revive(stale_.begin());  // Its answer brings news.
  }
  start_queued(now);
}

}  // namespace tidelock::client
