#include "client/timer.h"

#include <utility>

namespace tidelock::client {

void Schedule::run(Instant now) {
  while (next() <= now) {
    Timer& timer = *due_.begin()->second;
    timer.set(kNever);
    const Timer::Action action = timer.action_;  // A copy, which outlives the timer.
    action(now);
  }
}

Timer::Timer(Schedule& schedule, Action action)
    : schedule_(schedule), action_(std::move(action)), entry_(schedule.due_.end()) {}

void Timer::set(Instant when) {
  Schedule::Entries& due = schedule_.due_;
  if (entry_ != due.end()) due.erase(entry_);
  entry_ = when == kNever ? due.end() : due.emplace(when, this);
}

}  // namespace tidelock::client
