// Who is served first, and who is refused.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr std::uint32_t kMaxBacklog = 60'000;
// With room for one call, only the order of the queues decides who is next.
constexpr nopaxos::FlowSettings kOneAtATime{
    .window = {1, 1}, .max_backlog = kMaxBacklog, .turn = 4};
// As with more hosts than shares, the window fills before any host has used up its share.
constexpr nopaxos::FlowSettings kNoShares{.window = {256, 256}, .ordinary_shares = 1};

class Queueing : public Rig {
 protected:
  Queueing() : Rig(kOneAtATime) {}

  static auto about(std::size_t count) { return AllOf(Ge(count * 9 / 10), Le(count * 11 / 10)); }
  [[nodiscard]] std::uint64_t refused() const { return frontend->stats(now).refused_overloaded; }

  // Each has one call that costs 1.
  void add_busy_hosts(std::uint8_t hosts) {
    for (std::uint8_t i = 0; i < hosts; ++i) {
      Client runner{static_cast<std::uint8_t>(10 + i)};
      runner.last_call = {++calls_of_runners_};
      call(runner);
    }
  }
  // Answers only Ada, who makes that many calls in each round, or else one for each answer.
  std::size_t adas_share_after(Duration time, std::optional<int> calls_a_round = {}) {
    std::size_t share = 0;
    for (const Instant end = now + time; now < end; run_for(2ms)) {
      share = 0;
      for (const Forwarded& each : forwarded()) {
        if (each.connection != ada.caller.connection) continue;
        answer(each);
        ++share;
      }
      call(ada, calls_a_round.value_or(share), kRenewal);
    }
    return share;
  }
  void set_hold(Duration hold) {
    reply->padding = wire::encode(nopaxos::ReplyExtension{}) +
                     wire::encode(nopaxos::SecondReplyExtension{}) +
                     wire::encode(nopaxos::ThirdReplyExtension{.hold = hold});
    run_for(1ms);
  }

 private:
  std::uint64_t calls_of_runners_ = 0;
};

TEST_F(Queueing, HostsTakeTurnsHoweverManyCallsAndConnectionsEachHas) {
  for (std::uint8_t i = 10; i < 20; ++i) {
    Client sibling{i};
    sibling.host = ada.host;
    call(sibling, 200);
  }
  call(bob, 500);
  EXPECT_THAT(count(serve(400), bob), about(200));
}

TEST_F(Queueing, TheWindowGrowsAndShrinksWithTheSequencers) {
  restart(kNoShares);
  reply->padding = wire::encode(nopaxos::ReplyExtension{.window_factor = 3});
  run_for(1ms);
  call(ada, 2000, kRenewal);
  const std::vector wide = forwarded();
  EXPECT_THAT(wide.size(), about(3 * 256));

  reply->padding.clear();  // As from release 0.2.
  run_for(1ms);
  for (const Forwarded& each : wide) answer(each);
  EXPECT_THAT(forwarded().size(), about(256));
}

TEST_F(Queueing, AHostsConnectionsTakeTurnsByCost) {
  restart({.window = {1, 1}});
  const Bytes list = wire::encode<leases::Request>(leases::List{});
  const std::size_t cost = leases::cost_of(list);
  bob.host = ada.host;
  call(ada, 80, list);
  call(bob, 1000);
  EXPECT_THAT(count(serve(50 + 50 * cost), ada), about(50));
}

TEST_F(Queueing, NewConnectionsOfAHostDoNotStarveItsOldOnes) {
  call(ada, 1000);
  std::size_t served = 0;
  for (std::uint8_t i = 10; i < 210; ++i) {
    Client sibling{i};
    sibling.host = ada.host;
    call(sibling);
    served += count(serve(1), ada);
  }
  EXPECT_GE(served, 20);
}

TEST_F(Queueing, AQuietConnectionIsServedThoughAnotherOnItsHostIsRefused) {
  bob.host = ada.host;
  call(ada, kMaxBacklog, kRenewal);
  const std::uint64_t before = refused();
  ASSERT_GT(before, 0);

  call(bob, 100, kRenewal);
  EXPECT_EQ(refused(), before);
  EXPECT_EQ(count(serve(220), bob), 100);
}

TEST_F(Queueing, AHostWithManyConnectionsGetsAtMostHalfOfTheBacklog) {
  for (std::uint8_t i = 10; i < 210; ++i) {
    Client sibling{i};
    sibling.host = ada.host;
    call(sibling, 500);
  }
  EXPECT_LE(frontend->stats(now).backlog, kMaxBacklog / 2);
}

TEST_F(Queueing, PrincipalsTakeTurnsHoweverManyHostsEachHas) {
  restart(kNoShares);
  for (std::uint8_t i = 10; i < 20; ++i) {
    Client runner{i};
    call(runner, 2000);
  }
  Client scheduler{3, {2}};
  call(scheduler, 5000);
  EXPECT_THAT(count(serve(4000), scheduler), about(2000));
}

TEST_F(Queueing, TurnsAndSharesAreChargedByCost) {
  const Bytes list = wire::encode<leases::Request>(leases::List{});
  const std::size_t cost = leases::cost_of(list);
  for (const nopaxos::FlowSettings& flow : {kNoShares, {.window = {128, 128}}}) {
    restart(flow);
    call(ada, 400, list);
    call(bob, 6000);
    EXPECT_THAT(count(serve(200 + 200 * cost), ada), about(200));
  }
}

TEST_F(Queueing, AHostsUrgentCallOvertakesItsOwnFullQueueAndWindow) {
  call(ada, kMaxBacklog);
  ASSERT_GT(refused(), 0);
  forwarded();
  urge(ada);
  EXPECT_THAT(forwarded(), ElementsAre(testing::Field(&Forwarded::priority, Priority::kUrgent)));
}

TEST_F(Queueing, ARenewalThatIsNotDueWaitsLikeAnyCall) {
  call(ada, 2);
  call(ada, 1, kRenewal);
  EXPECT_THAT(forwarded_ids(), ElementsAre(1));
}

TEST_F(Queueing, UrgentCallsDoNotHoldBackOrdinaryOnes) {
  urge(ada, kMaxBacklog);
  forwarded();
  call(ada);
  EXPECT_EQ(forwarded().size(), 1);
}

TEST_F(Queueing, BatchesThatFitATurnAreServedFirstComeFirstServed) {
  restart({});
  call(ada, 20);
  call(bob, 20);
  EXPECT_EQ(count(serve(20), ada), 20);
}

TEST_F(Queueing, TheUrgentWindowHoldsHoweverManyHostsCall) {
  restart({.window = {160, 160}});
  for (std::uint8_t i = 10; i < 60; ++i) {
    Client runner{i};
    urge(runner, 10);
  }
  EXPECT_EQ(forwarded().size(), 160);
}

TEST_F(Queueing, AFloodLeavesRoomInTheWindowForOtherHosts) {
  restart({.window = {100, 100}});
  call(bob);
  call(ada, 1000, kRenewal);
  forwarded();
  call(bob, 10);
  EXPECT_EQ(count(forwarded(), bob), 10);
}

TEST_F(Queueing, AHostHasTheWholeOrdinaryWindowOnceTheOthersAreAnswered) {
  restart({.window = {100, 100}});
  call(bob);
  serve();
  call(ada, 1000, kRenewal);
  EXPECT_EQ(forwarded().size(), 100);
}

TEST_F(Queueing, AHostsShareHoldsAUsualBatchHoweverManyHostsCall) {
  restart({});
  reply->busy_hosts = 200;  // At another frontend.
  run_for(1ms);
  call(ada, 1000, kRenewal);
  EXPECT_EQ(count(forwarded(), ada), 64);
}

TEST_F(Queueing, AHostMayHaveAsMuchInFlightAsAllTheOthers) {
  restart({});
  add_busy_hosts(200);
  call(ada, 1000, kRenewal);
  EXPECT_THAT(count(forwarded(), ada), about(200));
}

TEST_F(Queueing, SeveralLargeHostsAreLimitedOnlyByTheWindow) {
  restart({});
  add_busy_hosts(200);
  call(ada, 1500, kRenewal);
  call(bob, 1500, kRenewal);
  EXPECT_EQ(forwarded().size(), 200 + 2 * 1500);
}

TEST_F(Queueing, AHostThatBoundsItsOpenCallsOutgrowsAllTheOthers) {
  restart({.abandon_after = 1min});
  add_busy_hosts(70);
  call(ada, 2000, kRenewal);
  EXPECT_THAT(adas_share_after(3100ms), about(8 * 64));
}

TEST_F(Queueing, AFloodKeepsAnEqualShareUntilItEnds) {
  restart({.max_backlog = kMaxBacklog, .abandon_after = 1min});
  add_busy_hosts(200);
  EXPECT_EQ(adas_share_after(2100ms, 300), 64);
  EXPECT_THAT(adas_share_after(1100ms), about(200));
}

TEST_F(Queueing, AFloodGetsOnlyAnswersFromAFrontendThatIsBehind) {
  restart({.max_backlog = kMaxBacklog});
  add_busy_hosts(100);
  forwarded();
  call(ada, kMaxBacklog, kRenewal);
  const std::vector<Forwarded> calls = forwarded();
  EXPECT_THAT(heard(ada), testing::Not(IsEmpty()));

  behind = true;
  run_for(2ms);
  call(ada, 100, kRenewal);
  EXPECT_THAT(heard(ada), IsEmpty());
  answer(calls.back());
  EXPECT_THAT(heard(ada), ElementsAre(testing::HasSubstr("answer")));
}

// As when a load balancer gives every client one address.
TEST_F(Queueing, AHostThatOverflowsAndHasTheWholeWindowIsAlwaysTold) {
  restart({.max_backlog = kMaxBacklog});
  call(ada, kMaxBacklog, kRenewal);
  heard(ada);
  behind = true;
  run_for(2ms);
  call(ada, 5000, kRenewal);
  EXPECT_THAT(heard(ada).back(), testing::HasSubstr("overloaded"));
}

TEST_F(Queueing, TheOrdinaryWindowHoldsWhatIsAnsweredInTheHoldTime) {
  restart({.abandon_after = 1min});
  set_hold(10ms);
  std::deque<Forwarded> open;
  const auto answer_for_a_second = [&](int each_millisecond) {
    for (int i = 0; i < 1000; ++i, run_for(1ms)) {
      call(ada, each_millisecond, kRenewal);
      for (int j = 0; j < each_millisecond && !open.empty(); ++j, open.pop_front()) {
        answer(open.front());
      }
      std::ranges::copy(forwarded(), std::back_inserter(open));
    }
  };
  call(ada, 5000, kRenewal);
  answer_for_a_second(200);
  EXPECT_THAT(open.size(), about(2256));
  answer_for_a_second(70);
  EXPECT_THAT(open.size(), about(956));

  urge(bob, 200);
  EXPECT_EQ(count(forwarded(), bob), 200) << "due renewals have their own room";
  set_hold(0ms);  // As from release 0.4.
  answer_for_a_second(70);
  EXPECT_THAT(open.size(), about(4096));
}

TEST_F(Queueing, ABriefWaitForTheWindowDrawsNoDeferralAndALongOneDoes) {
  restart({});
  set_hold(10ms);
  call(ada, 300, kRenewal);
  ASSERT_LT(forwarded().size(), 300);
  call(bob);
  EXPECT_THAT(heard(bob), IsEmpty());
  add_busy_hosts(200);
  for (std::uint8_t i = 220; i < 240; ++i) {
    Client runner{i};
    call(runner, 50);
  }
  call(bob);
  EXPECT_THAT(heard(bob), ElementsAre("wait 2"));
}

TEST_F(Queueing, OneConnectionsBacklogDrawsNoDeferralForAnotherOnItsHost) {
  restart({});
  set_hold(10ms);
  bob.host = ada.host;
  call(ada, 5000, kRenewal);
  EXPECT_THAT(heard(ada), testing::Not(IsEmpty()));
  call(bob);
  EXPECT_THAT(heard(bob), IsEmpty());
}

TEST_F(Queueing, ALargeHostKeepsItsRateWhileCallsAreSlow) {
  for (const auto& [latency, share] : {std::pair(1ms, 64), {9ms, 230}, {100ms, 512}}) {
    restart({});
    for (int round = 0; round < 8; ++round) {
      call(bob, 200);
      const std::vector<Forwarded> calls = forwarded();
      run_for(latency);
      for (const Forwarded& each : calls) answer(each);
    }
    add_busy_hosts(64);
    call(ada, 1000, kRenewal);
    EXPECT_NEAR(count(forwarded(), ada), share, share / 16.0);
  }
}

TEST_F(Queueing, AHostThatIsAloneStillLeavesMostOfTheUrgentWindow) {
  restart({.window = {160, 160}});
  urge(ada, 1000);
  EXPECT_EQ(forwarded().size(), 10);
  urge(bob, 10);
  EXPECT_EQ(forwarded().size(), 10);
}

TEST_F(Queueing, FloodsAreRefusedAndLeaveRoomInTheBacklogForOtherHosts) {
  for (std::uint8_t i = 10; i < 14; ++i) {
    Client flooder{i};
    urge(flooder, kMaxBacklog);
    call(flooder, kMaxBacklog);
    EXPECT_THAT(heard(flooder).back(), testing::EndsWith("overloaded 120000"));
  }
  EXPECT_LE(frontend->stats(now).backlog, kMaxBacklog);

  urge(bob);
  call(bob);
  EXPECT_EQ(count(serve(100), bob), 2);
}

TEST_F(Queueing, ARefusedCallMayComeAgainAtOnce) {
  call(ada, kMaxBacklog);
  ASSERT_GT(refused(), 0);
  serve();
  retry(ada, kMaxBacklog);
  EXPECT_THAT(forwarded_ids(), ElementsAre(kMaxBacklog));
}

TEST_F(Queueing, NoCopyJoinsACallThatStillWaits) {
  call(ada, 2000);
  for (std::uint64_t id = 1; id <= 2000; ++id) retry(ada, id);
  EXPECT_EQ(serve().size(), 2000);
}

TEST_F(Queueing, TheOperatorWaitsOneTurnThoughItsHostFloods) {
  call(ada, kMaxBacklog, kRenewal);
  serve(1);
  Client admin{3, leases::kOperator};
  admin.host = ada.host;
  call(admin);
  EXPECT_EQ(count(serve(kOneAtATime.turn + 1), admin), 1);
}

TEST_F(Queueing, TheBusiestHostIsNamedWithItsRefusedCallsIncluded) {
  call(bob, 10);
  call(ada, 2 * kMaxBacklog);
  serve();
  run_for(1100ms);
  const std::vector<Usage> busiest = frontend->stats(now).busiest_hosts;
  ASSERT_EQ(busiest.size(), 2);
  EXPECT_EQ(busiest[0].host, ada.host);
  EXPECT_EQ(busiest[0].rate, 2 * kMaxBacklog);
}

const Bytes kUpkeep = wire::encode<leases::Request>(leases::Write{{}, {}, {}, leases::HandOff{}});

TEST_F(Queueing, UpkeepPassesTheBacklogsOfItsConnectionAndOfItsPrincipal) {
  add_busy_hosts(200);
  call(ada, 1000);
  serve(1);
  call(ada, 2, kUpkeep);
  EXPECT_EQ(std::ranges::count(serve(4), kUpkeep, &Forwarded::body), 2);
}

TEST_F(Queueing, UpkeepPassesABacklogOverARate) {
  principals.front().policy.quota.rate = 200;
  restart({.abandon_after = 1min});
  call(bob);
  serve();
  run_for(300ms);
  add_busy_hosts(200);
  call(ada, 1000);
  serve();
  call(bob, 1, kUpkeep);
  run_for(10ms);
  EXPECT_EQ(count(serve(), bob), 1);
}

// The rate has been paid for none of them when the upkeep arrives.
TEST_F(Queueing, UpkeepPassesABacklogOverARateThatArrivesWithIt) {
  principals.front().policy.quota.rate = 200;
  restart({.abandon_after = 1min});
  call(bob);
  serve();
  run_for(300ms);
  call(ada, 1000);
  call(ada, 1, kUpkeep);
  EXPECT_EQ(std::ranges::count(serve(), kUpkeep, &Forwarded::body), 1);
}

TEST_F(Queueing, AFloodOfUpkeepLeavesHalfOfTheTurnsAndDelaysNoOtherUpkeep) {
  add_busy_hosts(200);
  call(bob, 1000);
  serve(1);
  call(ada, 2000, kUpkeep);
  EXPECT_THAT(count(serve(400), ada), about(200));
  call(bob, 1, kUpkeep);
  const std::vector<Forwarded> next = serve(4 * kOneAtATime.turn);
  EXPECT_TRUE(std::ranges::any_of(next, [&](const Forwarded& each) {
    return each.connection == bob.caller.connection && each.body == kUpkeep;
  }));
}

TEST_F(Queueing, UpkeepKeepsItsPlaceWhenThereIsNoBacklog) {
  restart({});
  call(ada, 2);
  call(ada, 1, kUpkeep);
  EXPECT_THAT(forwarded_ids(), ElementsAre(1, 2, 3));
}

TEST(Flows, AFloodOfNewConnectionsTakesBoundedMemory) {
  Account account(1);
  FlowTable flows(nopaxos::FlowSettings().max_flows,
                  [count = 0ULL]() mutable { return ++count * 0x9e3779b97f4a7c15; });
  std::uint64_t last = 0;
  const auto next_flow = [&] {
    ++last;
    return &flows.of(account, Host{1}, {last, last});
  };
  EXPECT_NE(next_flow(), next_flow());
  while (last < 600'000) next_flow();
  EXPECT_EQ(next_flow(), next_flow());
}

}  // namespace
}  // namespace tidelock::frontend
