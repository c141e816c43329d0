#include <gmock/gmock.h>

#include "unit/bench/notebook.h"

namespace tidelock::bench {
namespace {

using leases::kShared;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

struct Checker : testing::Test, Notebook {};

TEST_F(Checker, AcceptsAnHonestHistory) {
  granted({0, 1}, 1);
  busy({2, 3}, 1);
  queued({4, 5}, 2);
  renewed({500, 501}, 1);
  saw_held({1200, 1201}, 1).seen.waiters = 1;
  released({1300, 1301}, 1);
  confirmed({1302, 1303}, 2, 3);
  saw_held({2400, 2401}, 3);  // Past its TTL, but lease time may have paused.
  found_gone({2500, 2501}, 3);
  saw_free({2600, 2601});
  EXPECT_THAT(breaches(), IsEmpty());
  EXPECT_EQ(check().live_leases_lost, 0);
}

TEST_F(Checker, AcceptsEitherOrderOfOperationsThatOverlap) {
  granted({0, 50}, 1);
  saw_free({10, 20});
  saw_held({30, 40}, 1);
  released({100, 200}, 1);
  granted({90, 110}, 2);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Checker, ComparesTokensHoweverFarApartTheyAreShelved) {
  granted({0, 1}, 1'000'000'000);
  granted({2, 3}, 5).name = 1;
  EXPECT_THAT(breaches(), ElementsAre("token_out_of_order"));
}

TEST_F(Checker, RejectsAClientThatBelievesAfterItsRelease) {
  Operation& ada = granted({0, 1}, 1);
  released({10, 11}, 1);
  granted({12, 13}, 2);
  ada.valid_until = at(14);
  EXPECT_THAT(breaches(), ElementsAre("overlapping_beliefs"));
}

TEST_F(Checker, RejectsAClientThatCountsItsTtlFromTheAnswer) {
  granted({0, 300}, 1).valid_until = at(1300);
  granted({1100, 1101}, 2);
  EXPECT_THAT(breaches(), ElementsAre("overlapping_beliefs"));
}

TEST_F(Checker, RejectsASecondGrantWithinTheTtl) {
  granted({0, 1}, 1);
  granted({900, 901}, 2);
  EXPECT_THAT(breaches(), ElementsAre("overlapping_beliefs", "double_grant"));
}

TEST_F(Checker, LetsSharedLeasesOverlapOnlyEachOther) {
  granted({0, 1}, 1, kShared);
  granted({2, 3}, 2, kShared);
  EXPECT_THAT(breaches(), IsEmpty());
  granted({4, 5}, 3);
  EXPECT_THAT(breaches(), Contains("overlapping_beliefs"));
}

TEST_F(Checker, RejectsOneHolderMoreThanAnyHoldersLimit) {
  granted({0, 1}, 1, 2);
  granted({2, 3}, 2, kShared);
  EXPECT_THAT(breaches(), IsEmpty());
  granted({4, 5}, 3, kShared);
  EXPECT_THAT(breaches(), ElementsAre("overlapping_beliefs", "double_grant"));
}

TEST_F(Checker, RejectsATokenUsedTwiceEvenForAnotherName) {
  granted({0, 1}, 7);
  granted({0, 1}, 7).name = 1;
  EXPECT_THAT(breaches(), ElementsAre("token_reused"));
}

TEST_F(Checker, RejectsATokenBelowOneThatWasAlreadyKnown) {
  granted({0, 1}, 7);
  granted({2, 3}, 6).name = 1;
  EXPECT_THAT(breaches(), ElementsAre("token_out_of_order"));
}

TEST_F(Checker, RejectsALeaseThatExpiresBeforeItsRenewedDeadline) {
  granted({0, 1}, 1);
  renewed({800, 801}, 1);
  found_gone({1700, 1701}, 1);
  EXPECT_THAT(breaches(), ElementsAre("early_expiry"));
}

TEST_F(Checker, RejectsARenewalThatRevivesALease) {
  granted({0, 1}, 1);
  saw_free({1100, 1101});
  renewed({1200, 1201}, 1);
  EXPECT_THAT(breaches(), ElementsAre("revival"));
}

TEST_F(Checker, RejectsARenewalAfterTheNameHasPassedOn) {
  granted({0, 1}, 1);
  granted({1100, 1101}, 2);
  renewed({1200, 1201}, 1);
  EXPECT_THAT(breaches(), Contains("double_grant"));
}

TEST_F(Checker, RejectsAGetThatMissesALease) {
  granted({0, 1}, 1);
  saw_free({2, 3});
  EXPECT_THAT(breaches(), ElementsAre("missed_lease"));
}

TEST_F(Checker, RejectsAGetThatCountsTooFewOrTooManyHolders) {
  granted({0, 1}, 1, kShared);
  granted({2, 3}, 2, kShared);
  Sighting& seen = saw_held({4, 5}, 1, kShared).seen;
  EXPECT_THAT(breaches(), ElementsAre("missed_lease"));
  seen.holders = 2;
  EXPECT_THAT(breaches(), IsEmpty());
  seen.holders = 3;
  EXPECT_THAT(breaches(), ElementsAre("phantom_lease"));
}

TEST_F(Checker, RejectsAStaleGet) {
  granted({0, 1}, 1);
  released({10, 11}, 1);
  saw_held({12, 13}, 1);
  EXPECT_THAT(breaches(), ElementsAre("phantom_lease"));
}

TEST_F(Checker, RejectsAWrongValueOrAWaiterFromNowhere) {
  granted({0, 1}, 1).value = 42;
  Sighting& seen = saw_held({2, 3}, 1).seen;
  EXPECT_THAT(breaches(), ElementsAre("phantom_lease"));
  seen.value = 42;
  EXPECT_THAT(breaches(), IsEmpty());
  seen.waiters = 1;
  EXPECT_THAT(breaches(), ElementsAre("phantom_lease"));
}

TEST_F(Checker, AcceptsAnUnknownHolderOnlyIfSomeAcquireWentUnanswered) {
  busy({10, 11}, 5);
  EXPECT_THAT(breaches(), ElementsAre("phantom_lease"));
  unanswered(0, Kind::kAcquire);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Checker, RejectsARefusalToShareWithASharedLease) {
  granted({0, 1}, 1, kShared);
  busy({2, 3}, 1, kShared).limit = kShared;
  EXPECT_THAT(breaches(), ElementsAre("groundless_refusal"));
}

TEST_F(Checker, RejectsARefusalThatNamesNobody) {
  busy({2, 3}, 0).seen = {};
  EXPECT_THAT(breaches(), ElementsAre("groundless_refusal"));
}

TEST_F(Checker, RejectsAQueueServedOutOfOrder) {
  granted({0, 1}, 1);
  queued({2, 3}, 2);
  queued({4, 5}, 3);
  released({700, 701}, 1);
  confirmed({702, 703}, 3, 4);
  released({710, 711}, 4);
  confirmed({712, 713}, 2, 5);
  EXPECT_THAT(breaches(), ElementsAre("queue_jumped"));
}

TEST_F(Checker, LetsASilentWaiterBePassedOnlyOnceItsOfferCanHaveEnded) {
  granted({0, 1}, 1);
  queued({2, 3}, 2);
  released({10, 11}, 1);
  Operation& newcomer = granted({20, 21}, 3);
  EXPECT_THAT(breaches(), ElementsAre("queue_jumped"));
  newcomer.answered = at(600);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Checker, LetsAWaiterBeServedAfterANewcomerOnlyIfItCanHaveMissedItsOffer) {
  granted({0, 1}, 1);
  queued({2, 3}, 2);
  released({10, 11}, 1);
  Operation& newcomer = granted({20, 21}, 3);
  released({700, 701}, 3);
  confirmed({900, 901}, 2, 4);
  EXPECT_THAT(breaches(), ElementsAre("queue_jumped"));
  newcomer.answered = at(600);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(Checker, ExcusesOnlyWhatTheClocksCanExplain) {
  granted({0, 1}, 1);
  released({10, 11}, 1);
  granted({5, 7}, 2);  // From a machine whose clock is behind.
  EXPECT_THAT(breaches(3ms), IsEmpty());
  EXPECT_THAT(breaches(2ms), Contains("overlapping_beliefs"));
}

TEST_F(Checker, CountsALeaseAsLostIfItsRenewalBeganHalfASecondAhead) {
  granted({0, 1}, 1);
  Operation& renewal = found_gone({500, 1500}, 1);
  EXPECT_EQ(check().live_leases_lost, 1);
  EXPECT_THAT(check().losses, testing::ElementsAre(testing::SizeIs(2)));
  EXPECT_THAT(breaches(), IsEmpty());
  renewal.began = at(501);
  EXPECT_EQ(check().live_leases_lost, 0);
}

TEST_F(Checker, CountsAnUnansweredRenewalAsALossOnlyIfTheHolderRanAndTheLeaseEnded) {
  granted({0, 1}, 1);
  Operation& renewal = unanswered(100, Kind::kRenew, 1);
  EXPECT_EQ(check().live_leases_lost, 0);
  granted({1050, 1051}, 2);
  EXPECT_EQ(check().live_leases_lost, 1);
  renewal.interrupted = true;
  EXPECT_EQ(check().live_leases_lost, 0);
}

TEST_F(Checker, TimesAHandoverFromTheReleaseAndAnExpiryFromTheDeadline) {
  granted({0, 1}, 1);
  queued({2, 3}, 2);
  queued({4, 5}, 3);
  released({100, 101}, 1);
  confirmed({102, 107}, 2, 4);
  confirmed({1130, 1132}, 3, 5);
  const Findings findings = check();
  EXPECT_THAT(findings.handovers, ElementsAre(testing::Field(&Succession::delay, 7ms)));
  EXPECT_THAT(findings.expiries, ElementsAre(testing::Field(&Succession::delay, 30ms)));
}

TEST_F(Checker, FindsAClientThatWasLetInTwice) {
  const Operation& first = granted({0, 1}, 1, leases::kShared);
  granted({2, 3}, 2, leases::kShared).client = first.client;
  const Operation& waiter = queued({4, 5}, 3);
  queued({6, 7}, 4).client = waiter.client;
  EXPECT_EQ(breaches(), std::vector<std::string_view>(2, "reentered"));
}

TEST_F(Checker, DoesNotTakeAWitnessWhoseClockIsAheadForProofOfAReentry) {
  const Operation& first = granted({0, 1}, 1);
  released({10, 11}, 1);
  granted({12, 13}, 2).client = first.client;
  busy({18, 19}, 1);
  EXPECT_THAT(breaches(10ms), IsEmpty());
  EXPECT_THAT(breaches(), Contains("reentered"));
}

}  // namespace
}  // namespace tidelock::bench
