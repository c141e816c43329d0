#include "unit/client/world.h"

namespace tidelock::client {
namespace {

using leases::Granted;

TEST(Client, AWriteWhoseRepliesAreLostTakesEffectOnce) {
  World world;
  auto& ada = world.user();
  ada.deaf = true;
  const auto reply = ada.write(take("printer"));
  world.run_for(1s);
  ada.deaf = false;

  EXPECT_NE(world.await(reply).as<Granted>(), nullptr);  // A second run would have said Busy.
  EXPECT_EQ(world.service.census().leases, 1);
}

TEST(Client, ResolvingFindsTheResultOfAWriteThatRan) {
  World world;
  auto& ada = world.user();
  ada.deaf = true;
  const auto reply = ada.write(take("printer"));
  world.run_for(6s);
  ada.deaf = false;
  EXPECT_NE(world.await(reply).as<Granted>(), nullptr);
}

TEST(Client, ResolvingBarsAWriteThatIsStillOnItsWay) {
  World world;
  auto& ada = world.user();
  world.one_way = [] { return 8s; };
  const auto reply = ada.write(take("printer"));
  world.run_for(5500ms);
  world.one_way = [] { return 500us; };

  EXPECT_EQ(world.await(reply).outcome, Outcome::kNotExecuted);
  world.run_for(10s);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST(Client, SilenceEndsAsUnknownAndWhatTheWriteWonIsGivenBackLater) {
  World world;
  auto& ada = world.user();
  ada.deaf = true;
  EXPECT_EQ(world.await(ada.write(take("printer"))).outcome, Outcome::kUnknown);
  EXPECT_EQ(world.service.census().leases, 1);

  ada.deaf = false;
  world.run_for(1s);
  EXPECT_EQ(world.service.census().leases, 0);
  EXPECT_TRUE(ada.client.idle());
}

TEST(Client, AWriteThatNeverLeftIsNotExecuted) {
  World world;
  auto& ada = world.newcomer();
  ada.mute = true;
  EXPECT_EQ(world.await(ada.write(take("printer"))).outcome, Outcome::kNotExecuted);

  ada.mute = false;
  world.run_for(1s);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST(Client, AfterEvictionAWriteIsUnknownAndOnlyLaterOnesTakeTheNewIdentity) {
  World world({.client_idle = 1s});
  auto& ada = world.user();
  const leases::ClientId before = ada.client.identity();
  ada.deaf = true;
  const auto reply = ada.write(take("printer"));
  world.run_for(10ms);
  ada.mute = true;
  world.run_for(2s);
  ada.deaf = ada.mute = false;

  EXPECT_EQ(world.await(reply).outcome, Outcome::kUnknown);
  const Reply next = world.await(ada.write(take("scanner")));
  EXPECT_NE(next.as<Granted>(), nullptr);
  EXPECT_GT(next.client, before);
  EXPECT_EQ(world.service.census().leases, 2);
}

TEST(Client, AfterALongSilenceItRegistersAgainBeforeItWrites) {
  World world({.client_idle = 1s});
  auto& ada = world.user();
  world.run_for(2s);
  EXPECT_NE(world.await(ada.write(take("printer"))).as<Granted>(), nullptr);
}

TEST(Client, ManyWritesAtOnceAllGetThroughALossyNetworkAndAFullResultTable) {
  for (const std::uint32_t max_results : {1'000'000U, 10U}) {
    World world({.max_results = max_results});
    world.loss = 0.1;
    auto& ada = world.user({.retry_for = 1min});
    std::vector<Later<Reply>> replies;
    for (int i = 0; i < 1000; ++i) replies.push_back(ada.write(take(std::to_string(i))));
    for (const auto& reply : replies) ASSERT_NE(world.await(reply).as<Granted>(), nullptr);
  }
}

TEST(Client, AWriteThatFindsTheResultTableFullIsNotSentAgainUntilItIsSureOfRoom) {
  struct Counter : Observer {
    void on_call(nopaxos::CallId, const leases::Request&, Instant) override { ++calls; }
    int calls = 0;
  } counter;
  World world({.max_results = 1});
  world.observer = &counter;
  auto& ada = world.user();
  counter.calls = 0;
  std::vector<Later<Reply>> replies;
  for (int i = 0; i < 200; ++i) replies.push_back(ada.write(take(std::to_string(i))));
  for (const auto& reply : replies) ASSERT_NE(world.await(reply).as<Granted>(), nullptr);
  EXPECT_LE(counter.calls, 2 * 200);
}

TEST(Client, RequestsBeyondItsQueueAreRefusedAtOnce) {
  World world;
  auto& ada = world.user();
  for (std::size_t i = 1; i < leases::kMaxInFlight + Client::kMaxQueued; ++i) ada.get("x");
  const auto last_to_fit = ada.get("x");
  const auto too_many = ada.get("x");
  const Instant asked_at = world.now;

  EXPECT_EQ(world.await(too_many).outcome, Outcome::kNotExecuted);
  EXPECT_EQ(world.now, asked_at);
  EXPECT_EQ(world.await(last_to_fit).outcome, Outcome::kDone);
}

TEST(Client, WithoutRoomForAnIdentityItsWritesAreNotExecuted) {
  World world({.max_clients = 1});
  auto& ada = world.user();
  auto& bob = world.newcomer();
  EXPECT_EQ(world.await(bob.write(take("printer"))).outcome, Outcome::kNotExecuted);

  ada.client.leave(world.now);
  world.run_for(10ms);
  EXPECT_EQ(world.await(bob.write(take("printer"))).outcome, Outcome::kDone);
}

}  // namespace
}  // namespace tidelock::client
