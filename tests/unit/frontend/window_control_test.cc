#include "frontend/window_control.h"

#include <gtest/gtest.h>

namespace tidelock::frontend {
namespace {

// The rate is 1 for each microsecond, so a window reads as a time.
struct WindowSize : testing::Test {
  WindowSize() { run(20ms, 1ms, 500us, Pressure::kNone); }

  void run(Duration length, Duration answers, Duration heartbeats, Pressure pressure) {
    for (const Instant end = now + length; now < end; now += 1ms) {
      for (int i = 0; i < 30; ++i) control.on_answer(answers, pressure);
      control.on_heartbeat(heartbeats);
      control.advance(now);
    }
  }
  [[nodiscard]] Duration window() const { return control.window(1'000'000).full * 1us; }

  WindowControl control;
  Instant now{1h};
};

TEST_F(WindowSize, GrowsToCoverABusyMachinesRoundTripAndReturnsToRest) {
  const Duration rest = window();
  run(300ms, 25ms, 500us, Pressure::kWindowFull);
  EXPECT_GE(window(), 25ms);
  EXPECT_LE(window(), 35ms);

  run(500ms, 1ms, 500us, Pressure::kNone);
  EXPECT_LE(std::chrono::abs(window() - rest), 100us);
}

TEST_F(WindowSize, ShrinksWhileHeartbeatsQueueAndRecoversAfterwards) {
  const Duration rest = window();
  run(40ms, 7ms, 6ms, Pressure::kWindowFull);
  EXPECT_GE(window(), rest) << "a short delay is no standing queue";
  run(200ms, 7ms, 6ms, Pressure::kWindowFull);
  EXPECT_LT(window(), rest / 2);

  run(400ms, 1ms, 500us, Pressure::kWindowFull);
  EXPECT_GE(window(), rest - 100us);
}

TEST_F(WindowSize, StartsSmallAfterAnAnswerThatTookSeconds) {
  const Duration rest = window();
  control.on_answer(10s, Pressure::kWindowFull);
  EXPECT_LE(window(), rest / 100);

  run(200ms, 1ms, 500us, Pressure::kNone);
  EXPECT_GE(window(), rest - 100us);
}

TEST_F(WindowSize, DoesNotGrowForAHostBeyondItsShareOrBehindSlowReplicas) {
  const Duration rest = window();
  run(300ms, 20ms, 500us, Pressure::kBeyondShare);
  EXPECT_LE(window(), rest + 5ms);
  run(300ms, 80ms, 500us, Pressure::kWindowFull);
  EXPECT_LE(window(), rest + 20ms);
}

}  // namespace
}  // namespace tidelock::frontend
