// The real clocks. Only the code that hosts the logic reads them.
//
// Both run at the rate of CLOCK_MONOTONIC_RAW. An NTP daemon corrects the date by slewing every
// other clock, chrony by up to 8.33%, and a lease's margin is only 1%. So neither of these may be
// compared with std::chrono::steady_clock, or given to a kernel timer as it is.
#pragma once

#include <ctime>

#include "base/time.h"

namespace tidelock::net {

using ClockReader = Duration (*)(clockid_t);
[[nodiscard]] Duration read_clock(clockid_t clock);

// Stands still while the machine is suspended, so that lease time can only lose on real time.
[[nodiscard]] Instant now();

// Runs on while the machine is suspended, as a holder's local validity must. All the processes on a
// machine agree on it.
[[nodiscard]] Instant now_counting_suspend(ClockReader read = read_clock);

// The absolute setting for a CLOCK_BOOTTIME timer that must fire by `deadline` plus `tolerance` on
// the clock of now_counting_suspend(), whatever slew begins meanwhile. The kernel has no timers on
// the raw clock. So the timer is set an eighth of the wait early, and its owner sets it again.
[[nodiscard]] itimerspec boottime_alarm(Instant deadline, Duration tolerance = {},
                                        ClockReader read = read_clock);

}  // namespace tidelock::net
