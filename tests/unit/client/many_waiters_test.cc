// One client with many waits.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

using Ending = Acquired::Ending;

// Bob waits for 1,000 names that Ada holds.
struct ManyWaits : ::testing::Test {
  ManyWaits() {
    for (int i = 0; i < 1000; ++i) adas.push_back(ada.hold("busy/" + std::to_string(i), 10min));
    for (const auto& held : adas) bobs.push_back(bob.acquire(held->validity().name, 10min, 1min));
    world.run_for(1s);
  }
  void expect_prompt_offers() {
    world.one_way = [] { return 25ms; };  // A round of polls takes over a second.
    world.run_for(5s);
    for (const std::size_t i : {0U, 300U, 600U, 900U}) {
      const Instant released = world.now;
      adas[i]->release(released, {});
      EXPECT_EQ(world.await(bobs[i]).ending, Ending::kGranted);
      EXPECT_LT(world.now - released, 200ms);
    }
  }

  World world;
  World::User& ada = world.user();
  World::User& bob = world.user();
  std::vector<std::shared_ptr<Holding>> adas;
  std::vector<Later<Acquired>> bobs;
};

TEST_F(ManyWaits, DoNotHoldBackADueRenewal) {
  bob.auto_renew = true;
  const auto held = bob.hold("printer", 3s);
  world.rate = 200;
  world.run_for(30s);
  EXPECT_TRUE(bob.changes.empty());
  EXPECT_EQ(world.service.census().waiters, 1000);
}

// The renewals need a tenth of it.
TEST_F(ManyWaits, DoNotHoldBackADueRenewalUnderATinyRate) {
  bob.auto_renew = true;
  const auto held = bob.hold("printer", 3s);
  world.rate = 10;
  world.run_for(30s);
  EXPECT_TRUE(bob.changes.empty());
}

TEST_F(ManyWaits, DoNotHoldBackADueRenewalThoughTheyAreOnlyThirtyTwo) {
  for (; adas.size() > 32; adas.pop_back()) adas.back()->release(world.now, {});
  world.run_for(1s);
  ASSERT_EQ(world.service.census().waiters, 32);
  bob.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 10; ++i) held.push_back(bob.hold("own/" + std::to_string(i), 3s));
  world.rate = 25;
  world.run_for(30s);
  EXPECT_TRUE(bob.changes.empty());
  EXPECT_EQ(world.service.census().waiters, 32);
}

// A poll for each wait would take all of so small a rate.
TEST_F(ManyWaits, LeaveAShareOfASmallRateThoughTheyAreOnlyThirtyTwo) {
  for (; adas.size() > 32; adas.pop_back()) adas.back()->release(world.now, {});
  world.run_for(1s);
  ASSERT_EQ(world.service.census().waiters, 32);
  world.rate = 50;
  world.run_for(10s);
  EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone);
}

// One poll a second for each wait would be all of this rate.
TEST_F(ManyWaits, LeaveAShareOfATinyRateThoughTheyAreOnlyThirtyTwo) {
  for (; adas.size() > 32; adas.pop_back()) adas.back()->release(world.now, {});
  world.run_for(1s);
  ASSERT_EQ(world.service.census().waiters, 32);
  world.rate = 30;
  world.run_for(10s);
  EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone);
}

// Polls that starve a batch of writes use up the write numbers, and the batch then becomes urgent.
TEST_F(ManyWaits, DoNotPutABatchOfWritesAheadOfADueRenewal) {
  for (; adas.size() > 32; adas.pop_back()) adas.back()->release(world.now, {});
  world.run_for(1s);
  bob.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 10; ++i) held.push_back(bob.hold("own/" + std::to_string(i), 3s));
  world.rate = 40;
  world.run_for(5s);
  for (int i = 0; i < 500; ++i) bob.write(take("more/" + std::to_string(i)));
  world.run_for(30s);
  EXPECT_TRUE(bob.changes.empty());
  EXPECT_EQ(world.service.census().waiters, 32);
}

TEST_F(ManyWaits, DoNotHoldBackADueRenewalThoughAllOffersComeAtOnce) {
  bob.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 10; ++i) held.push_back(bob.hold("own/" + std::to_string(i), 3s));
  for (const auto& each : adas) each->release(world.now, {});
  world.run_for(2ms);
  world.rate = 50;
  world.run_for(30s);
  EXPECT_TRUE(bob.changes.empty());
}

TEST_F(ManyWaits, LeaveAShareOfTheRateToOrdinaryCalls) {
  world.rate = 200;
  world.run_for(10s);
  EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone);
}

TEST_F(ManyWaits, DoNotHoldBackADueRenewalThoughTheyAreOnlyNinetySix) {
  for (; adas.size() > 96; adas.pop_back()) adas.back()->release(world.now, {});
  world.run_for(1s);
  ASSERT_EQ(world.service.census().waiters, 96);
  bob.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 10; ++i) held.push_back(bob.hold("own/" + std::to_string(i), 3s));
  world.rate = 50;
  world.run_for(30s);
  EXPECT_TRUE(bob.changes.empty());
}

TEST_F(ManyWaits, LeaveAShareOfTheRateThatTheyOnlyJustExceed) {
  world.rate = 4900;
  world.run_for(50s);
  EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone);
}

TEST_F(ManyWaits, LeaveRoomForOrdinaryCallsOnASlowPath) {
  world.one_way = [] { return 100ms; };
  world.run_for(10s);
  EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone);
}

TEST_F(ManyWaits, LeaveRoomForOrdinaryCallsBesideAThousandLeases) {
  bob.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 1000; ++i) held.push_back(bob.hold("own/" + std::to_string(i), 3s));
  world.one_way = [] { return 80ms; };
  world.run_for(10s);
  ASSERT_TRUE(bob.changes.empty());
  EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone);
}

TEST_F(ManyWaits, StayUrgentWithinTheRate) {
  bob.calls = {};
  world.run_for(5s);
  EXPECT_TRUE(bob.calls.ordinary.empty());
}

TEST_F(ManyWaits, AnOfferOvertakesThePolls) { expect_prompt_offers(); }

// Cyd is second in the wait queue for some of the names.
struct ManyWaitsAndARival : ManyWaits {
  void queue_rivals() {
    for (std::size_t i = 0; i < adas.size(); i += adas.size() / 20) {
      cyds.push_back(cyd.acquire(adas[i]->validity().name, 10min, 1min));
    }
    world.run_for(100ms);
  }
  // Over so much time. Gives how many of the names Cyd has won.
  std::ptrdiff_t release_all(Duration time) {
    for (const auto& held : adas) {
      held->release(world.now, {});
      world.run_for(time / adas.size());
    }
    world.run_for(5s);
    return std::ranges::count_if(cyds, [](const auto& each) { return each->has_value(); });
  }
  // Bob is left with so many waits, and has a backlog of reads.
  std::ptrdiff_t offers_lost_over_the_rate(std::size_t waits, int rate = 1000) {
    for (; adas.size() > waits; adas.pop_back()) adas.back()->release(world.now, {});
    world.run_for(1s);
    queue_rivals();
    world.rate = rate;
    for (int i = 0; i < 10'000; ++i) bob.get("printer");
    world.run_for(3500ms);
    return release_all(0s);
  }

  World::User& cyd = world.user();
  std::vector<Later<Acquired>> cyds;
};

TEST_F(ManyWaitsAndARival, LoseNoOfferThoughAllComeAtOnce) {
  queue_rivals();
  world.one_way = [] { return 25ms; };
  world.run_for(2s);
  EXPECT_EQ(release_all(0s), 0);
}

// As when a gang that had all of those names ends, in overload.
TEST_F(ManyWaitsAndARival, LoseNoOfferWhenAllComeAtOnceOnASlowPath) {
  queue_rivals();
  world.one_way = [] { return 80ms; };
  world.run_for(2s);
  KNOWN_ISSUE(release_all(0s) == 0);
}

TEST_F(ManyWaitsAndARival, LoseNoOfferOnASlowPath) {
  queue_rivals();
  world.one_way = [] { return 80ms; };
  world.run_for(8s);
  EXPECT_EQ(release_all(10s), 0);
}

TEST_F(ManyWaitsAndARival, LoseNoOfferOnAVerySlowPath) {
  queue_rivals();
  world.one_way = [] { return 200ms; };
  world.run_for(8s);
  EXPECT_EQ(release_all(10s), 0);
}

TEST_F(ManyWaitsAndARival, LoseNoOfferIfTheyAreThirtyTwoAndTheClientIsOverItsRate) {
  EXPECT_EQ(offers_lost_over_the_rate(32), 0);
}

TEST_F(ManyWaitsAndARival, LoseNoOfferWhileTheirPollsAreSlowForTheSakeOfReads) {
  EXPECT_EQ(offers_lost_over_the_rate(32, 100), 0);
}

TEST_F(ManyWaitsAndARival, LoseNoOfferIfTheyAreFortyAndTheClientIsOverItsRate) {
  EXPECT_EQ(offers_lost_over_the_rate(40), 0);
}

TEST_F(ManyWaitsAndARival, LoseNoOfferThoughTheClientIsOverItsRate) {
  EXPECT_EQ(offers_lost_over_the_rate(200), 0);
}

// Plain renewals would use up the write numbers behind Bob's backlog, and then no poll could leave.
TEST_F(ManyWaitsAndARival, LoseNoOfferIfTheyAreFourAndABacklogOfWritesIsOverTheRate) {
  for (; adas.size() > 4; adas.pop_back()) adas.back()->release(world.now, {});
  for (const auto& held : adas) cyds.push_back(cyd.acquire(held->validity().name, 10min, 1min));
  bob.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 20; ++i) held.push_back(bob.hold("own/" + std::to_string(i), 3s));
  world.run_for(1s);
  ASSERT_EQ(world.service.census().waiters, 8);
  world.rate = 50;
  for (int i = 0; i < 1000; ++i) bob.write(take("more/" + std::to_string(i)));
  world.run_for(4s);
  EXPECT_EQ(release_all(2s), 0);
}

// Bob's principal has no room for further groups, so the waiters beyond his first group poll.
struct ManyPolls : ManyWaitsAndARival {
  ManyPolls() {
    world.service.room_for_groups = leases::kOwnGroups;
    world.run_for(1s);
  }
};

TEST_F(ManyPolls, DoNotHoldBackADueRenewal) {
  for (const int rate : {200, 10}) {
    bob.auto_renew = true;
    const auto held = bob.hold("printer/" + std::to_string(rate), 3s);
    world.rate = rate;
    world.run_for(20s);
    EXPECT_TRUE(bob.changes.empty()) << rate;
    world.rate.reset();
  }
}

TEST_F(ManyPolls, LeaveRoomForOrdinaryCallsOverARateAndOnASlowPath) {
  for (const bool slow : {false, true}) {
    world.rate = slow ? std::nullopt : std::optional(200);
    if (slow) world.one_way = [] { return 100ms; };
    world.run_for(10s);
    EXPECT_EQ(world.await(bob.get("printer")).outcome, Outcome::kDone) << slow;
  }
}

TEST_F(ManyPolls, StayUrgentWithinTheRate) {
  bob.calls = {};
  bob.keep_alives.clear();
  world.run_for(5s);
  EXPECT_GT(bob.calls.urgent.size(), bob.keep_alives.size());
  EXPECT_TRUE(bob.calls.ordinary.empty());
}

TEST_F(ManyPolls, AreOvertakenByAnOffer) { expect_prompt_offers(); }

TEST_F(ManyPolls, LoseNoOfferOnASlowPath) {
  queue_rivals();
  world.one_way = [] { return 200ms; };
  world.run_for(8s);
  KNOWN_ISSUE(release_all(10s) == 0);
}

TEST_F(ManyPolls, LoseNoOfferThoughTheClientIsOverItsRate) {
  KNOWN_ISSUE(offers_lost_over_the_rate(1000) == 0);
}

TEST_F(ManyPolls, KeepTheirPlacesThoughTheyHearNoAnswers) {
  bob.deaf = true;
  world.run_for(35s);
  KNOWN_ISSUE(world.service.census().waiters == 1000);
}

TEST_F(ManyWaits, EndThoughTheirPollsHadNoRoom) {
  bob.mute = true;
  world.run_for(80s);
  EXPECT_TRUE(std::ranges::all_of(bobs, [](const auto& each) { return each->has_value(); }));
}

// Ada holds the printer, and her other threads wait for it.
struct OneClientsWaits : ::testing::Test {
  Later<Acquired> wait(leases::Millis limit = 1min) {
    auto later = std::make_shared<std::optional<Acquired>>();
    Claim claim = ada.claim(later);
    claim.outwaits_itself = true;
    ada.acquirer.acquire("printer", {10min}, limit, world.now, std::move(claim));
    return later;
  }

  World world;
  World::User& ada = world.user();
  std::shared_ptr<Holding> held = ada.hold("printer", 10min);
};

TEST_F(OneClientsWaits, AreServedInOrderThoughEachAsksAgainAsItLetsGo) {
  std::vector<Later<Acquired>> waits{wait(), wait(), wait()};
  for (std::size_t turn = 0; turn < 10; ++turn) {
    world.run_for(70ms);
    held->release(world.now, {});
    waits.push_back(wait());
    held = world.await(waits[turn]).holdings.at(0);
  }
}

TEST_F(OneClientsWaits, EachEndsInItsOwnTimeAndHoldsUpNoOther) {
  const auto first = wait(2s);
  const auto second = wait(1s);
  const auto third = wait();
  EXPECT_TRUE(world.await(second).reply.as<leases::Busy>());
  EXPECT_FALSE(*first);
  EXPECT_TRUE(world.await(first).reply.as<leases::Busy>());
  held->release(world.now, {});
  EXPECT_EQ(world.await(third).ending, Ending::kGranted);
}

TEST_F(OneClientsWaits, CanAllBeStopped) {
  const std::vector waits{wait(), wait(), wait()};
  ada.acquirer.stop_waiting(world.now);
  world.run_for(10ms);
  for (const auto& each : waits) EXPECT_TRUE(*each);
}

}  // namespace
}  // namespace tidelock::client
