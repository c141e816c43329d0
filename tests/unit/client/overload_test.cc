// A hundred clients, and a service as much smaller than a real one as they are than a real fleet.
// Time is simulated, so these are about the clients' manners and not about the machine.
#include <fmt/format.h>

#include "unit/client/world.h"

namespace tidelock::client {
namespace {

class Fleet {
 public:
  struct Tally {
    int offered = 0;
    int done = 0;
    int slow = 0;  // Of those done.
  };

  explicit Fleet(const Bottleneck& bottleneck) {
    for (int i = 0; i < 100; ++i) {
      World::User& user = world.user();
      for (int call = 0; call < 32; ++call) world.await(user.get("x"));
      users_.push_back(&user);
    }
    world.bottleneck = bottleneck;
    world.loss = 0.01;
  }

  // Each call of the open loop is a read by someone.
  const Tally& offer(double per_second, Duration length) {
    Tally& tally = tallies_.emplace_back();
    std::exponential_distribution<> seconds(per_second);
    for (const Instant end = world.now + length; world.now < end; ++tally.offered) {
      world.run_for(duration_cast<Duration>(1s * seconds(world.random)));
      users_[world.random() % users_.size()]->client.read(
          leases::Get{"x"}, world.now, [&tally, due = world.now](const Reply& reply) {
            if (reply.outcome != Outcome::kDone) return;
            ++tally.done;
            if (reply.ended - due > 100ms) ++tally.slow;
          });
    }
    return tally;
  }

  World world;

 private:
  std::vector<World::User*> users_;
  std::list<Tally> tallies_;
};

TEST(Overload, AFleetGetsOutOfAQueueThatIsSecondsDeep) {
  Fleet fleet({.per_datagram = 2ms, .depth = 3s});
  const auto& burst = fleet.offer(1000, 2s);
  const auto& aftermath = fleet.offer(150, 5s);
  const auto& later = fleet.offer(150, 2s);
  fleet.world.run_for(5s);

  EXPECT_EQ(burst.done, burst.offered);
  EXPECT_EQ(aftermath.done, aftermath.offered);
  EXPECT_EQ(later.done, later.offered);
  EXPECT_LT(later.slow, later.offered / 100);
}

TEST(Overload, CallsShareDatagramsWhenDatagramsAreWhatIsScarce) {
  Fleet fleet({.per_datagram = 1ms, .depth = 20ms});
  const auto& flood = fleet.offer(3000, 6s);
  fleet.world.run_for(5s);
  EXPECT_EQ(flood.done, flood.offered);
}

TEST(Overload, ReadsThatWaitAtTheSequencerDoNotKeepARenewalAtHome) {
  World world;
  auto& ada = world.user();
  ada.auto_renew = true;
  const auto lease = ada.hold("printer", 2s);
  world.bottleneck.aside = 4s;
  for (int i = 0; i < 20; ++i) ada.get("x");
  world.run_for(5s);
  EXPECT_EQ(ada.changes, std::vector<Standing>{});
}

TEST(Overload, ALostRenewalIsSentAgainWhileAnOlderReadWaitsAtTheSequencer) {
  World world;
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 3s);
  world.bottleneck.aside = 4s;
  ada.get("x");
  world.run_for(1s);
  ada.mute = true;
  const auto renewal = ada.write(leases::Renew{lease->handle()});
  world.run_for(500ms);
  ada.mute = false;
  EXPECT_NE(world.await(renewal).as<leases::Renewed>(), nullptr);
}

// One client, whose calls have been unanswered for long enough to fill its window.
class Congested : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 40; ++i) ada.write(leases::Release{});  // For the urgent half.
    ada.mute = true;
    for (int i = 0; i < 40; ++i) ada.get("x");
    world.run_for(100ms);
  }

  Later<Reply> renew(leases::Millis ttl = {}) {
    return ada.write(leases::Renew{lease->handle(), ttl});
  }

  World world;
  World::User& ada = world.user();
  std::shared_ptr<Holding> lease = ada.hold("printer", 1min);
};

TEST_F(Congested, ARenewalOvertakesTheBacklog) {
  const auto earlier = ada.write(take("scanner"));
  const auto renewal = renew();
  ada.mute = false;
  EXPECT_LT(world.await(renewal).number, world.await(earlier).number);
}

TEST_F(Congested, RenewalsThatAreAlikeShareARequestButOnlyUntilItIsSent) {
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

TEST_F(Congested, ARenewalWithTheWrongSecretDoesNotShareTheAnswerToARightOne) {
  renew();
  const auto forged = ada.write(leases::Renew{{lease->handle().token, {}}});
  ada.mute = false;
  EXPECT_EQ(world.await(forged).as<leases::Renewed>(), nullptr);
}

}  // namespace
}  // namespace tidelock::client
