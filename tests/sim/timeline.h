#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/time.h"

namespace tidelock::sim {

// Time since the run began. Only the simulator knows it: each process has its own Clock.
using TrueTime = Duration;

// Everything that is yet to happen, in order. Ties go to whatever was scheduled first.
class Timeline {
 public:
  using Action = std::function<void()>;

  [[nodiscard]] TrueTime now() const { return now_; }

  void after(Duration delay, Action action) {
    if (unused_.empty()) {
      unused_.push_back(actions_.size());
      actions_.emplace_back();
    }
    actions_[unused_.back()] = std::move(action);
    due_.push({now_ + delay, ++scheduled_, unused_.back()});
    unused_.pop_back();
  }

  // Does the next action, or moves to `limit` and returns false if there is none before it.
  bool step(TrueTime limit) {
    if (due_.empty() || due_.top().time > limit) {
      now_ = std::max(now_, limit);
      return false;
    }
    const Due next = due_.top();
    due_.pop();
    now_ = next.time;
    const Action action = std::move(actions_[next.action]);
    unused_.push_back(next.action);
    action();
    return true;
  }

 private:
  struct Due {
    TrueTime time;
    std::uint64_t order;
    std::size_t action;

    bool operator>(const Due& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  TrueTime now_{};
  std::uint64_t scheduled_ = 0;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
  std::vector<Action> actions_;  // Apart from the heap, which then moves only small things.
  std::vector<std::size_t> unused_;
};

}  // namespace tidelock::sim
