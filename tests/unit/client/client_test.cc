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
  ASSERT_EQ(world.service.census().leases, 1);
  const std::uint64_t revision = world.service.census().revision;
  ada.deaf = ada.mute = false;

  EXPECT_EQ(world.await(reply).outcome, Outcome::kUnknown);
  const Reply next = world.await(ada.write(take("scanner")));
  EXPECT_NE(next.as<Granted>(), nullptr);
  EXPECT_GT(next.client, before);
  world.run_for(100ms);
  EXPECT_EQ(world.service.census().revision, revision + 1);
  EXPECT_EQ(world.service.census().leases, 1);  // The first was given back.
}

TEST(Client, AfterALongSilenceItRegistersAgainBeforeItWrites) {
  World world({.client_idle = 1s});
  auto& ada = world.user();
  world.run_for(2s);
  EXPECT_NE(world.await(ada.write(take("printer"))).as<Granted>(), nullptr);
}

TEST(Client, ManyWritesAtOnceAllGetThroughALossyNetworkAndAFullResultTable) {
  for (const std::uint32_t max_results : {1'000'000U, 10U}) {
    World world({.max_results = max_results, .result_reserve_bytes = 16});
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
  World world({.max_results = 1, .result_reserve_bytes = 0});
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
  for (std::size_t i = 1; i < leases::kMaxInFlight / 2 + Client::kMaxQueued; ++i) ada.get("x");
  const auto last_to_fit = ada.get("x");
  const auto too_many = ada.get("x");
  const Instant asked_at = world.now;

  EXPECT_EQ(world.await(too_many).outcome, Outcome::kNotExecuted);
  EXPECT_EQ(world.now, asked_at);
  EXPECT_EQ(world.await(last_to_fit).outcome, Outcome::kDone);
}

TEST(Client, AReleaseIsSentThoughItsQueueIsFull) {
  World world;
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 1h);
  for (std::size_t i = 0; i < leases::kMaxInFlight / 2 + Client::kMaxQueued; ++i) ada.get("x");
  lease->release(world.now, {});
  world.run_until([&] { return ada.client.idle(); });
  EXPECT_EQ(world.service.census().leases, 0);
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

leases::Release release_of(const Reply& grant) { return {{grant.as<Granted>()->token, {7}}}; }

TEST(Client, WithoutRoomForANewcomerItRenewsAHandleBetweenTwoThatHaveEnded) {
  World world({.max_clients = 1});
  const leases::Handle lease = world.user().hold("printer", 1h)->handle();
  auto& bob = world.newcomer();
  const auto before = bob.write(leases::Renew{{{98}, {7}}});
  const auto live = bob.write(leases::Renew{lease});
  const auto after = bob.write(leases::Renew{{{99}, {7}}});
  EXPECT_NE(world.await(live).as<leases::Renewed>(), nullptr);
}

TEST(Client, WithoutRoomForANewcomerItStillRenewsAHandle) {
  World world({.max_clients = 1});
  const leases::Handle lease = world.user().hold("printer", 1h)->handle();
  auto& bob = world.newcomer();
  EXPECT_EQ(world.await(bob.write(leases::Release{{{99}, {7}}})).outcome, Outcome::kUnknown);
  EXPECT_NE(world.await(bob.write(leases::Renew{lease})).as<leases::Renewed>(), nullptr);
}

TEST(Client, AReleaseThatMeetsAnOutageLandsWhenServiceIsBack) {
  // Past retry_for; past resolve_for; and past the identity's eviction.
  for (const Duration outage : {6s, 20s, 400s}) {
    World world;
    auto& ada = world.user();
    const leases::Release release = release_of(world.await(ada.write(take("printer"))));
    ada.mute = true;
    const auto reply = ada.write(release);
    world.run_for(outage);
    ada.mute = false;

    world.run_for(2s);
    EXPECT_EQ(world.service.census().leases, 0);
    EXPECT_EQ(reply->value().outcome, outage == 6s ? Outcome::kDone : Outcome::kUnknown);
    EXPECT_TRUE(ada.client.idle());
  }
}

TEST(Client, AReleaseThatCouldNotBeSentLandsWhenItCan) {
  World world({.max_clients = 1});
  auto& ada = world.user();
  const leases::Release release = release_of(world.await(ada.write(take("printer"))));
  nopaxos::CallId call{1'000'000};
  const auto execute = [&](const leases::Request& request) {
    const Bytes body = wire::encode(request);
    world.service.execute(world.now - world.start, {ada.id, world.credential},
                          wire::encode<nopaxos::ToFrontend>(nopaxos::Call{++call, body}));
  };
  for (std::uint64_t i = 1; i <= leases::kHoldersReserve; ++i) {
    execute(leases::RegisterHolder{{i}, release.handle});
  }
  Timer keep_guests(ada.connection.schedule(), [&, first = ada.client.identity()](Instant now) {
    for (std::uint64_t i = 1; i <= leases::kHoldersReserve; ++i) {
      execute(leases::Write{first + i, {1}, {}, leases::Resolve{}});
    }
    keep_guests.set(now + leases::kCrowdedIdle / 2);
  });
  keep_guests.set(world.now);
  auto& cut_off = world.newcomer();
  cut_off.mute = true;
  EXPECT_EQ(world.await(cut_off.write(release)).outcome, Outcome::kUnknown);
  cut_off.mute = false;
  world.run_for(10s);
  EXPECT_EQ(world.service.census().leases, 1) << "there is no room for its identity";

  ada.client.leave(world.now);
  world.run_for(2s);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST(Client, AWaiterIsGivenUpAfterAnOutage) {
  World world;
  const auto lease = world.user().hold("printer", 1h);
  auto& bob = world.user();
  const auto wait = bob.acquire("printer", 1s, 1h);
  world.run_for(50ms);
  world.sequencers[0] = Mode::kDead;
  bob.acquirer.stop_waiting(world.now);
  world.run_for(20s);
  ASSERT_EQ(world.service.census().waiters, 1);

  world.sequencers[0] = Mode::kActive;
  world.run_for(1500ms);
  EXPECT_EQ(world.service.census().waiters, 0);
}

TEST(Client, ALeaseIsBeingGivenUpUntilItsTransferIsResolved) {
  World world;
  auto& ada = world.user();
  const leases::Handle lease = release_of(world.await(ada.write(take("printer")))).handle;
  ada.mute = true;
  EXPECT_EQ(world.await(ada.write(leases::Transfer{lease, {8}})).outcome, Outcome::kUnknown);
  EXPECT_TRUE(ada.client.is_giving_up(lease.token));

  ada.mute = false;
  world.run_for(2s);
  EXPECT_FALSE(ada.client.is_giving_up(lease.token));
}

TEST(Client, ItKeepsItsIdentityWhileItHoldsALeaseAndNoLonger) {
  World world({.client_idle = 1s});
  auto& ada = world.user();
  const auto ask = [&] { return world.await(ada.write(leases::Acquire{"pool", {7}, {1min, 2}})); };
  ASSERT_NE(ask().as<Granted>(), nullptr);
  world.run_for(30s);
  EXPECT_NE(ask().as<leases::Busy>(), nullptr) << "one client took two places of a semaphore";

  world.run_for(40s);
  EXPECT_EQ(world.service.census().clients, 0);
}

TEST(Client, ItKeepsItsIdentityThoughItsClockIsBelowZero) {
  World world({.client_idle = 1s}, Instant(-1000h));
  auto& ada = world.user();
  const auto ask = [&] { return world.await(ada.write(leases::Acquire{"pool", {7}, {1min, 2}})); };
  ASSERT_NE(ask().as<Granted>(), nullptr);
  world.run_for(30s);
  EXPECT_NE(ask().as<leases::Busy>(), nullptr) << "one client took two places of a semaphore";

  world.run_for(40s);
  EXPECT_EQ(world.service.census().clients, 0);
}

TEST(Client, AnIdentityThatTheServiceStillHasIsNotThrownAway) {
  World world({.client_idle = 10s, .max_clients = 1});
  auto& ada = world.user();
  world.run_for(6s);
  EXPECT_NE(world.await(ada.write(take("printer"))).as<Granted>(), nullptr);
}

}  // namespace
}  // namespace tidelock::client
