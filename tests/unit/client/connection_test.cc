#include <algorithm>

#include "unit/client/world.h"

namespace tidelock::client {
namespace {

Duration latency(const Reply& reply) { return reply.ended - reply.first_sent; }

void warm_up(World& world, World::User& user, int calls = 32) {
  for (int i = 0; i < calls; ++i) world.await(user.get("x"));
  user.datagrams = 0;
}

TEST(Connection, AnAnswerCountsOnlyUnderTheVotesOfTheLeaderAndAMajority) {
  const std::vector<std::function<void(nopaxos::Certificate&)>> flaws{
      [](auto& proof) { proof.votes.pop_back(); },
      [](auto& proof) { proof.votes[0].replica = 4; },
      [](auto& proof) { proof.votes[2].replica = 1; },
      [](auto& proof) { proof.votes[1].mark.digest = {99}; },
      [](auto& proof) { ++proof.votes[1].view.number; },
      [](auto& proof) { ++proof.slot; }};
  for (const auto& flaw : flaws) {
    World world;
    world.service.tamper = flaw;
    EXPECT_EQ(world.await(world.newcomer().get("x")).outcome, Outcome::kUnknown);
  }
}

TEST(Connection, ACertificateCoversOnlyWhatFollowsItUpToTheNext) {
  World world;
  auto& ada = world.newcomer();
  const auto reply = ada.get("x");
  const Bytes result = wire::encode<leases::Result>(leases::Lease{"x"});
  const Bytes answer = wire::encode<nopaxos::ToClient>(nopaxos::Answer{{1}, result});
  const Bytes good =
      wire::encode<nopaxos::ToClient>(nopaxos::Certified{testing::certificate_for({1})});
  nopaxos::Certificate unsaved = testing::certificate_for({2});
  unsaved.votes.pop_back();
  const Bytes bad = wire::encode<nopaxos::ToClient>(nopaxos::Certified{unsaved});

  for (const Bytes& datagram : {good, answer, answer + good, good + bad + answer, good + "junk"}) {
    ada.connection.receive(0, datagram, world.now);
  }
  EXPECT_FALSE(*reply);
  ada.connection.receive(0, good + answer, world.now);
  EXPECT_TRUE(*reply);
}

TEST(Connection, ClientsThatShareItShareDatagrams) {
  World world;
  auto& ada = world.newcomer();
  Client bob(ada.connection);
  bool bob_has_his = false;
  bob.read(leases::Get{"b"}, world.now, [&](const Reply&) { bob_has_his = true; });
  world.await(ada.get("a"));

  EXPECT_TRUE(bob_has_his);
  EXPECT_EQ(ada.datagrams, 1);
}

TEST(Connection, AStandbySendsItOnToTheActiveSequencerAtOnce) {
  World world;
  world.sequencers = {Mode::kStandby, Mode::kActive};
  auto& ada = world.newcomer();
  EXPECT_EQ(latency(world.await(ada.get("x"))), 2ms);
  EXPECT_EQ(latency(world.await(ada.get("x"))), 1ms);
}

TEST(Connection, EveryCallFollowsWhenTheNewSequencerAnnouncesItself) {
  World world;
  auto& ada = world.user();
  warm_up(world, ada);
  world.sequencers = {Mode::kDead, Mode::kStandby};
  const auto first = ada.get("x");
  const auto second = ada.get("y");
  world.run_for(50ms);
  world.sequencers[1] = Mode::kActive;

  EXPECT_LE(latency(world.await(first)), 50ms + 7ms);  // It announces itself at its first tick.
  EXPECT_EQ(world.await(second).ended, (*first)->ended);
}

TEST(Connection, EveryCallFollowsWhenOneFindsASequencerThatHadNotHeardOfUs) {
  World world;
  auto& ada = world.user();
  warm_up(world, ada);
  world.sequencers = {Mode::kDead, Mode::kDead};
  const auto first = ada.get("x");
  const auto second = ada.get("y");
  world.run_for(50ms);
  world.sequencers[1] = Mode::kActive;

  EXPECT_LE(latency(world.await(first)), 50ms + 61ms);  // One wait of 48 ms, plus a quarter.
  EXPECT_EQ(world.await(second).ended, (*first)->ended + 1ms);
}

TEST(Connection, IfTheAnnouncementIsLostItStillFindsTheNewSequencer) {
  for (const auto& [outage, longest_wait] : {std::pair{50ms, 61ms}, {3000ms, 481ms}}) {
    World world;
    auto& ada = world.user();
    warm_up(world, ada);
    world.sequencers = {Mode::kDead, Mode::kStandby};
    const auto reply = ada.get("x");
    world.run_for(outage);
    world.sequencers[1] = Mode::kActive;
    ada.deaf = true;
    world.run_for(5ms);
    ada.deaf = false;
    EXPECT_LE(latency(world.await(reply)), outage + 5ms + longest_wait);
  }
}

TEST(Connection, ACallThatIsOvertakenIsSentAgainWithoutWaitingOutItsDelay) {
  World world;
  auto& ada = world.user();
  warm_up(world, ada);
  ada.mute = true;
  const auto lost = ada.get("x");
  world.run_for(1ms);
  world.sequencers[0] = Mode::kOverloaded;
  ada.mute = false;
  world.run_for(2ms);  // Its retry is refused, so the next is 36 ms away at least.
  world.sequencers[0] = Mode::kActive;

  world.await(ada.get("y"));
  EXPECT_LE(latency(world.await(lost)), 3ms + 3ms);
}

TEST(Connection, ANewCallFindsTheNewSequencerAtOnceAndTakesTheOldOnesAlong) {
  World world;
  auto& ada = world.user();
  warm_up(world, ada);
  world.sequencers = {Mode::kDead, Mode::kStandby};
  const auto old = ada.get("x");
  world.run_for(50ms);
  world.sequencers[1] = Mode::kActive;

  EXPECT_EQ(latency(world.await(ada.get("y"))), 1ms);
  EXPECT_LE(latency(world.await(old)), 50ms + 2ms);
}

TEST(Connection, AnOutageCostsTheSameHoweverManyCallsPileUp) {
  World world;
  auto& ada = world.user();
  world.sequencers = {Mode::kStandby, Mode::kStandby};
  std::vector<Later<Reply>> calls;
  for (int i = 0; i < 200; ++i) calls.push_back(ada.get(Bytes(200, 'x')));
  world.run_for(1s);
  ada.datagrams = 0;
  world.run_for(3s);
  EXPECT_LE(ada.datagrams, 2 * 40);

  world.sequencers[0] = Mode::kActive;
  world.run_for(125ms);
  EXPECT_TRUE(std::ranges::all_of(calls, [](const auto& call) { return call->has_value(); }));
}

TEST(Connection, ItBacksOffFromAnOverloadedSequencer) {
  World world;
  auto& ada = world.user();
  world.sequencers[0] = Mode::kOverloaded;
  const auto reply = ada.get("x");
  world.run_for(36ms);  // One wait of 48 ms, less a quarter.
  EXPECT_EQ(ada.datagrams, 1);

  world.sequencers = {Mode::kOverloaded, Mode::kActive};  // It was deposed, and does not know.
  EXPECT_EQ(world.await(reply).outcome, Outcome::kDone);
}

TEST(Connection, WhileACallIsLongOverdueNewOnesShareDatagrams) {
  World world;
  auto& ada = world.user();
  world.sequencers = {Mode::kDead, Mode::kDead};
  ada.get("x");
  world.run_for(1s);
  ada.datagrams = 0;
  std::vector<Later<Reply>> calls;
  for (int i = 0; i < 200; ++i) {
    calls.push_back(ada.get("x"));
    world.run_for(1ms);
  }
  EXPECT_LE(ada.datagrams, 30);

  world.sequencers[0] = Mode::kActive;
  EXPECT_EQ(world.await(calls.back()).outcome, Outcome::kDone);
  EXPECT_EQ(latency(world.await(ada.get("x"))), 1ms);
}

TEST(Connection, CallsBeyondItsWindowWaitForAnswers) {
  World world;
  auto& ada = world.user();
  const Instant began = world.now;
  std::map<Duration, std::size_t> answered_after;
  for (std::size_t i = 0; i < Connection::kWindow + 10; ++i) {
    ada.connection.call(leases::Get{"x"}, began,
                        [&](auto&&, Instant now) { ++answered_after[now - began]; });
  }
  world.run_for(1s);
  EXPECT_EQ(answered_after, (decltype(answered_after){{1ms, Connection::kWindow}, {2ms, 10}}));
}

// In simulated time, so this is about the policy and not about the machine.
TEST(Retries, AtOnePercentLossTheyAreQuickAndFew) {
  for (const Duration median : {1ms, 10ms}) {
    World world;
    std::lognormal_distribution<> spread(0, 0.4);
    world.one_way = [&] { return duration_cast<Duration>(median / 2 * spread(world.random)); };
    world.loss = 0.01;
    auto& ada = world.user();
    warm_up(world, ada, 8);

    std::vector<Duration> latencies(20'000);
    for (Duration& each : latencies) each = latency(world.await(ada.get("x")));
    std::ranges::sort(latencies);
    EXPECT_LE(ada.datagrams, latencies.size() * 11 / 10);
    EXPECT_LE(latencies[latencies.size() * 99 / 100], median * 7 / 2);
  }
}

// A call that was answered a millisecond after its last copy left.
void record(RetryPolicy& policy, Duration latency, Duration first_delay) {
  policy.record({.latency = latency, .last_try = 1ms, .first_delay = first_delay});
}

TEST(Retries, AnOutlierSlowsOneCallAndAStallAtMostDoublesTheDelay) {
  RetryPolicy policy;
  for (int i = 0; i < 32; ++i) record(policy, 1ms, policy.first_delay());
  record(policy, 10s, 1ms);
  EXPECT_EQ(policy.first_delay(), 12ms);
  record(policy, 1ms, 12ms);
  EXPECT_EQ(policy.first_delay(), 1ms);
  for (int i = 0; i < 100; ++i) record(policy, 10s, 1ms);
  record(policy, 1ms, 12ms);
  EXPECT_EQ(policy.first_delay(), 2ms);
}

TEST(Retries, ItAllowsForAQueueUntilOneAnswerIsPrompt) {
  RetryPolicy policy;
  for (int i = 0; i < 32; ++i) record(policy, 1ms, policy.first_delay());
  policy.record({.latency = 400ms, .last_try = 100ms, .first_delay = 1ms});
  EXPECT_EQ(policy.first_delay(), 600ms);
  record(policy, 1ms, 600ms);
  EXPECT_EQ(policy.first_delay(), 1ms);
}

TEST(Retries, HeavyLossDoesNotTeachItToWaitEverLonger) {
  RetryPolicy policy;
  for (int i = 0; i < 1000; ++i) {
    record(policy, i % 4 == 0 ? policy.first_delay() + 1ms : 1ms, policy.first_delay());
  }
  EXPECT_LE(policy.first_delay(), 2ms);
}

}  // namespace
}  // namespace tidelock::client
