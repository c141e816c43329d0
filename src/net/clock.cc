#include "net/clock.h"

#include <algorithm>

namespace tidelock::net {
namespace {

// A pause among the readings that make up one time is measured by the slewed clocks. Repeating any
// longer reading keeps the error near 0.1 ms, of the millisecond that local validity has to spare.
constexpr Duration kLongestReading = 1ms;

}  // namespace

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Instant now() { return Instant(read_clock(CLOCK_MONOTONIC_RAW)); }

// CLOCK_BOOTTIME and CLOCK_MONOTONIC are slewed alike, so they differ by just the time suspended.
Instant now_counting_suspend(ClockReader read) {
  for (;;) {
    const Duration raw = read(CLOCK_MONOTONIC_RAW);
    const Duration awake = read(CLOCK_MONOTONIC);
    const Duration suspended = read(CLOCK_BOOTTIME) - awake;
    if (read(CLOCK_MONOTONIC_RAW) - raw <= kLongestReading) return Instant(raw + suspended);
  }
}

// The kernel lets a daemon slow the tick by 10%, which an eighth covers.
itimerspec boottime_alarm(Instant deadline, Duration tolerance, ClockReader read) {
  const Duration boottime = read(CLOCK_BOOTTIME);  // First, so that a pause makes the alarm early.
  const Instant now = now_counting_suspend(read);
  const Duration left = std::max(deadline, now) - now;
  const Duration time = boottime + std::min(left, (left + tolerance) / 8 * 7);
  return {.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
}

}  // namespace tidelock::net
