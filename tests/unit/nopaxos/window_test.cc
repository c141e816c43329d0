#include "sequencer/window.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

// A group that can answer `capacity` full slots a second, under more load than that.
struct OverloadedGroup : testing::Test {
  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      const auto slots = static_cast<double>(window.slots());
      const double rate = std::min(capacity, slots * (1s / 1.0 / time_to_commit));
      window.note_answered(static_cast<std::size_t>(rate * kMaxBatch / 1000));
      window.note_commit(std::exchange(is_first, false) ? time_to_commit : wait(rate));
      window.advance(now);
    }
  }
  [[nodiscard]] Duration wait(double rate) const {
    return std::chrono::floor<Duration>(1s * static_cast<double>(window.slots()) / rate);
  }

  double capacity = 100'000;
  Duration time_to_commit = 1ms;
  bool is_first = true;
  Instant now{1h};
  Settings settings;
  Window window{settings, now};
};

TEST_F(OverloadedGroup, TheWindowHoldsAboutFortyMillisecondsAtAnySpeed) {
  for (const double speed : {100'000, 30'000, 150'000, 13'000}) {
    capacity = speed;
    run_for(400ms);
    EXPECT_LE(wait(capacity), 43ms) << speed;
    EXPECT_GE(wait(capacity), 30ms) << speed;
  }
}

TEST_F(OverloadedGroup, ASlowGroupKeepsTheLeastWindow) {
  capacity = 2'000;
  run_for(10s);
  EXPECT_EQ(window.slots(), settings.min_unanswered_slots);
}

TEST_F(OverloadedGroup, ADistantGroupGetsTheWindowThatItsRoundTripNeeds) {
  time_to_commit = 60ms;
  capacity = 40'000;
  run_for(3s);
  EXPECT_GE(wait(capacity), time_to_commit);
  run_for(60s);
  EXPECT_LE(wait(capacity), 40ms + 2 * time_to_commit) << "its own queue does not widen it";
}

// Each sync commits what was stamped before it began, which is half of a full window.
TEST_F(OverloadedGroup, ASpellOfSlowSyncsDoesNotCutTheThroughput) {
  capacity = 40'000;
  run_for(1s);
  std::size_t slots = 0;
  for (int sync = 0; sync < 50; ++sync) {
    slots = std::min<std::size_t>(window.slots() / 2, 1600);
    window.note_answered(slots * kMaxBatch);
    window.note_commit(80ms);
    window.advance(now += 40ms);
  }
  EXPECT_EQ(slots, 1600);
  run_for(1s);
  EXPECT_LE(wait(capacity), 43ms);
}

TEST_F(OverloadedGroup, TheWindowKeepsToItsBounds) {
  capacity = 10'000'000;
  run_for(2s);
  EXPECT_EQ(window.slots(), settings.max_unanswered_slots);
}

}  // namespace
}  // namespace tidelock::nopaxos
