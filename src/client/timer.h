// Timers on a clock that the host supplies.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <limits>
#include <utility>

#include "base/time.h"

namespace tidelock::client {

class Timer;

// Nearly every timer is cancelled before it fires. So that only frees its cell, and the entry in
// the heap goes later. Neither touches another timer's memory.
class Schedule {
 public:
  Schedule() = default;
  Schedule(const Schedule&) = delete;
  Schedule& operator=(const Schedule&) = delete;

  void run(Instant now);  // Fires what is due: earliest first, and ties in the order they were set.
  // When the next timer is due. With many timers it may be earlier: the time of a cancelled one.
  [[nodiscard]] Instant next();

 private:
  friend class Timer;
  static constexpr std::uint32_t kNoCell = std::numeric_limits<std::uint32_t>::max();
  static constexpr std::uint32_t kMostForExactTimes = 256;

  struct Cell {
    Timer* timer = nullptr;    // Null while it is free.
    std::uint64_t ticket = 0;  // Of the entry that counts; if it is free, the next free cell.
  };
  struct Entry {
    Instant when;
    std::uint64_t ticket = 0;  // Counts the calls of add().
    std::uint32_t cell = 0;

    friend bool operator>(const Entry& one, const Entry& other) {
      return one.when != other.when ? one.when > other.when : one.ticket > other.ticket;
    }
  };

  [[nodiscard]] std::uint32_t add(Timer& timer, Instant when);
  void remove(std::uint32_t cell);
  Entry pop();
  [[nodiscard]] bool is_stale(const Entry& entry) const;

  absl::InlinedVector<Entry, 2> heap_;
  absl::InlinedVector<Cell, 2> cells_;
  std::uint32_t first_free_ = kNoCell;
  std::uint32_t taken_ = 0;
  std::uint64_t last_ticket_ = 0;
};

// Fires once for each set(), unless it is set again or destroyed first. Its action may do either.
class Timer {
 public:
  using Action = std::function<void(Instant now)>;

  Timer(Schedule& schedule, Action action) : schedule_(schedule), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { set(kNever); }

  void set(Instant when) {
    if (cell_ != Schedule::kNoCell) schedule_.remove(std::exchange(cell_, Schedule::kNoCell));
    if (when != kNever) cell_ = schedule_.add(*this, when);
  }

 private:
  friend class Schedule;

  Schedule& schedule_;
  Action action_;
  std::uint32_t cell_ = Schedule::kNoCell;
};

}  // namespace tidelock::client
