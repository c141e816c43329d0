#include "nopaxos/normal/leeway.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class LeewayTest : public testing::Test {
 protected:
  // Returns for how much of that time it may yield.
  Duration run(Duration length, const Leeway::Facts& facts) {
    Duration yielded{};
    for (const Instant end = now + length; now < end; now += 1ms) {
      leeway.observe(facts, now);
      if (leeway.may_yield()) yielded += 1ms;
    }
    return yielded;
  }

  Leeway leeway;
  Instant now{1h};
};

TEST_F(LeewayTest, AFollowerThatWasNeverAwayDoesNotYield) {
  EXPECT_EQ(run(1s, {}), 0s);
  EXPECT_EQ(run(1s, {.executes_late = true}), 0s);
}

TEST_F(LeewayTest, ALaggardYieldsButNotForEver) {
  EXPECT_EQ(run(1min, {.lacks_log = true}), 1min);
  EXPECT_EQ(run(1min, {.executes_late = true}), Leeway::kLasts - 1ms);
}

TEST_F(LeewayTest, ALaggardThatIsNeededDoesNotYield) {
  EXPECT_EQ(run(1s, {.needed = true, .lacks_log = true}), 0s);
}

TEST_F(LeewayTest, ARebuildThatIsStarvedStopsYielding) {
  EXPECT_EQ(run(1min, {.rebuilding = true}), Leeway::kLasts);
}

TEST_F(LeewayTest, ALaggardThatHasCaughtUpIsAFollowerLikeAnyOther) {
  run(1s, {.lacks_log = true});
  EXPECT_EQ(run(1s, {}), 0s);
  EXPECT_EQ(run(1s, {.executes_late = true}), 0s);
}

}  // namespace
}  // namespace tidelock::nopaxos
