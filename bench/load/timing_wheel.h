#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace tidelock::bench {

// Timers that are set and fired in constant time, never early and at most a tick late. A timer
// cannot be cancelled: whoever is woken looks whether there is still something to do.
template <class Task>
class TimingWheel {
 public:
  static constexpr Duration kTick = 8192ns;

  TimingWheel(Instant now, std::size_t expected_timers) : next_tick_(tick_of(now)) {
    timers_.resize(expected_timers + 1);  // Touches the memory now rather than under load.
    timers_.resize(1);
  }

  void set(Instant when, Task task) {
    std::uint32_t index = free_;
    if (index == kNone) {
      index = timers_.size();
      timers_.emplace_back();
    }
    free_ = timers_[index].next;
    timers_[index] = {.tick = tick_of(when + kTick - 1ns), .task = task};
    hang(index);
  }

  // Calls `run` with each task that is due. It may set timers.
  void fire(Instant now, auto run) {
    const std::uint64_t last = tick_of(now);
    for (std::uint64_t tick = first_busy_tick(last + 1); tick <= last;
         tick = first_busy_tick(last + 1)) {
      next_tick_ = tick + 1;
      for (std::uint32_t index = take_spoke(tick % kSpokes); index != kNone;) {
        const Timer timer = timers_[index];
        if (timer.tick > tick) {
          hang(index);  // It is for a later turn of the wheel.
        } else {
          timers_[index].next = std::exchange(free_, index);
          run(timer.task);
        }
        index = timer.next;
      }
    }
    next_tick_ = std::max(next_tick_, last + 1);
  }

  // No timer is due before the result, which is at most about `limit`.
  [[nodiscard]] Instant quiet_until(Instant limit) const {
    return Instant(kTick * static_cast<std::int64_t>(first_busy_tick(tick_of(limit) + 1)));
  }

 private:
  static constexpr std::uint64_t kSpokes = 1 << 17;  // A turn takes about a second.
  static constexpr std::uint32_t kNone = 0;

  struct Timer {
    std::uint64_t tick = 0;
    std::uint32_t next = kNone;
    Task task{};
  };

  static std::uint64_t tick_of(Instant time) { return time.time_since_epoch() / kTick; }

  void hang(std::uint32_t index) {
    const std::uint64_t spoke = std::max(timers_[index].tick, next_tick_) % kSpokes;
    timers_[index].next = std::exchange(spokes_[spoke], index);
    busy_[spoke / 64] |= std::uint64_t{1} << spoke % 64;
  }

  std::uint32_t take_spoke(std::uint64_t spoke) {
    busy_[spoke / 64] &= ~(std::uint64_t{1} << spoke % 64);
    return std::exchange(spokes_[spoke], kNone);
  }

  [[nodiscard]] std::uint64_t first_busy_tick(std::uint64_t limit) const {
    for (std::uint64_t tick = next_tick_; tick < limit; tick += 64 - tick % 64) {
      const std::uint64_t ahead = busy_[tick % kSpokes / 64] >> tick % 64;
      if (ahead != 0) return std::min(tick + std::countr_zero(ahead), limit);
    }
    return limit;
  }

  std::uint64_t next_tick_;
  std::vector<Timer> timers_;
  std::uint32_t free_ = kNone;
  std::vector<std::uint32_t> spokes_ = std::vector<std::uint32_t>(kSpokes);
  std::array<std::uint64_t, kSpokes / 64> busy_{};
};

}  // namespace tidelock::bench
