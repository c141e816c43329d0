// Which of an identity's requests are sent, and which wait.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

TEST(Window, ReadsThatWaitAtTheFrontendDoNotHoldBackARenewal) {
  World world;
  auto& ada = world.user();
  ada.auto_renew = true;
  const auto lease = ada.hold("printer", 2s);
  world.ordinary_calls_wait = 4s;
  for (int i = 0; i < 1000; ++i) ada.get("x");
  world.run_for(5s);
  EXPECT_EQ(ada.changes, std::vector<Standing>{});
}

TEST(Window, WritesThatOvertakeAStuckOneLeaveNumbersForARenewal) {
  World world;
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 1min);
  world.ordinary_calls_wait = 4s;
  const auto stuck = ada.write(take("scanner"));
  world.run_for(10ms);
  world.ordinary_calls_wait = 0s;
  for (int i = 0; i < 1000; ++i) ada.write(take(std::to_string(i)));
  world.run_for(1s);

  EXPECT_NE(world.await(ada.write(leases::Renew{lease->handle()})).as<leases::Renewed>(), nullptr);
  EXPECT_FALSE(*stuck);
}

TEST(Window, ALostRenewalIsSentAgainWhileAnOlderReadWaitsAtTheFrontend) {
  World world;
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 3s);
  world.ordinary_calls_wait = 4s;
  ada.get("x");
  world.run_for(1s);
  ada.mute = true;
  const auto renewal = ada.write(leases::Renew{lease->handle()});
  world.run_for(500ms);
  ada.mute = false;
  EXPECT_NE(world.await(renewal).as<leases::Renewed>(), nullptr);
}

TEST(Window, UnderOverloadALeaseHasOneRenewalInFlight) {
  World world;
  auto& ada = world.user();
  world.service.advised_wait = 200ms;
  const auto lease = ada.hold("printer", 1min);
  ada.mute = true;
  const auto first = ada.write(leases::Renew{lease->handle()});
  world.run_for(10ms);
  const auto second = ada.write(leases::Renew{lease->handle()});
  world.run_for(10ms);
  const auto third = ada.write(leases::Renew{lease->handle()});
  const auto longer = ada.write(leases::Renew{lease->handle(), 2min});
  ada.mute = false;

  EXPECT_NE(world.await(second).number, world.await(first).number);
  EXPECT_EQ(world.await(second).number, world.await(third).number);
  EXPECT_EQ(world.await(longer).as<leases::Renewed>()->ttl, 2min);
}

// One client, whose window is full of unanswered calls.
class FullWindow : public ::testing::Test {
 protected:
  void SetUp() override {
    ada.mute = true;
    for (std::size_t i = 0; i < leases::kMaxInFlight; ++i) ada.write(leases::Release{});
    world.run_for(100ms);
  }

  Later<Reply> renew(leases::Millis ttl = {}) {
    return ada.write(leases::Renew{lease->handle(), ttl});
  }

  World world;
  World::User& ada = world.user();
  std::shared_ptr<Holding> lease = ada.hold("printer", 1min);
};

TEST_F(FullWindow, ARenewalOvertakesTheBacklog) {
  const auto earlier = ada.write(take("scanner"));
  const auto renewal = renew();
  ada.mute = false;
  EXPECT_LT(world.await(renewal).number, world.await(earlier).number);
}

TEST_F(FullWindow, RenewalsThatAreAlikeShareARequestButOnlyUntilItIsSent) {
  const auto first = renew();
  world.run_for(10ms);
  const Instant second_asked = world.now;
  const auto second = renew();
  const auto longer = renew(2min);
  ada.mute = false;

  EXPECT_EQ(world.await(second).number, world.await(first).number);
  EXPECT_GE((*second)->first_sent, second_asked);
  EXPECT_EQ(world.await(longer).as<leases::Renewed>()->ttl, 2min);
  const auto sent = renew();
  const auto next = renew();
  EXPECT_NE(world.await(sent).number, world.await(next).number);
}

TEST_F(FullWindow, ARenewalWithTheWrongSecretDoesNotShareTheAnswerToARightOne) {
  renew();
  const auto forged = ada.write(leases::Renew{{lease->handle().token, {}}});
  ada.mute = false;
  EXPECT_EQ(world.await(forged).as<leases::Renewed>(), nullptr);
}

}  // namespace
}  // namespace tidelock::client
