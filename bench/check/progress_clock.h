#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "bench/history/archive.h"

namespace tidelock::bench {

// A clock that stands still whenever lease time may have stopped or been in doubt, by rule 5 of
// docs/internals/frontends.md. Only time on this clock can show that a lease has lasted too long.
// It is built from what the clients saw and the bench did, and takes no server's word.
class ProgressClock {
 public:
  // The clock runs through each tick in which an offered operation completed promptly. A late
  // answer may have left the service before a stall, so it proves nothing.
  static constexpr Duration kTick = 20ms;
  static constexpr Duration kPrompt = 250ms;
  // But it stops if more holders wait over kLate for their due renewals than are served sooner,
  // judging by the last kLookBack. It stays stopped for kTail, as long as a frontend goes on
  // reporting a slow turn.
  static constexpr Duration kLate = 150ms;
  static constexpr Duration kLookBack = 200ms;
  static constexpr Duration kTail = 300ms;
  // It also stops while the run's own faults keep most proxies down, each for up to this long.
  static constexpr Duration kLongestOutage = 60s;
  using ProxiesDown = std::function<bool(Instant)>;

  ProgressClock(const Archive& archive, const ProxiesDown& proxies_down);

  [[nodiscard]] Duration at(Instant time) const;
  // The reading of a clock that stops only in stalls, and not in doubt.
  [[nodiscard]] Duration served_until(Instant time) const;
  // Whether it has stopped for anything but a stall in the `span` before `time`.
  [[nodiscard]] bool doubted_before(Instant time, Duration span) const {
    return served_until(time) - at(time) > served_until(time - span) - at(time - span);
  }
  // `time` if the clock runs then, or else the end of that stop.
  [[nodiscard]] Instant next_running(Instant time) const;

 private:
  [[nodiscard]] std::size_t index_of(Instant time) const;

  std::int64_t first_tick_ = 0;
  // Each has a count of ticks for each tick from the first, and one more.
  std::vector<std::uint32_t> ran_before_{0};
  std::vector<std::uint32_t> served_before_{0};
};

}  // namespace tidelock::bench
