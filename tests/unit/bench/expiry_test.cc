// Leases that outlast their deadlines. Every lease here has a TTL of a second.
#include <gmock/gmock.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Expiry : testing::Test {
  Expiry() { notes.granted({0, 1}, 7); }

  Notebook notes;
};

TEST_F(Expiry, IsLateOnceASecondHasPassedSinceTheDeadline) {
  notes.serving({0, 5000});
  notes.saw_held({1990, 2500}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
  notes.busy({2050, 2051}, 7);
  notes.saw_held({3000, 3001}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
  EXPECT_THAT(notes.breaches(1s), IsEmpty());
}

TEST_F(Expiry, ARenewalMovesTheDeadlineButCannotExcuseItself) {
  notes.serving({0, 9000});
  notes.renewed({900, 1500}, 7);
  notes.saw_held({3400, 3401}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
  notes.renewed({3600, 3601}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, ARenewalWithNoAnswerMayHaveMovedItAnyDistance) {
  notes.serving({0, 9000});
  notes.unanswered(500, Kind::kRenew, 7);
  notes.saw_held({8000, 8001}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
}

TEST_F(Expiry, StallsAreAllowedFor) {
  notes.serving({0, 500});
  notes.serving({4500, 9000});
  notes.saw_held({5900, 5901}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
  notes.saw_held({6100, 6101}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, IsExcusedWhileMostDueRenewalsAreLateAndBrieflyAfterwards) {
  notes.serving({0, 9000});
  notes.due_renewals({0, 9000}, 10ms, 5ms);
  notes.due_renewals({500, 4000}, 5ms, 320ms);
  notes.saw_held({5700, 5701}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
  notes.saw_held({5900, 5901}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

// A holder begins no further renewal while one is out, so few begin while their frontends are down.
TEST_F(Expiry, IsExcusedWhileMostHoldersWaitForOneRenewalEach) {
  notes.serving({0, 9000});
  notes.due_renewals({0, 9000}, 10ms, 5ms);
  notes.due_renewals({0, 1000}, 5ms, 5s);
  notes.saw_held({7000, 7001}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
}

// At any time 100 holders are served each second, and 50 wait.
TEST_F(Expiry, IsNotExcusedWhileAThirdOfTheHoldersWaitForLong) {
  notes.serving({0, 9000});
  notes.due_renewals({-5000, 9000}, 10ms, 5ms);
  notes.due_renewals({-5000, 9000}, 100ms, 5s);
  notes.saw_held({2050, 2051}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, IsExcusedByManyBriefSpellsOfLateRenewals) {
  notes.serving({0, 9000});
  for (int ms = 0; ms < 9000; ms += 1000) {
    notes.due_renewals({ms, ms + 400}, 5ms, 200ms);
    notes.due_renewals({ms + 400, ms + 1000}, 5ms, 5ms);
  }
  notes.saw_held({4000, 4001}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
}

TEST_F(Expiry, IsExcusedWhileTheRunKeepsMostProxiesDownThoughCallsAreServed) {
  notes.serving({0, 9000});
  notes.proxies_down({500, 4500});
  notes.saw_held({6200, 6201}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
  notes.saw_held({6400, 6401}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, IsCountedAsOverdueIfOnlyDeadProxiesExplainIt) {
  notes.serving({0, 9000});
  notes.proxies_down({500, 4500});
  notes.saw_held({1990, 1991}, 7);
  EXPECT_EQ(notes.check().known_late_expiries, 0);
  notes.saw_held({2050, 2051}, 7);
  EXPECT_EQ(notes.check().known_late_expiries, 1);
  notes.saw_held({6400, 6401}, 7);
  EXPECT_EQ(notes.check().known_late_expiries, 0) << "it is a violation now";
}

TEST_F(Expiry, IsCountedAsOverdueIfOnlySlowRenewalsExplainIt) {
  notes.serving({0, 9000});
  notes.due_renewals({500, 4000}, 5ms, 320ms);
  notes.saw_held({2050, 2051}, 7);
  EXPECT_EQ(notes.check().known_late_expiries, 1);
}

TEST_F(Expiry, IsNotCountedAsOverdueIfAStallExplainsIt) {
  notes.serving({0, 500});
  notes.serving({4500, 9000});
  notes.saw_held({5900, 5901}, 7);
  EXPECT_EQ(notes.check().known_late_expiries, 0);
}

TEST_F(Expiry, IsNotExcusedByABurstInWhichDueRenewalsAreServed) {
  notes.ordinary_calls({0, 5000}, 1ms, 3s);
  notes.due_renewals({0, 5000}, 10ms, 100ms);
  notes.saw_held({2150, 5000}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, IsNotExcusedByAMinorityOfLateRenewals) {
  notes.due_renewals({0, 5000}, 2ms, 5ms);
  notes.due_renewals({0, 5000}, 10ms, 600ms);
  notes.saw_held({2050, 2051}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, ARenewalThatFailedExcusesOnlyTheTimeThatItWaited) {
  notes.serving({0, 9000});
  notes.due_renewals({500, 501}, 1ms, 1s).completed = kNever;
  notes.saw_held({3100, 3101}, 7);
  EXPECT_THAT(notes.breaches(), IsEmpty());
  notes.saw_held({3300, 3301}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, IsNotExcusedByTheRenewalOfAKilledClient) {
  notes.serving({0, 9000});
  Offer& renewal = notes.due_renewals({500, 501}, 1ms, 1s);
  renewal.completed = kNever;
  renewal.urgent_wait = Duration::max();
  notes.saw_held({2050, 2051}, 7);
  EXPECT_THAT(notes.breaches(), ElementsAre("late_expiry"));
}

TEST_F(Expiry, AWaiterThatGivesUpBehindADeadHolderCountsInTheLag) {
  notes.queued({100, 101}, 8);
  notes.released({5100, 5101}, 8);
  ASSERT_EQ(notes.check().expiries.size(), 1);
  EXPECT_EQ(notes.check().expiries[0].delay, 4100ms);
}

TEST_F(Expiry, ButNotBehindAHolderThatRenews) {
  notes.queued({100, 101}, 8);
  for (int ms = 500; ms < 6000; ms += 500) notes.renewed({ms, ms + 1}, 7);
  notes.released({5100, 5101}, 8);
  EXPECT_THAT(notes.check().expiries, IsEmpty());
}

}  // namespace
}  // namespace tidelock::bench
