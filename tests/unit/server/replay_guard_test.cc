#include "server/replay_guard.h"

#include <gtest/gtest.h>

#include "net/entropy.h"

namespace tidelock::server {
namespace {

constexpr Instant kNow(1h);

class ReplayGuardTest : public testing::Test {
 protected:
  Numbered<Order> fresh(const Order& order) { return {{}, order, guard.challenge(kNow)}; }

  ReplayGuard guard{net::system_entropy};
};

TEST_F(ReplayGuardTest, AnOrderThatCanChangeSomethingIsObeyedOnce) {
  for (const Order& kind : std::initializer_list<Order>{
           TakeOver{}, AcceptLoss{}, HandOver{}, ReadAddresses{}, BeginBackup{}, TrustDisks{},
           ChangeConfig{}, MoveIn{}, GiveHolds{}}) {
    const Numbered<Order> order = fresh(kind);
    EXPECT_TRUE(guard.admit(order, kNow)) << kind.index();
    EXPECT_FALSE(guard.admit(order, kNow)) << kind.index();
  }
}

TEST_F(ReplayGuardTest, ReadsLeaveAnotherOperatorsChallengeGood) {
  for (const Order& read :
       std::initializer_list<Order>{Inquire{}, ReadBackup{}, ReadConfig{}, ReadMembers{},
                                    ReadTail{}, ReadMembersBeyondDamage{}}) {
    const Numbered<Order> accept = fresh(AcceptLoss{});
    EXPECT_TRUE(guard.admit(fresh(read), kNow)) << read.index();
    EXPECT_TRUE(guard.admit(accept, kNow)) << read.index();
  }
}

TEST_F(ReplayGuardTest, AnOrderThatWasHeldBackIsNotObeyed) {
  EXPECT_FALSE(guard.admit(fresh(AcceptLoss{}), kNow + ReplayGuard::kChallengeLasts + 1ms));
}

TEST_F(ReplayGuardTest, AnOrderForAnEarlierProcessIsNotObeyed) {
  EXPECT_FALSE(ReplayGuard(net::system_entropy).admit(fresh(ReadAddresses{}), kNow));
}

}  // namespace
}  // namespace tidelock::server
