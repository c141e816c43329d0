#include "nopaxos/health/starvation_meter.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

struct Machine {
  // The process can begin a turn only in the first `attentive` part of each `cycle`.
  Duration cycle = 15ms;
  Duration attentive = cycle;
  double cpu_share = 0;
  Duration sleep = 10ms;  // What the replica asks for after each turn.
  Duration message_interval = 200us;
  double sequencer_clock_rate = 1;
};

struct Reading {
  int highest_percent = 0;
  int turns = 0;
};

Reading measure_for_20_seconds(const Machine& machine) {
  const auto scaled = [](Duration time, double factor) {
    return std::chrono::duration_cast<Duration>(time * factor);
  };
  const Instant origin(24h);
  StarvationMeter meter(50ms);
  Reading reading;
  Duration unread{};
  Instant due = origin;
  for (Duration time{}; time < 20s; time += 200us) {
    const Instant now = origin + time;
    if (time % machine.cycle >= machine.attentive || (now < due && time < unread)) continue;
    for (; unread <= time; unread += machine.message_interval) {
      meter.note_message(scaled(unread, machine.sequencer_clock_rate), now);
    }
    meter.begin_turn(now, [&] { return scaled(time, machine.cpu_share); });
    due = meter.end_turn(now, now + machine.sleep);
    reading = {std::max<int>(reading.highest_percent, meter.percent()), reading.turns + 1};
  }
  return reading;
}

int percent(const Machine& machine) { return measure_for_20_seconds(machine).highest_percent; }

TEST(StarvationMeter, AProcessThatRuns3MsOfEvery15IsStarved) {
  EXPECT_GT(percent({.attentive = 3ms, .cpu_share = 0.2, .sleep = 0ms}), 50);
}

// Flow control holds the stamps back while the leader is behind.
TEST(StarvationMeter, TheReadingDependsLittleOnHowMuchWorkThereIs) {
  for (const Duration sleep : {0ms, 10ms, 30ms}) {
    for (const Duration interval : {200us, 10'000us}) {
      EXPECT_NEAR(percent({.attentive = 3ms, .sleep = sleep, .message_interval = interval}), 75,
                  10);
    }
  }
}

TEST(StarvationMeter, AProcessThatIsBusyWithItsOwnWorkIsNotStarved) {
  EXPECT_EQ(percent({.attentive = 200us, .cpu_share = 1}), 0);
}

TEST(StarvationMeter, OneLongPauseCountsForLittle) {
  EXPECT_LE(percent({.cycle = 10s, .attentive = 5s}), 12);
}

TEST(StarvationMeter, MessagesThatSeemLateAreNoStarvation) {
  EXPECT_EQ(percent({.message_interval = 10ms, .sequencer_clock_rate = 0.5}), 0);
}

TEST(StarvationMeter, AProcessThatRunsFreelyTakesAlmostNoExtraTurns) {
  EXPECT_LT(measure_for_20_seconds({.message_interval = 10ms}).turns, 2050);
}

}  // namespace
}  // namespace tidelock::nopaxos
