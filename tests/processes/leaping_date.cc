// Preloaded into a program, this makes the date leap by up to a year whenever it is read.
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  constexpr long kYear = 365L * 24 * 3600;
  const long result = ::syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    time->tv_sec += time->tv_nsec % (2 * kYear) - kYear;
  }
  return static_cast<int>(result);
}
