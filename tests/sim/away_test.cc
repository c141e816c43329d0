// Disks that run away from their homes. See journal/kubernetes.md.
#include "sim/accepted_loss.h"
#include "sim/story.h"
#include "sim/sweep.h"
#include "sim/trusting.h"

namespace tidelock::sim {
namespace {

void relocate(ReplicaHost& replica) {
  replica.change_address();
  replica.start();
}

class Away : public testing::TestWithParam<bool> {
 protected:
  static Plan plan() {
    Plan plan;
    plan.settings.trust_synced_disks = GetParam();
    return plan;
  }
  void expect_no_view() {
    const nopaxos::View view = cluster.world().invariants.newest_view();
    cluster.run_for(3s);
    EXPECT_EQ(cluster.world().invariants.newest_view(), view);
  }
  void expect_all_at_home() {
    cluster.settle();
    for (const ReplicaHost& replica : cluster.replicas()) EXPECT_FALSE(replica.status().away);
  }

  Cluster cluster{plan()};
  CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
};

INSTANTIATE_TEST_SUITE_P(TrustSyncedDisks, Away, testing::Bool());

TEST_P(Away, AServingMajorityAdmitsTwoAtATime) {
  for (const std::size_t first : {0, 2, 4}) {
    relocate(cluster.replicas()[first]);
    relocate(cluster.replicas()[(first + 1) % 5]);
    expect_all_at_home();
    EXPECT_TRUE(still_held(cluster, ada));
  }
}

TEST_P(Away, ACorruptOneIsAdmittedAsANewcomer) {
  ReplicaHost& replica = cluster.follower(0);
  replica.corrupt();
  relocate(replica);
  expect_all_at_home();
}

TEST_P(Away, AWholeSetFormsNoClusterUntilItMovesIn) {
  for (ReplicaHost& replica : cluster.replicas()) relocate(replica);
  for (ReplicaHost& replica : cluster.replicas()) replica.trust_disks(DiskSurvey(cluster).unproven);
  expect_no_view();
  LossAttempt(cluster, 1s).order_all();
  for (ReplicaHost& replica : cluster.replicas()) {
    EXPECT_EQ(replica.status().entering, nopaxos::Slot{});
    replica.crash();
    replica.start();
  }
  expect_no_view();

  for (ReplicaHost& replica : cluster.replicas()) replica.move_in();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST_P(Away, ALeaderWithoutAMajorityAdmitsNone) {
  const std::array moved{&cluster.follower(1), &cluster.follower(2), &cluster.follower(3)};
  for (ReplicaHost* replica : moved) relocate(*replica);
  expect_no_view();
  for (const ReplicaHost* replica : moved) EXPECT_TRUE(replica->status().away);
}

TEST(AwayDisk, NoCandidateGetsItsPromise) {
  Cluster cluster;
  ReplicaHost& moved = cluster.follower(0);
  const Trap& plain = cluster.trap(from(moved) && carrying<nopaxos::DoViewChange>());
  const Trap& with_evidence = cluster.trap(from(moved) && carrying<nopaxos::PromiseWithEvidence>());
  for (ReplicaHost& replica : cluster.replicas()) {
    if (&replica != &moved) replica.slow_disk(10ms);  // So that the election lasts.
  }
  relocate(moved);
  cluster.run_until("it is admitted", [&] { return !moved.status().away; });
  EXPECT_FALSE(plain.sprung() || with_evidence.sprung());
}

TEST_P(Away, AParkedDiskCountsOnlyOnceItHasMovedIn) {
  ReplicaHost& parked = cluster.follower(1);
  cluster.trap(touching(cluster.follower(2), cluster.follower(3)));
  cluster.run_for(1s);
  parked.stop_cleanly();
  cluster.run_until("it has stopped", [&] { return !parked.up(); });
  relocate(parked);
  ASSERT_TRUE(parked.status().evidence.parked());
  expect_no_view();
  parked.move_in();
  EXPECT_TRUE(still_held(cluster, ada));
}

// A copy beside its running original hears nobody, and must not be heard in its place.
TEST_P(Away, OneThatNobodyAddressesSendsNothing) {
  ReplicaHost& copy = cluster.follower(0);
  copy.change_address();
  cluster.trap(to(copy));
  cluster.run_for(1s);
  const Trap& sent = cluster.trap(from(copy));
  copy.start();
  cluster.run_for(3s);
  EXPECT_FALSE(sent.sprung());
}

TEST_P(Away, OneThatMissedAnAcceptedLossJoinsTheNewHistory) {
  ReplicaHost& late = cluster.follower(0);
  ReplicaHost& later = cluster.follower(1);
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  for (ReplicaHost& replica : cluster.replicas()) {
    if (&replica != &late && &replica != &later) replica.start();
  }
  Trap& elections = cluster.trap(carrying<nopaxos::Suspicion>());
  cluster.run_for(200ms);
  const LossAttempt attempt(cluster, leases::outlasting(1h));
  attempt.order_all();
  elections.lift();
  attempt.finish();
  relocate(late);
  relocate(later);
  cluster.eventually("both vote", [&] { return late.status().voting && later.status().voting; });
  EXPECT_EQ(late.status().hard_state.origin, attempt.origin());
}

TEST(Sweep, StormsThatMoveDisksKeepEveryPromise) {
#ifdef __SANITIZE_ADDRESS__
  constexpr std::uint64_t kStormsWithMoves = 2;
#else
  constexpr std::uint64_t kStormsWithMoves = 6;
#endif
  for (const std::string_view trial : {kMovesTrial, kResizingMovesTrial}) {
    const Sweep result = sweep(1, kStormsWithMoves, 1, 1, std::string(trial));
    for (const auto& [seed, violation] : result.violations) {
      ADD_FAILURE() << "tidelock-sim --trial '" << trial << "' --seed " << seed << "\n"
                    << violation;
    }
    EXPECT_GT(result.probes["change of address"], 0U);
  }
}

}  // namespace
}  // namespace tidelock::sim
