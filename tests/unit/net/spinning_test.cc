#include <gtest/gtest.h>

#include "net/spin_policy.h"

namespace tidelock::net {
namespace {

struct Spinning : testing::Test {
  bool spins_after_requests_every(Duration gap) {
    for (int request = 0; request < 100; ++request) policy.expect(now += gap);
    return policy.time_to_spin(now) > 0ns;
  }

  Instant now{1h};
  SpinPolicy policy{SpinPolicy::Idling::kSleep};
};

TEST_F(Spinning, AServerStaysAwakeOnlyForRareRequests) {
  EXPECT_EQ(policy.time_to_spin(now), 0ns);
  EXPECT_TRUE(spins_after_requests_every(700us));
  EXPECT_EQ(policy.time_to_spin(now + 1ms), 0ns);
  EXPECT_FALSE(spins_after_requests_every(200us));
  EXPECT_TRUE(spins_after_requests_every(1s));
  policy.expect_nothing();
  EXPECT_EQ(policy.time_to_spin(now), 0ns);
}

TEST_F(Spinning, AThreadThatKeepsLosingItsCoreHardlyEverSpins) {
  int losses = 0;
  for (const Instant end = now + 1min; now < end;) {
    policy.expect(now += 10ms);
    if (policy.time_to_spin(now) == 0ns) continue;
    policy.note_round(3ms, now += 3ms);
    ++losses;
  }
  EXPECT_LE(losses, 15);
  EXPECT_TRUE(spins_after_requests_every(200ms)) << "once the machine is quiet again";
}

TEST_F(Spinning, ABusyThreadSpinsThoughItHasLostItsCore) {
  policy = SpinPolicy(SpinPolicy::Idling::kSpinWhenBusy);
  for (int wait = 0; wait < 100; ++wait) policy.note_wait(20us);
  EXPECT_TRUE(policy.yields(now));
  policy.note_round(3ms, now);
  EXPECT_GT(policy.time_to_spin(now), 0ns);
  EXPECT_FALSE(policy.yields(now)) << "or it would lose its core again";
  EXPECT_TRUE(policy.yields(now + 100ms));

  policy.set_idling(SpinPolicy::Idling::kSleep);
  EXPECT_EQ(policy.time_to_spin(now), 0ns);
}

}  // namespace
}  // namespace tidelock::net
