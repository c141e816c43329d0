// Timers on a clock that the host supplies.
#pragma once

#include <boost/intrusive/set.hpp>

#include <functional>
#include <utility>

#include "base/time.h"

namespace tidelock::client {

class Schedule;

// Fires once for each set(), unless it is set again or destroyed first. Its action may do either.
class Timer : public boost::intrusive::set_base_hook<> {
 public:
  using Action = std::function<void(Instant now)>;

  Timer(Schedule& schedule, Action action) : schedule_(schedule), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { set(kNever); }

  void set(Instant when);

 private:
  friend class Schedule;
  friend bool operator<(const Timer& one, const Timer& other) { return one.when_ < other.when_; }

  Schedule& schedule_;
  Action action_;
  Instant when_ = kNever;
};

class Schedule {
 public:
  void run(Instant now);  // Fires what is due: earliest first, and ties in the order they were set.
  [[nodiscard]] Instant next() const { return due_.empty() ? kNever : due_.begin()->when_; }

 private:
  friend class Timer;

  boost::intrusive::multiset<Timer> due_;  // So setting a timer allocates nothing.
};

}  // namespace tidelock::client
