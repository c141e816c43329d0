#include "nopaxos/health/clock_check.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class SequencerClock : public testing::Test {
 protected:
  // Returns whether the check faulted the clock at any moment.
  bool runs_at(double rate, Duration length) {
    bool faulted = false;
    for (const Instant end = ours + length; ours < end; ours += 10ms) {
      theirs += std::chrono::duration_cast<Duration>(10ms * rate);
      check.sample(theirs, ours, Settings());
      faulted = faulted || check.disagrees();
    }
    return faulted;
  }

  ClockCheck check;
  Instant ours{1h};
  Duration theirs{};
};

TEST_F(SequencerClock, IsFaultedForRunningFastOrSlow) {
  for (const double rate : {1.01, 0.99}) {
    runs_at(1, 3s);
    EXPECT_FALSE(runs_at(1.002, 20s));
    EXPECT_TRUE(runs_at(rate, 6500ms));
  }
}

TEST_F(SequencerClock, IsNotFaultedAfterItHasBeenCorrected) {
  runs_at(1, 4s);
  runs_at(0.5, 1s);
  EXPECT_FALSE(runs_at(1, 20s));
}

TEST_F(SequencerClock, IsNotFaultedWhenTheNetworkGetsSlower) {
  runs_at(1, 10s);
  ours += 100ms;
  EXPECT_FALSE(runs_at(1, 20s));
}

}  // namespace
}  // namespace tidelock::nopaxos
