// Who is served first, and who is refused.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr std::uint32_t kMaxBacklog = 60'000;
// With room for one call, only the order of the queues decides who is next.
constexpr nopaxos::FlowSettings kFlow{
    .window = {1, 1}, .max_backlog = kMaxBacklog, .turn = 4};

class Queueing : public Rig {
 protected:
  Queueing() : Rig(kFlow) {}

  static auto about(std::size_t count) { return AllOf(Ge(count * 9 / 10), Le(count * 11 / 10)); }
  [[nodiscard]] std::uint64_t refused() const { return frontend->stats(now).refused_overloaded; }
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

TEST_F(Queueing, AHostsConnectionsTakeTurnsByCost) {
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
  for (const Duration flood_lasts : {0ms, 2100ms}) {
    call(ada, kMaxBacklog, kRenewal);
    for (const Instant end = now + flood_lasts; now < end; run_for(100ms)) serve(1);
    const std::uint64_t before = refused();
    call(ada, 1, kRenewal);
    ASSERT_EQ(refused(), before + 1);

    call(bob, 100, kRenewal);
    EXPECT_EQ(refused(), before + 1);
    EXPECT_EQ(count(serve(220), bob), 100);
  }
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
  for (std::uint8_t i = 10; i < 20; ++i) {
    Client runner{i};
    call(runner, 200);
  }
  Client scheduler{3, {2}};
  call(scheduler, 500);
  EXPECT_THAT(count(serve(400), scheduler), about(200));
}

TEST_F(Queueing, TurnsAreChargedByCost) {
  const Bytes list = wire::encode<leases::Request>(leases::List{});
  const std::size_t cost = leases::cost_of(list);
  call(ada, 100, list);
  call(bob, 1500);
  EXPECT_THAT(count(serve(50 + 50 * cost), ada), about(50));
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
  restart({.window = {1, 1}});
  call(ada, 20);
  call(bob, 20);
  EXPECT_EQ(count(serve(20), ada), 20);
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
  for (std::uint8_t i = 10; i < 210; ++i) {
    Client runner{i};
    call(runner);
  }
  call(ada, 1000, kRenewal);
  EXPECT_EQ(count(forwarded(), ada), 64);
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
  EXPECT_EQ(count(serve(kFlow.turn + 1), admin), 1);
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

}  // namespace
}  // namespace tidelock::frontend
