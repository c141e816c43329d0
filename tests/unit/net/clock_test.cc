#include "net/clock.h"

#include <gtest/gtest.h>

#include <utility>

namespace tidelock::net {
namespace {

// The kernel's clocks, on a machine that the test slews, suspends and pauses.
class Clocks : public testing::Test {
 protected:
  Clocks() { machine = {}; }

  static void run_for(Duration time) {
    machine.raw += time;
    machine.slewed += time * machine.percent / 100;
  }
  static Duration read(clockid_t clock) {
    if (clock == CLOCK_MONOTONIC_RAW) return machine.raw;
    if (clock == CLOCK_MONOTONIC) return machine.slewed;
    run_for(std::exchange(machine.pause_before_boottime, {}));
    return machine.slewed + machine.suspended;
  }
  static Instant now() { return now_counting_suspend(read); }
  static Duration fires_at(const itimerspec& alarm) {
    return alarm.it_value.tv_sec * 1s + Duration(alarm.it_value.tv_nsec);
  }

  struct Machine {
    int percent = 100;
    Duration raw = 5h;
    Duration slewed = 4h;
    Duration suspended = 1h;
    Duration pause_before_boottime{};
  };
  static Machine machine;
};

Clocks::Machine Clocks::machine;

TEST_F(Clocks, ASlewDoesNotCountAndASuspensionDoesEvenBothTogether) {
  for (const int percent : {90, 110}) {
    machine.percent = percent;
    const Instant began = now();
    run_for(10s);
    EXPECT_EQ(now() - began, 10s);
    machine.suspended += 500ms;  // Less than the slew has taken, so neither clock alone shows it.
    EXPECT_EQ(now() - began, 10500ms);
  }
}

TEST_F(Clocks, APauseInTheMiddleOfAReadingIsNotSlewedEither) {
  machine.percent = 110;
  const Instant began = now();
  machine.pause_before_boottime = 10s;
  EXPECT_EQ(now() - began, 10s);
}

TEST_F(Clocks, AnAlarmIsInTimeThoughTheSlowestSlewBeginsAfterItIsSet) {
  const Instant deadline = now() + 10s;
  const Duration alarm = fires_at(boottime_alarm(deadline, {}, read));
  machine.percent = 90;
  run_for(8s);
  EXPECT_LT(read(CLOCK_BOOTTIME), alarm);
  run_for(2s);
  EXPECT_GE(read(CLOCK_BOOTTIME), alarm);
}

TEST_F(Clocks, AnAlarmIsNotEarlyWhereItsToleranceCoversTheSlew) {
  EXPECT_EQ(fires_at(boottime_alarm(now() + 5ms, 1ms, read)), read(CLOCK_BOOTTIME) + 5ms);
  EXPECT_EQ(fires_at(boottime_alarm(Instant::min(), 1ms, read)), read(CLOCK_BOOTTIME));
}

}  // namespace
}  // namespace tidelock::net
