// Two lost disks beside three unproven ones wait for `tidelock trust-disks` (D26).
#include "sim/trusting.h"

#include "sim/story.h"

namespace tidelock::sim {
namespace {

struct TrustDisks : testing::Test {
  // After a power cut, replicas 3 and 4 start on empty disks.
  void lose_two() {
    for (Server& sequencer : cluster.sequencers()) sequencer.crash();
    for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
    for (const int index : {3, 4}) cluster.replicas()[index].wipe();
    cluster.world().network.drop_stragglers();
    cluster.heal();
  }
  void order(const nopaxos::TrustedDisks& disks) {
    for (ReplicaHost& replica : cluster.replicas()) replica.trust_disks(disks);
  }
  bool resumes() {
    const nopaxos::View view = cluster.world().invariants.newest_view();
    cluster.run_for(2s);
    return cluster.world().invariants.newest_view() != view;
  }

  Cluster cluster;
};

TEST_F(TrustDisks, WithoutItTwoEmptyDisksDoNotMakeAnOldCopyCount) {
  ReplicaHost& copied = cluster.replicas()[2];
  for (const int index : {0, 1}) cluster.replicas()[index].crash();
  const ReplicaHost::DiskImage old_copy = copied.copy_disk();
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  copied.cut_power();
  const ReplicaHost::DiskImage latest = copied.copy_disk();
  copied.roll_back(old_copy);
  lose_two();
  ASSERT_FALSE(resumes());

  copied.cut_power();
  copied.roll_back(latest);
  copied.start();
  ASSERT_TRUE(trust_disks_if_needed(cluster));
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST_F(TrustDisks, DoesNotCoverAReplicaThatHasRestartedSince) {
  lose_two();
  const nopaxos::TrustedDisks disks = DiskSurvey(cluster).unproven;
  cluster.replicas()[2].crash();
  cluster.replicas()[2].start();
  order(disks);
  EXPECT_FALSE(resumes());
}

TEST_F(TrustDisks, DoesNotCoverAnotherCopyOfADisk) {
  lose_two();
  nopaxos::TrustedDisks disks = DiskSurvey(cluster).unproven;
  ++disks[2].generation.copy;
  order(disks);
  EXPECT_FALSE(resumes());
}

TEST_F(TrustDisks, ExpiresAfterTenSeconds) {
  lose_two();
  cluster.trap(touching(cluster.replicas()[4]));
  ASSERT_TRUE(trust_disks_if_needed(cluster));
  cluster.run_for(11s);
  cluster.heal();
  EXPECT_FALSE(resumes());
  ASSERT_TRUE(trust_disks_if_needed(cluster));
  EXPECT_TRUE(resumes());
}

TEST_F(TrustDisks, DoesNotStandInForASilentReplica) {
  lose_two();
  cluster.replicas()[4].pause();
  order(DiskSurvey(cluster).unproven);
  EXPECT_FALSE(resumes());
}

// A bare majority commits a lease. Then one of its disks is an old copy, and `lost` others are
// empty.
void lose_beside_an_old_copy(std::uint8_t replicas, int lost, bool copy_is_old) {
  Cluster cluster({.settings = {.group = {replicas}}});
  const int failures = replicas / 2;
  for (int index = 0; index < failures; ++index) cluster.replicas()[index].crash();
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("scanner"))->granted());
  ReplicaHost& copied = cluster.replicas()[failures];
  const ReplicaHost::DiskImage old_copy = copied.copy_disk();
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  if (copy_is_old) copied.roll_back(old_copy);
  for (int index = 1; index <= lost; ++index) cluster.replicas()[failures + index].wipe();
  cluster.world().network.drop_stragglers();
  const nopaxos::View view = cluster.world().invariants.newest_view();
  cluster.heal();
  cluster.run_for(2s);
  ASSERT_EQ(cluster.world().invariants.newest_view() == view, lost == failures);
  if (lost == failures && copy_is_old) return;
  trust_disks_if_needed(cluster);
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(TrustDisksInAnyGroup, IsNeededOnlyWhenLostDisksUseUpAllToleratedFailures) {
  for (const std::uint8_t replicas : {3, 5, 7}) {
    for (int lost = 0; lost <= replicas / 2; ++lost) {
      SCOPED_TRACE(testing::Message() << lost << " lost of " << int{replicas});
      for (const bool copy_is_old : {false, true})
        lose_beside_an_old_copy(replicas, lost, copy_is_old);
    }
  }
}

// Of three disks, one goes back to what `init` wrote, and another reboots. None is lost.
bool resumes_beside_a_disk_from_before_any_view() {
  Cluster cluster({.settings = {.group = {3}}});
  World at_first(cluster.world().plan);  // The same seed makes the same disk.
  const ReplicaHost::DiskImage from_init = ReplicaHost(at_first, 0).copy_disk();
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  for (const int index : {0, 2}) cluster.replicas()[index].cut_power();
  cluster.replicas()[0].roll_back(from_init);
  cluster.run_for(1s);  // So the old view is over, and brings no disk up to date.
  cluster.world().network.drop_stragglers();
  const nopaxos::View view = cluster.world().invariants.newest_view();
  cluster.heal();
  cluster.run_for(20s);
  const bool resumed = cluster.world().invariants.newest_view() != view;
  if (!resumed) {  // What the operator must do meanwhile.
    cluster.replicas()[0].cut_power();
    cluster.replicas()[0].wipe();
    cluster.heal();
    cluster.run_for(1s);
    EXPECT_TRUE(trust_disks_if_needed(cluster));
  }
  EXPECT_TRUE(still_held(cluster, ada));
  return resumed;
}

TEST(TrustDisksInAnyGroup, IsNotNeededForADiskThatHasBeenInNoView) {
  EXPECT_TRUE(resumes_beside_a_disk_from_before_any_view());
}

}  // namespace
}  // namespace tidelock::sim
