#include "admin/recovery/disk_rank.h"

#include <gtest/gtest.h>

#include "admin/recovery/backup.h"

namespace tidelock::server {
namespace {

using nopaxos::Extent;
using nopaxos::Slot;

constexpr nopaxos::Digest kBirth{7};
constexpr Slot kLoss{9000};

ReplicaReport log_up_to(std::uint64_t slot, std::uint64_t resumed = 5000,
                        nopaxos::Digest birth = kBirth) {
  return {.status = {.hard_state = {.last_normal = {{1}}, .sync_point = {slot}},
                     .session = {.opened_at = {1}, .resumed = {resumed}},
                     .birth = birth,
                     .end = {slot}}};
}

ReplicaReport first_snapshot(std::optional<Extent> made_from, Slot origin = kLoss) {
  const nopaxos::Prefix prefix = nopaxos::first_prefix(origin, {origin.value}, made_from);
  return {.status = {.hard_state = {.sync_point = origin, .origin = origin},
                     .session = prefix.session,
                     .birth = prefix.birth,
                     .end = origin},
          .made_from = nopaxos::made_from(prefix)};
}

// The better of two disks, and whether it is known to have all that the other has.
std::pair<int, bool> choice(const ReplicaReport& zero, const ReplicaReport& one) {
  const ClusterStatus status{.replicas = {zero, one, ReplicaReport{}}};
  const std::uint8_t best = choose_donor(status);
  EXPECT_TRUE(supersedes(status, best, 2));
  return {best, supersedes(status, best, 1 - best)};
}

TEST(DiskRank, AFirstSnapshotCountsAsTheLogThatItWasMadeFrom) {
  const ReplicaReport first = first_snapshot(Extent{kBirth, {60}});
  EXPECT_EQ(choice(log_up_to(59), first), std::pair(1, true));
  EXPECT_EQ(choice(log_up_to(60), first), std::pair(1, true));
  EXPECT_EQ(choice(log_up_to(61), first), std::pair(0, true));
  EXPECT_EQ(choice(first_snapshot(Extent{kBirth, {59}}, {9900}), first), std::pair(1, true));
}

TEST(DiskRank, AHistoryThatHasServedSinceComesFirst) {
  const ReplicaReport first = first_snapshot(Extent{kBirth, {60}});
  EXPECT_EQ(choice(log_up_to(70, 9500), first), std::pair(0, true));
  EXPECT_EQ(choice(log_up_to(50, 9500), first), std::pair(0, false));  // It was an old copy.

  ReplicaReport failed_view = log_up_to(50, 9500);
  failed_view.status.end = failed_view.status.session.opened_at = {61};
  EXPECT_EQ(choice(failed_view, first), std::pair(1, true));
}

TEST(DiskRank, AHistoryThatHasHadAViewSupersedesTheOneBeforeIt) {
  ReplicaReport later = first_snapshot(Extent{kBirth, {60}});
  later.status.hard_state.last_normal = {{kLoss.value}};
  EXPECT_EQ(choice(log_up_to(70), later), std::pair(1, true));
  EXPECT_EQ(choice(log_up_to(70, 9500), later), std::pair(0, false));
}

TEST(DiskRank, NoDiskSupersedesOneOfAnotherSet) {
  EXPECT_EQ(choice(log_up_to(70), log_up_to(5, 6000, {8})), std::pair(1, false));
  EXPECT_EQ(choice(log_up_to(70), first_snapshot(Extent{{8}, {5}})), std::pair(0, false));
}

TEST(DiskRank, AFirstSnapshotOfRelease05IsKnownToSupersedeNoLog) {
  const ReplicaReport first = first_snapshot(std::nullopt);
  EXPECT_EQ(choice(log_up_to(50), first), std::pair(1, false));
  EXPECT_EQ(choice(log_up_to(50, 9500), first), std::pair(0, true));
  EXPECT_EQ(choice(first_snapshot(std::nullopt, {9900}), first), std::pair(0, false));
}

}  // namespace
}  // namespace tidelock::server
