#include <gtest/gtest.h>

#include "nopaxos/views/trust_count.h"
#include "protocol/client_messages.h"

namespace tidelock::nopaxos {
namespace {

constexpr Group kFive{5};
constexpr View kCandidatesView{{3}, 1, {77}};
constexpr Mark kMark{{10}, {0xabc}};

Certificate voted_by(std::initializer_list<ReplicaIndex> voters) {
  Certificate certificate{kCandidatesView, Slot{9}, {}};
  for (const ReplicaIndex voter : voters)
    certificate.votes.push_back({voter, kCandidatesView, kMark});
  return certificate;
}

TEST(Certificate, NeedsTheLeaderAndAMajority) {
  EXPECT_TRUE(voted_by({1, 0, 4}).proves_committed(kFive));
  EXPECT_FALSE(voted_by({}).proves_committed(kFive));
  EXPECT_FALSE(voted_by({1, 0}).proves_committed(kFive));
  EXPECT_FALSE(voted_by({0, 2, 3, 4}).proves_committed(kFive));
  EXPECT_FALSE(voted_by({1, 0, 0}).proves_committed(kFive));
  EXPECT_FALSE(voted_by({1, 0, 5}).proves_committed(kFive));
}

TEST(Certificate, NeedsVotesThatMatchAndCoverTheSlot) {
  Certificate other_digest = voted_by({1, 0, 4});
  other_digest.votes[2].mark.digest = {0xdef};
  EXPECT_FALSE(other_digest.proves_committed(kFive));

  Certificate other_view = voted_by({1, 0, 4});
  other_view.votes[2].view.incarnation = {78};
  EXPECT_FALSE(other_view.proves_committed(kFive));

  Certificate too_early = voted_by({1, 0, 4});
  too_early.slot = kMark.slot.next();
  EXPECT_FALSE(too_early.proves_committed(kFive));
}

bool is_quorum(int verified, int unproven, int lost, int trusted = 0) {
  TrustCount tally;
  while (verified-- > 0) tally.add(Trust::kVerified);
  while (unproven-- > 0) tally.add(Trust::kUnproven);
  while (trusted-- > 0) tally.add(Trust::kUnproven, /*trusted=*/true);
  while (lost-- > 0) tally.add(Trust::kLost);
  return tally.is_quorum(kFive);
}

TEST(TrustCount, AnyVerifiedMajorityMayStartAView) {
  EXPECT_TRUE(is_quorum(3, 0, 0));
  EXPECT_FALSE(is_quorum(2, 2, 0));
  EXPECT_FALSE(is_quorum(2, 0, 3));
}

TEST(TrustCount, AFormerHolderCountsAsAbsentAndAFreshDiskAsLost) {
  const auto completes_four_unproven = [](Trust own, View last_normal) {
    TrustCount tally;
    for (int i = 0; i < 4; ++i) tally.add(Trust::kUnproven);
    tally.add_replaced(own, last_normal);
    return tally.is_quorum(kFive);
  };
  EXPECT_FALSE(completes_four_unproven(Trust::kVerified, kCandidatesView));
  EXPECT_FALSE(completes_four_unproven(Trust::kUnproven, kCandidatesView));
  EXPECT_TRUE(completes_four_unproven(Trust::kLost, kCandidatesView));
  EXPECT_TRUE(completes_four_unproven(Trust::kUnproven, View{}));
}

TEST(TrustCount, AParkedDiskWithoutItsMarkerNeedsEveryVoucherVerified) {
  const auto is_quorum_beside = [](Trust voucher, const DiskEvidence& its_evidence = {}) {
    TrustCount tally;
    tally.add({.place = 0, .trust = voucher, .evidence = its_evidence}, {});
    tally.add({.place = 1, .trust = Trust::kVerified}, {});
    tally.add({.place = 2, .trust = Trust::kUnproven, .evidence = {{true, true}}}, {});
    tally.add({.place = 3, .trust = Trust::kVerified}, {});
    return tally.is_quorum(kFive);
  };
  EXPECT_TRUE(is_quorum_beside(Trust::kVerified));
  EXPECT_FALSE(is_quorum_beside(Trust::kUnproven));
  EXPECT_FALSE(is_quorum_beside(Trust::kUnproven, {{false, true, true}}));
  EXPECT_FALSE(is_quorum_beside(Trust::kLost));
}

TEST(TrustCount, SyncedDisksAreTrustedOnlyByAWholeMajority) {
  TrustCount tally;
  for (ReplicaIndex place = 0; place < 4; ++place) {
    EXPECT_FALSE(tally.is_quorum(kFive));
    tally.add({.place = place, .trust = Trust::kUnproven, .evidence = {.trusts_synced = place > 0}},
              {});
  }
  EXPECT_TRUE(tally.is_quorum(kFive));
}

TEST(TrustCount, AfterAPowerCutAllFiveAreNeededAndOneMayBeEmpty) {
  EXPECT_TRUE(is_quorum(0, 5, 0));
  EXPECT_FALSE(is_quorum(0, 4, 0));
  EXPECT_TRUE(is_quorum(0, 4, 1));
  EXPECT_FALSE(is_quorum(0, 3, 2));
  EXPECT_FALSE(is_quorum(0, 2, 3));
}

TEST(TrustCount, BesideTwoLostDisksEveryUnprovenOneMustBeTrusted) {
  EXPECT_TRUE(is_quorum(3, 0, 2));
  EXPECT_FALSE(is_quorum(2, 1, 2));
  EXPECT_TRUE(is_quorum(2, 0, 2, /*trusted=*/1));
  EXPECT_FALSE(is_quorum(0, 1, 2, /*trusted=*/2));
  EXPECT_TRUE(is_quorum(0, 0, 2, /*trusted=*/3));
  EXPECT_FALSE(is_quorum(0, 0, 3, /*trusted=*/2));
  EXPECT_FALSE(is_quorum(0, 0, 0, /*trusted=*/4));
}

}  // namespace
}  // namespace tidelock::nopaxos
