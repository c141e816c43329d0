#include "server/sequencer/throttle.h"

#include <gtest/gtest.h>

namespace tidelock::server {
namespace {

using nopaxos::Credential;

struct Throttling : testing::Test {
  Throttling() {
    throttle.tell(
        {.credential = kRunners, .policy = {.quota = {.rate = 100, .connection_rate = 40}}});
    throttle.tell({.credential = kDefault});
    throttle.end_round();
  }

  // Of 10,000 calls at one moment, on a new connection.
  int admitted(Credential credential) {
    RateLimit connection;
    int count = 0;
    for (int i = 0; i < 10'000; ++i) count += throttle.admit_call(credential, connection, now);
    return count;
  }

  static constexpr Credential kDefault{1};
  static constexpr Credential kOldRunners{2};
  static constexpr Credential kRunners = kOldRunners + leases::kGeneration;
  Throttle throttle;
  Instant now{1h};
};

TEST_F(Throttling, ARunawayGetsItsOwnShareAndThePrincipalNoMoreThanItsRate) {
  EXPECT_EQ(admitted(kRunners), 40);
  EXPECT_EQ(admitted(kRunners), 40);
  EXPECT_EQ(admitted(kRunners), 20);
  EXPECT_EQ(admitted(kDefault), 10'000);
  now += 100ms;
  EXPECT_EQ(admitted(kRunners), 10);
}

TEST_F(Throttling, KeysThatAreNotInForceShareATrickleAndCostTheirPrincipalNothing) {
  EXPECT_EQ(admitted(kOldRunners), Throttle::kStrangersRate);
  EXPECT_EQ(admitted(Credential{99}), 0);
  EXPECT_EQ(admitted(kRunners), 40);
  EXPECT_EQ(admitted(leases::kOperator), 10'000);

  int hellos = 0;
  while (throttle.admit_hello(kOldRunners, now)) ++hellos;
  EXPECT_EQ(hellos, 20);
  EXPECT_TRUE(throttle.admit_hello(kRunners, now));
}

TEST_F(Throttling, APrincipalThatARoundLeavesOutIsAStrangerUnlessThatNewsIsOld) {
  throttle.end_round();
  EXPECT_EQ(admitted(kDefault), Throttle::kStrangersRate);
  throttle.doubt();
  EXPECT_EQ(admitted(kDefault), 10'000);
}

}  // namespace
}  // namespace tidelock::server
