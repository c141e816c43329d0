#include "nopaxos/health/starvation_meter.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

// The sequencer sends a message every 200 us. The process reads its socket only in the first
// `attentive` part of each `cycle`, and uses `cpu_share` of the time. Returns the highest reading.
int measure(Duration cycle, Duration attentive, double cpu_share, double clock_rate = 1) {
  constexpr Duration kStep = 200us;
  const Instant origin(24h);
  StarvationMeter meter;
  int highest = 0;
  Duration unread{};
  for (Duration time{}; time < 20s; time += kStep) {
    if (time % cycle >= attentive) continue;
    for (; unread <= time; unread += kStep) {
      meter.note_message(std::chrono::duration_cast<Duration>(unread * clock_rate), origin + time);
    }
    meter.advance(origin + time, 50ms,
                  [&] { return std::chrono::duration_cast<Duration>(time * cpu_share); });
    highest = std::max<int>(highest, meter.percent());
  }
  return highest;
}

TEST(StarvationMeter, AProcessThatRuns3MsOfEvery15IsStarved) {
  EXPECT_GT(measure(15ms, 3ms, 0.2), 50);
}

TEST(StarvationMeter, AProcessThatIsBusyWithItsOwnWorkIsNot) {
  EXPECT_EQ(measure(15ms, 200us, 1), 0);
}

TEST(StarvationMeter, OneLongPauseCountsForLittle) { EXPECT_LE(measure(10s, 5s, 0), 12); }

TEST(StarvationMeter, ALongerRouteIsSoonForgotten) {
  const Instant origin(24h);
  StarvationMeter meter;
  for (Duration time{}; time < 3s; time += 10ms) {
    meter.note_message(time, origin + time + (time < 1s ? 0ms : 20ms));
    meter.advance(origin + time, 50ms, [] { return 0ns; });
    ASSERT_LT(meter.percent(), 25);
  }
}

TEST(StarvationMeter, ClocksThatDriftApartDoNotAddUpToAWait) {
  EXPECT_LT(measure(5ms, 2ms, 0, 0.995), measure(5ms, 2ms, 0) + 3);
  EXPECT_EQ(measure(1ms, 1ms, 0, 0.995), 0);
}

}  // namespace
}  // namespace tidelock::nopaxos
