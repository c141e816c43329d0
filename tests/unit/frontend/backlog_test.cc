// Who is served first, and who is refused.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr std::uint32_t kMaxBacklog = 6000;

class Queueing : public Rig {
 protected:
  // With room for one call, only the order of the queues decides who is next.
  Queueing() : Rig({.max_backlog = kMaxBacklog}) { set_window(1); }

  static auto about(std::size_t count) { return AllOf(Ge(count * 9 / 10), Le(count * 11 / 10)); }
  [[nodiscard]] std::uint64_t refused() const { return frontend.stats(now).refused_overloaded; }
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
  const std::size_t cost = leases::classify(list)->cost;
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
    call(sibling, 50);
  }
  EXPECT_LE(frontend.stats(now).backlog, kMaxBacklog / 2);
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
  const std::size_t cost = leases::classify(list)->cost;
  call(ada, 100, list);
  call(bob, 1500);
  EXPECT_THAT(count(serve(50 + 50 * cost), ada), about(50));
}

TEST_F(Queueing, RenewalsGetHalfAndSevenEighthsOnceTheyAreLate) {
  call(ada, 1000);
  call(bob, 1000, kRenewal);
  EXPECT_THAT(count(serve(400), bob), about(200));
  run_for(160ms);
  EXPECT_THAT(count(serve(400), bob), about(350));
}

TEST_F(Queueing, AHostWhoseCallsAreASecondLateGetsLongerTurns) {
  call(ada, 1000);
  for (int i = 0; i < 11; ++i, run_for(100ms)) serve(1);
  call(bob, 1000);
  EXPECT_THAT(count(serve(900), ada), about(800));
}

TEST_F(Queueing, AHostsRenewalOvertakesItsOwnFullQueueOfReads) {
  call(ada, kMaxBacklog);
  call(ada, 1, kRenewal);
  EXPECT_EQ(std::ranges::count(serve(10), kRenewal, &Forwarded::body), 1);
}

TEST_F(Queueing, AFloodLeavesRoomInTheWindowForOtherHosts) {
  set_window(100);
  call(bob);
  call(ada, 1000, kRenewal);
  forwarded();
  call(bob, 10);
  EXPECT_EQ(count(forwarded(), bob), 10);
}

TEST_F(Queueing, AHostBeyondItsShareGetsOnlyWhatMakesNoQueueAtTheSequencer) {
  grant->rate = 100'000;
  for (std::uint8_t i = 10; i < 110; ++i) {
    Client runner{i};
    call(runner);
  }
  run_for(2ms);
  serve();
  call(ada, 2000);
  // The window covers the round trip and 4 ms more.
  EXPECT_LT(forwarded().size(), frontend.stats(now).window - 200);
}

TEST_F(Queueing, FloodsAreRefusedAndLeaveRoomInTheBacklogForOtherHosts) {
  for (std::uint8_t i = 10; i < 14; ++i) {
    Client flooder{i};
    call(flooder, kMaxBacklog, kRenewal);
    call(flooder, kMaxBacklog);
    EXPECT_THAT(heard(flooder).back(), testing::EndsWith("overloaded 12000"));
  }
  EXPECT_LE(frontend.stats(now).backlog, kMaxBacklog);

  call(bob, 1, kRenewal);
  call(bob);
  EXPECT_EQ(count(serve(100), bob), 2);
}

TEST_F(Queueing, AHostWithNoCallHereMayAddOneToAFullBacklog) {
  // Each of these is admitted while some space is left, and the last takes all of it.
  const Bytes list = wire::encode<leases::Request>(leases::List{});
  for (std::uint8_t i = 10; i < 30; ++i) {
    Client flooder{i};
    call(flooder, kMaxBacklog, list);
  }
  ASSERT_GE(frontend.stats(now).backlog, kMaxBacklog);

  const std::uint64_t before = refused();
  call(bob, 3);
  EXPECT_EQ(refused(), before + 2);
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

TEST_F(Queueing, ALongQueueThatIsSecondsOldTakesNoMoreButAShortOneDoes) {
  call(ada, 1000);
  call(bob, 50);
  for (int i = 0; i < 21; ++i, run_for(100ms)) serve(1);
  call(bob);
  EXPECT_EQ(refused(), 0);
  call(ada);
  EXPECT_EQ(refused(), 1);
}

TEST_F(Queueing, TheOperatorIsForwardedThoughTheWindowIsFullAndTheFrontendStalled) {
  call(ada, kMaxBacklog, kRenewal);
  run_for(1s);
  forwarded();
  Client admin{3, leases::kOperator};
  call(admin);
  EXPECT_EQ(count(forwarded(), admin), 1);
}

TEST_F(Queueing, TheOperatorsCallInFlightTakesNoRoomFromOthers) {
  Client admin{3, leases::kOperator};
  call(admin, 1, wire::encode<leases::Request>(leases::List{}));
  ASSERT_EQ(count(forwarded(), admin), 1);
  call(ada, 5);
  EXPECT_EQ(count(forwarded(), ada), 1);
}

TEST_F(Queueing, TheBusiestHostIsNamedWithItsRefusedCallsIncluded) {
  call(bob, 10);
  call(ada, 2 * kMaxBacklog);
  serve();
  run_for(1100ms);
  const std::vector<Usage> busiest = frontend.stats(now).busiest_hosts;
  ASSERT_EQ(busiest.size(), 2);
  EXPECT_EQ(busiest[0].host, ada.host);
  EXPECT_EQ(busiest[0].rate, 2 * kMaxBacklog);
}

}  // namespace
}  // namespace tidelock::frontend
