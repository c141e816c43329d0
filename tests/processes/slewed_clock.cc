// Preloaded into a program, this slews its clocks as an NTP daemon would: all but the raw one run
// at $CLOCK_PERCENT of their rate. Absolute timers follow them.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

namespace {

constexpr long kSecond = 1'000'000'000;

long percent() {
  static const long percent = std::strtol(std::getenv("CLOCK_PERCENT"), nullptr, 10);
  return percent;
}

timespec scale(timespec time, long times, long over) {
  const long scaled = (time.tv_sec * kSecond + time.tv_nsec) / over * times;
  return {.tv_sec = scaled / kSecond, .tv_nsec = scaled % kSecond};
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const long result = ::syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) *time = scale(*time, percent(), 100);
  return static_cast<int>(result);
}

extern "C" int timerfd_settime(int fd, int flags, const itimerspec* setting, itimerspec* old) {
  const itimerspec real{.it_value = scale(setting->it_value, 100, percent())};
  return static_cast<int>(::syscall(SYS_timerfd_settime, fd, flags, &real, old));
}

// For a timer that sends a signal, glibc's timer_t is the kernel's number.
extern "C" int timer_settime(timer_t timer, int flags, const itimerspec* setting, itimerspec* old) {
  const itimerspec real{.it_value = scale(setting->it_value, 100, percent())};
  return static_cast<int>(::syscall(SYS_timer_settime, timer, flags, &real, old));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
