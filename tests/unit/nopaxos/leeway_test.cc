#include "nopaxos/normal/leeway.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class LeewayTest : public testing::Test {
 protected:
  // One slot is saved each millisecond. Returns for how long it may yield.
  Duration run(Duration length, bool executes) {
    Duration yielded{};
    for (const Instant end = now + length; now < end; now += 1ms) {
      ++facts.saved;
      if (executes) facts.executed = facts.saved;
      leeway.observe(facts, now);
      if (leeway.may_yield()) yielded += 1ms;
    }
    return yielded;
  }

  Leeway leeway;
  Leeway::Facts facts;
  Instant now{1h};
};

TEST_F(LeewayTest, AFollowerThatKeepsPaceYieldsUnlessItIsNeeded) {
  EXPECT_EQ(run(1s, true), 1s);
  facts.needed = true;
  EXPECT_EQ(run(1s, true), 0s);
}

TEST_F(LeewayTest, AStarvedFollowerStopsYieldingUntilItHasCaughtUp) {
  run(1s, true);
  EXPECT_EQ(run(1min, false), Leeway::kForAFollower + 1ms);
  run(1s, true);
  EXPECT_TRUE(leeway.may_yield());
}

TEST_F(LeewayTest, AFollowerThatIsAskedToReadDoesNotYield) {
  facts.asked_to_read_at = now;
  EXPECT_EQ(run(Leeway::kReadsKeepItFor, true), 0s);
  EXPECT_EQ(run(1s, true), 1s);
}

TEST_F(LeewayTest, ALaggardYieldsForLongerButNotForEver) {
  facts.lacks_log = true;
  EXPECT_EQ(run(1min, false), 1min);
  facts.lacks_log = false;
  EXPECT_EQ(run(1min, false), Leeway::kForALaggard - 1ms);
}

TEST_F(LeewayTest, ALaggardThatIsNeededDoesNotYield) {
  facts.lacks_log = facts.needed = true;
  EXPECT_EQ(run(1s, false), 0s);
}

TEST_F(LeewayTest, ARebuildThatIsStarvedStopsYielding) {
  facts.rebuilding = true;
  EXPECT_EQ(run(1min, false), Leeway::kForALaggard);
}

TEST_F(LeewayTest, ALaggardThatHasCaughtUpIsAFollowerLikeAnyOther) {
  facts.lacks_log = true;
  run(1s, false);
  facts.lacks_log = false;
  run(1s, true);
  EXPECT_EQ(run(1min, false), Leeway::kForAFollower + 1ms);
}

}  // namespace
}  // namespace tidelock::nopaxos
