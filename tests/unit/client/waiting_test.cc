#include "support/known_issue.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

using Ending = Acquired::Ending;

// Ada holds the printer, and Bob has been waiting for it for 50 ms.
struct Waiting : ::testing::Test {
  Waiting() { world.run_for(50ms); }

  // The waiter confirms its offer, and from then on hears nothing.
  void pass_unheard(Holding& lease, World::User& waiter) {
    const auto confirms = [&] { return waiter.calls.urgent.size() - waiter.keep_alives.size(); };
    const std::size_t before = confirms();
    lease.release(world.now, {});
    world.run_until([&] { return confirms() > before; });
    waiter.deaf = true;
  }

  World world;
  World::User& ada = world.user();
  World::User& bob = world.user();
  std::shared_ptr<Holding> adas = ada.hold("printer", 1min);
  Later<Acquired> bobs = bob.acquire("printer", 1s, 30s);
};

TEST_F(Waiting, ANoticePromptsAConfirmAndValidityRunsFromThat) {
  const Instant released = world.now;
  adas->release(released, {});
  const Acquired acquired = world.await(bobs);

  EXPECT_EQ(acquired.reply.first_sent, released + 1ms);
  EXPECT_EQ(acquired.holdings.at(0)->validity().until, validity_end(released + 1ms, 1s));
}

TEST_F(Waiting, PollingFindsAnOfferWhoseNoticesWereLost) {
  world.service.sends_notices = false;
  adas->release(world.now, {});
  world.run_for(200ms);
  EXPECT_EQ(world.service.census().waiters, 0);
  EXPECT_EQ(world.await(bobs).ending, Ending::kGranted);
}

TEST_F(Waiting, AWaiterFarBackInTheQueuePollsSeldom) {
  for (int i = 0; i < leases::kMaxCountedAhead; ++i) world.user().acquire("printer", 1s, 30s);
  world.run_for(10ms);
  World::User& last = world.user();
  const auto lasts = last.acquire("printer", 1s, 30s);
  world.run_for(10ms);
  const std::size_t bobs_before = bob.datagrams;
  const std::size_t lasts_before = last.datagrams;

  world.run_for(2100ms);
  EXPECT_GE(bob.datagrams - bobs_before, 10);
  EXPECT_EQ(last.datagrams - lasts_before, 2);
}

TEST_F(Waiting, AWaiterThatMissesItsOfferJoinsTheQueueAgain) {
  const auto cyds = world.user().acquire("printer", 2s, 30s);
  world.run_for(10ms);
  bob.mute = true;
  adas->release(world.now, {});
  const auto cyd_holds = world.await(cyds).holdings.at(0);
  bob.mute = false;

  EXPECT_EQ(world.await(bobs).ending, Ending::kGranted);
  EXPECT_FALSE(cyd_holds->is_valid(world.now));
}

TEST_F(Waiting, AWaitOutlastsAnOutageThatMakesItsGrantLate) {
  world.sequencers[0] = Mode::kDead;
  world.run_for(15s);
  world.sequencers[1] = Mode::kActive;
  adas->release(world.now, {});
  EXPECT_EQ(world.await(bobs).ending, Ending::kGranted);
}

TEST_F(Waiting, AWaitThatBeginsInAnOutageOutlastsIt) {
  World::User& newcomer = world.newcomer();
  world.sequencers[0] = Mode::kDead;
  const auto never_sent = newcomer.acquire("scanner", 1min, 1min);
  const auto unknown = ada.acquire("plotter", 1min, 1min);
  world.run_for(30s);
  world.sequencers[1] = Mode::kActive;
  EXPECT_EQ(world.await(never_sent).ending, Ending::kGranted);
  EXPECT_EQ(world.await(unknown).ending, Ending::kGranted);
}

TEST_F(Waiting, AWaitOutlastsTheLeaseThatItsUnknownRequestWon) {
  World::User& cyd = world.user({.retry_for = 100ms, .resolve_for = 100ms});
  cyd.deaf = true;
  const auto cyds = cyd.acquire("scanner", 1min, 1min);
  world.run_for(250ms);
  cyd.deaf = false;
  EXPECT_EQ(world.await(cyds).ending, Ending::kGranted);
}

TEST_F(Waiting, AWaitEndsWhenItsClientAbandonsIt) {
  const auto adas_next = ada.acquire("scanner", 1min, 1min);
  ada.client.abandon(world.now);
  EXPECT_TRUE(*adas_next);
}

TEST(Wait, EndsAtOnceIfTheServiceHasNoRoomForTheClient) {
  World world({.max_clients = 1});
  world.user();
  const auto acquired = world.newcomer().acquire("printer", 1s, 1min);
  world.run_for(10ms);
  EXPECT_TRUE(*acquired);
}

TEST_F(Waiting, AWaitWhoseConfirmWentUnansweredEndsAsUnknown) {
  World::User& cyd = world.user({.retry_for = 10ms, .resolve_for = 10ms});
  const auto held = ada.hold("scanner", 1min);
  const auto cyds = cyd.acquire("scanner", 1min, 2s);
  world.run_for(10ms);
  const auto next_in_queue = world.user().acquire("scanner", 1min, 1min);
  world.run_for(10ms);
  pass_unheard(*held, cyd);
  world.run_for(2500ms);
  cyd.deaf = false;

  EXPECT_EQ(world.await(cyds).reply.outcome, Outcome::kUnknown);
  EXPECT_EQ(world.await(next_in_queue).ending, Ending::kGranted);  // Its offer was given back.
  EXPECT_LT(world.now - world.start, 5s);
}

// The unknown offer is remembered, though the wait goes on and then runs out in the wait queue.
TEST_F(Waiting, AWaitWhoseOfferBecameUnknownDoesNotEndAsBusy) {
  World::User& cyd = world.user();
  const auto held = ada.hold("scanner", 1min);
  const auto cyds = cyd.acquire("scanner", 1s, 8min);
  world.run_for(10ms);
  const auto next_in_queue = world.user().acquire("scanner", 10min, 1min);
  world.run_for(10ms);
  pass_unheard(*held, cyd);
  world.run_for(300ms);
  cyd.mute = true;  // Until it is evicted, and the result with it.
  world.run_for(7min);
  cyd.deaf = cyd.mute = false;
  world.run_for(2min);
  EXPECT_EQ(cyds->value().reply.outcome, Outcome::kUnknown);
}

// Cyd is first in the wait queue for the scanner, and wins it just as an outage begins.
struct OfferBeforeAnOutage : Waiting {
  void sit_out(Duration outage) {
    const auto held = ada.hold("scanner", 1min);
    cyds = cyd.acquire("scanner", 3s, 10min);
    world.run_for(10ms);
    world.user().acquire("scanner", 1min, 10min);
    world.run_for(10ms);
    pass_unheard(*held, cyd);
    world.run_for(300ms);
    world.sequencers[0] = Mode::kDead;
    world.run_for(outage);
    cyd.deaf = false;
    world.sequencers[0] = Mode::kActive;
  }
  // It begins as Cyd's next renewal is answered, and that answer is lost.
  void sit_out_another(Duration outage) {
    std::optional<std::size_t> calls;
    world.run_until([&] {
      if (!calls) calls = cyd.calls.urgent.size();
      return cyd.calls.urgent.size() > *calls;
    });
    cyd.deaf = true;
    world.run_for(1ms);
    world.sequencers[0] = Mode::kDead;
    world.run_for(outage);
    cyd.deaf = false;
    world.sequencers[0] = Mode::kActive;
  }
  void expect_that_cyd_holds() {
    world.run_for(1s);
    ASSERT_TRUE(*cyds);
    const Holding& holding = *cyds->value().holdings.at(0);
    EXPECT_TRUE(holding.is_valid(world.now));
    EXPECT_LE(holding.validity().until, validity_end(world.now, 3s));
  }

  World::User& cyd = world.user();
  Later<Acquired> cyds;
};

TEST_F(OfferBeforeAnOutage, IsKeptThoughTheOutageOutlastsTheTimeouts) {
  cyd.auto_renew = true;
  sit_out(1min);
  expect_that_cyd_holds();
}

TEST_F(OfferBeforeAnOutage, IsKeptWithoutAutomaticRenewal) {
  sit_out(4s);
  expect_that_cyd_holds();
}

TEST_F(OfferBeforeAnOutage, IsKeptThoughASecondOutageMeetsItsRenewal) {
  sit_out(4s);
  cyd.calls = {};
  const std::size_t confirms = 1;
  world.run_until([&] { return cyd.calls.urgent.size() > confirms; });
  world.sequencers[0] = Mode::kDead;
  world.run_for(4s);
  world.sequencers[0] = Mode::kActive;
  world.run_for(1s);
  EXPECT_TRUE(cyds->has_value());
  expect_that_cyd_holds();
}

TEST_F(OfferBeforeAnOutage, IsKeptThoughTheSecondOutageOutlastsTheTimeouts) {
  sit_out(4s);
  sit_out_another(5min);
  expect_that_cyd_holds();
}

// `tidelock run` would give such a lease back, and go to the back of the wait queue.
TEST_F(OfferBeforeAnOutage, IsNotHandedOverInDoubt) {
  cyd.auto_renew = true;
  sit_out(4s);
  sit_out_another(2400ms);
  EXPECT_EQ(world.await(cyds).holdings.at(0)->standing(world.now), Standing::kHeld);
}

TEST_F(OfferBeforeAnOutage, IsKeptThoughEveryRenewalMeetsAnOutage) {
  sit_out(4s);
  for (int i = 0; i < Acquirer::kMaxOfferRenewals; ++i) {
    ASSERT_FALSE(*cyds);
    sit_out_another(4s);
  }
  world.run_for(1s);
  KNOWN_ISSUE(cyds->has_value());
}

TEST_F(OfferBeforeAnOutage, DoesNotKeepAWaitFromBeingStopped) {
  sit_out(1min);
  cyd.deaf = true;
  cyd.acquirer.stop_waiting(world.now);
  world.run_for(500ms);
  EXPECT_EQ(cyds->value().reply.outcome, Outcome::kUnknown);
}

TEST_F(Waiting, AWaiterThatHearsNoAnswersKeepsItsPlace) {
  const auto held = ada.hold("scanner", 10min);
  World::User& cyd = world.user();
  const auto cyds = cyd.acquire("scanner", 1min, 10min);
  world.run_for(10ms);
  world.user().acquire("scanner", 1min, 10min);
  world.run_for(10ms);
  cyd.deaf = true;
  world.run_for(45s);
  cyd.deaf = false;
  world.run_for(2s);
  held->release(world.now, {});
  world.run_for(1s);
  EXPECT_TRUE(cyds->has_value());
}

TEST_F(Waiting, APlaceThatWasWonAsAnOutageBeganIsKept) {
  const auto held = ada.hold("scanner", 1min);
  World::User& cyd = world.user();
  cyd.deaf = true;
  const auto cyds = cyd.acquire("scanner", 1min, 10min);
  world.run_for(10ms);
  world.user().acquire("scanner", 1min, 10min);
  world.run_for(10ms);
  world.sequencers[0] = Mode::kDead;
  world.run_for(1min);
  cyd.deaf = false;
  world.sequencers[0] = Mode::kActive;
  world.run_for(1s);
  held->release(world.now, {});
  world.run_for(1s);
  EXPECT_EQ(cyds->value().ending, Ending::kGranted);
}

TEST_F(Waiting, AWaitThatWonItsOfferTooLateDoesNotClaimToHaveDoneNothing) {
  const auto cyds = world.user().acquire("printer", 1min, 1min);
  world.run_for(10ms);
  pass_unheard(*adas, bob);
  world.run_for(2s);
  bob.deaf = false;

  const auto cyd_holds = world.await(cyds).holdings.at(0);
  EXPECT_EQ(world.await(bobs).ending, Ending::kTooLate);
}

TEST_F(Waiting, WhenTheWaitIsOverItLeavesTheQueue) {
  EXPECT_EQ(world.await(bobs).ending, Ending::kWaitOver);
  world.run_for(1ms);
  EXPECT_EQ(world.service.census().waiters, 0);
}

TEST_F(Waiting, ItCanBeToldToStop) {
  bob.acquirer.stop_waiting(world.now);
  world.run_for(1ms);
  EXPECT_EQ(bobs->value().ending, Ending::kWaitOver);
  EXPECT_EQ(world.service.census().waiters, 0);
}

}  // namespace
}  // namespace tidelock::client
