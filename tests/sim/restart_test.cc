// Replicas that come back with less than they had. The numbers are those of
// journal/counterexamples.md.
#include <gmock/gmock.h>

#include "sim/story.h"
#include "sim/trusting.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

void run_until_voting(Cluster& cluster, const ReplicaHost& replica) {
  cluster.run_until("it votes again", [&] { return replica.status().voting; });
}

void view_does_not_start_from_a_forgotten_promise(bool by_old_copy) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& candidate = cluster.follower(0);
  ReplicaHost& amnesiac = cluster.follower(1);
  ReplicaHost& waverer = cluster.follower(2);
  const ReplicaHost::DiskImage backup = amnesiac.copy_disk();

  // Three suspect the leader. The amnesiac promises, and the candidate is paused with that promise.
  cluster.trap(carrying<Suspicion>() && !to(candidate));
  Trap& silence = cluster.trap(from(leader) && to(candidate, amnesiac, waverer));
  Trap& question = cluster.trap(carrying<StartViewChange>() && from(candidate) && !to(amnesiac));
  Trap& promise = cluster.trap(carrying<DoViewChange>() && to(candidate));
  run_until_sprung(cluster, promise);
  promise.release();
  cluster.run_for(1ms);
  candidate.pause();
  cluster.trap(touching(candidate) && !touching(waverer));

  // The amnesiac is verified in a view below the one that it promised, and helps to commit a write.
  amnesiac.cut_power();
  by_old_copy ? amnesiac.roll_back(backup) : amnesiac.wipe();
  amnesiac.start();
  silence.lift();
  run_until_voting(cluster, amnesiac);
  cluster.run_for(20ms);
  ASSERT_LT(amnesiac.status().hard_state.promised, candidate.status().hard_state.promised);
  cluster.trap(touching(waverer) && !touching(candidate));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  cluster.run_for(300ms);

  // The waverer's promise would be the third, and none of the three knows of Ada.
  question.lift();
  candidate.resume();
  cluster.run_for(100ms);
  EXPECT_EQ(waverer.status().hard_state.promised, candidate.status().hard_state.promised);
  EXPECT_NE(candidate.status().phase, Phase::kLeading);

  cluster.heal();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, ada));
}

// Counterexample 3.
TEST(Restart, AViewDoesNotStartFromAPromiseThatWasWiped) {
  view_does_not_start_from_a_forgotten_promise(/*by_old_copy=*/false);
}

// An old copy keeps its generation, though it is verified under a new name.
TEST(Restart, AViewDoesNotStartFromAPromiseThatWasRolledBack) {
  view_does_not_start_from_a_forgotten_promise(/*by_old_copy=*/true);
}

// Counterexample 4.
TEST(Restart, AWipedVoterDoesNotRecoverFromPeersWhoMissedItsVote) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(0);
  ReplicaHost& amnesiac = cluster.follower(1);
  cluster.trap(stamp_of("Ada") && !to(leader, witness, amnesiac));
  Trap& its_vote = cluster.trap(from(amnesiac) && carrying<Votes>());
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  cluster.run_for(20ms);
  ASSERT_FALSE(ada.call->ended());

  leader.pause();
  witness.pause();
  amnesiac.wipe();
  amnesiac.start();
  cluster.run_for(1s);
  EXPECT_EQ(&cluster.leader(), &leader);  // The other two and the amnesiac are no quorum.
  EXPECT_EQ(amnesiac.status().hard_state.trust, Trust::kLost);

  its_vote.release();
  ASSERT_TRUE(cluster.await(ada.call)->granted());  // The old vote completes her quorum.
  cluster.heal();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, ada.call));
}

// Counterexample 5, continued.
TEST(Restart, MessagesForAFormerIncarnationNeitherVerifyNorDisplaceTheNext) {
  Cluster cluster;
  ReplicaHost& replica = cluster.follower(1);
  Trap& promises = cluster.trap(from(replica) && carrying<DoViewChange>());
  Trap& start_view = cluster.trap(to(replica) && carrying<StartView>());
  cluster.leader().crash();
  run_until_sprung(cluster, start_view);
  ASSERT_TRUE(promises.sprung());
  cluster.heal();
  cluster.settle();

  replica.wipe();
  replica.start();
  Trap& renewal = cluster.trap(from(replica) && carrying<SyncReply>());
  start_view.replay();
  cluster.run_for(50ms);
  EXPECT_EQ(replica.status().hard_state.trust, Trust::kLost);

  renewal.lift();
  run_until_counted(cluster, Event::kViewRenewed);
  promises.replay();
  run_until_voting(cluster, replica);
}

// Counterexample 9.
TEST(Restart, AnOldDirectoryIsNotTrustedThoughTheMachineNeverRebooted) {
  Cluster cluster({.settings = {.group = {3}}});
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& restored = cluster.follower(0);
  const ReplicaHost::DiskImage backup = restored.copy_disk();
  cluster.trap(to(cluster.follower(1)));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));

  leader.crash();
  restored.roll_back(backup);
  restored.start();
  cluster.calm();
  cluster.trap(stamp_of("printer"));
  cluster.run_for(1s);
  EXPECT_EQ(restored.status().hard_state.trust, Trust::kLost);
  EXPECT_EQ(restored.status().phase, Phase::kLeaderless);

  cluster.heal();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Restart, AnyMajorityResumesByItselfAfterAllFiveProcessesCrash) {
  Cluster cluster;
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  for (const int index : {0, 2, 4}) cluster.replicas()[index].start();

  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Restart, AfterAPowerCutFourWaitForTheFifthAndThenNothingIsLost) {
  Cluster cluster;
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  for (const int index : {0, 1, 2, 3}) cluster.replicas()[index].start();
  cluster.run_for(1s);
  EXPECT_THAT(cluster.replicas()[0].status().waiting_for, testing::ElementsAre(4));

  cluster.replicas()[4].start();
  EXPECT_TRUE(still_held(cluster, ada));
}

// The volumes are mounted late: every replica first runs for a while on an empty directory.
TEST(Restart, AStartOnEmptyDirectoriesLosesNothing) {
  Cluster cluster;
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  std::vector<ReplicaHost::DiskImage> volumes;
  for (ReplicaHost& replica : cluster.replicas()) {
    replica.cut_power();
    volumes.push_back(replica.copy_disk());
    replica.wipe();
    replica.start();
  }
  cluster.run_for(1s);

  for (ReplicaHost& replica : cluster.replicas()) replica.roll_back(volumes[replica.index()]);
  cluster.heal();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Restart, AfterAPowerCutEmptyDisksCanStandInForTwoThatWillNeverReturn) {
  Cluster cluster;
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  for (const int index : {0, 1, 2}) cluster.replicas()[index].start();
  const CallPtr bob = cluster.add_client().acquire("printer");
  for (const int index : {3, 4}) {
    cluster.run_for(500ms);
    EXPECT_FALSE(bob->ended());
    cluster.replicas()[index].wipe();
    cluster.replicas()[index].start();
  }
  cluster.run_for(2s);
  EXPECT_FALSE(bob->ended());

  ASSERT_TRUE(trust_disks_if_needed(cluster));
  EXPECT_TRUE(cluster.await(bob)->as<leases::Busy>());
}

TEST(CatchUp, ALaggardFinishesThoughItsDonorDiesAndTheLeaderChanges) {
  Cluster cluster({.settings = {.repair_window_slots = 8,
                                .fetch_window = 2,
                                .snapshot_after_bytes = 4096,
                                .log_tail_bytes = 0}});
  ReplicaHost& laggard = cluster.follower(3);
  ReplicaHost& donor = cluster.follower(0);
  laggard.crash();
  ClientHost& ada = cluster.add_client();
  for (int i = 0; i < 100; ++i) {
    cluster.await(ada.acquire(fmt::format("job/{}", i), {.value = Bytes(200, 'v')}));
  }

  Trap& later_chunks =
      cluster.trap(from(donor) && carrying<Chunk>([](const Chunk& it) { return it.index > 3; }));
  laggard.start();
  run_until_sprung(cluster, later_chunks);
  donor.crash();
  cluster.leader().crash();
  run_until_voting(cluster, laggard);

  EXPECT_GE(laggard.status().events[Event::kDonorChanged], 1);
  EXPECT_EQ(laggard.status().events[Event::kSnapshotFetched], 1);
  EXPECT_TRUE(cluster.await(ada.acquire("job/0"))->as<leases::Busy>());  // It needs all three.
}

}  // namespace
}  // namespace tidelock::sim
