// Timers on a clock that the host supplies.
#pragma once

#include <functional>
#include <map>

#include "base/time.h"

namespace tidelock::client {

class Timer;

class Schedule {
 public:
  void run(Instant now);  // Fires what is due: earliest first, and ties in the order they were set.
  [[nodiscard]] Instant next() const { return due_.empty() ? kNever : due_.begin()->first; }

 private:
  friend class Timer;
  using Entries = std::multimap<Instant, Timer*>;

  Entries due_;
};

// Fires once for each set(), unless it is set again or destroyed first. Its action may do either.
class Timer {
 public:
  using Action = std::function<void(Instant now)>;

  Timer(Schedule& schedule, Action action);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { set(kNever); }

  void set(Instant when);

 private:
  friend class Schedule;

  Schedule& schedule_;
  Action action_;
  Schedule::Entries::iterator entry_;
};

}  // namespace tidelock::client
