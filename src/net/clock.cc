#include "net/clock.h"

#include <ctime>

namespace tidelock::net {
namespace {

Instant read(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace

Instant now() { return read(CLOCK_MONOTONIC); }

Instant now_counting_suspend() { return read(CLOCK_BOOTTIME); }

}  // namespace tidelock::net
