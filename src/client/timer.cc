#include "client/timer.h"

namespace tidelock::client {

void Schedule::run(Instant now) {
  while (next() <= now) {
    Timer& timer = *due_.begin();
    timer.set(kNever);
    const Timer::Action action = timer.action_;  // A copy, which outlives the timer.
    action(now);
  }
}

void Timer::set(Instant when) {
  auto& due = schedule_.due_;
  if (is_linked()) due.erase(due.iterator_to(*this));
  when_ = when;
  if (when != kNever) due.insert(*this);
}

}  // namespace tidelock::client
