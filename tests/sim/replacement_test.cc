// Two disks for one place in the group. See journal/generations.md.
#include "sim/story.h"
#include "sim/trusting.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

void move_to_other_machine(ReplicaHost& replica) {
  replica.change_machine();
  replica.start();
}

void wipe_and_start(ReplicaHost& one, ReplicaHost& other) {
  for (ReplicaHost* replica : {&one, &other}) {
    replica->wipe();
    replica->start();
  }
}

bool starts_a_view(Cluster& cluster) {
  const View view = cluster.world().invariants.newest_view();
  cluster.run_for(2s);
  return cluster.world().invariants.newest_view() != view;
}

TEST(Replacement, AViewWaitsAMomentForTheNewcomerThatItIsFor) {
  Cluster cluster;
  const NoFailover no_failover(cluster, {Reason::kReplicaRejoined});
  ReplicaHost& newcomer = cluster.follower(0);
  move_to_other_machine(newcomer);
  run_until_counted(cluster, Event::kViewRenewed);
  const ViewNumber renewed = cluster.leader().status().hard_state.promised.number;
  Trap& distance = cluster.trap(from(newcomer));
  cluster.run_for(5ms);
  distance.release();

  cluster.settle();
  EXPECT_EQ(newcomer.status().hard_state.last_normal.number, renewed);
}

// The leader, and then the returned old machine, install a view that admits the new one. Nobody
// else hears of that view.
void return_just_too_late(Cluster& cluster, ReplicaHost& moved) {
  const View view = cluster.world().invariants.newest_view();
  Trap& deafness =
      cluster.trap(carrying<StartView>([=](const StartView& it) { return it.view > view; }));
  cluster.trap(from(moved) && carrying<SyncReply>([=](const SyncReply& it) {
                 return it.promised > view && it.normal;
               }));
  move_to_other_machine(moved);
  run_until_sprung(cluster, deafness);
  move_to_other_machine(moved);
  deafness.lift();
  cluster.trap(from(cluster.leader()) && !to(moved));
  cluster.run_until("it learns of its successor",
                    [&] { return moved.status().hard_state.replaced; });
  cluster.run_for(10ms);
}

void old_machine_does_not_outvote_the_new(bool made_by_init) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(0);
  ReplicaHost& moved = cluster.follower(1);
  moved.change_machine();
  if (made_by_init) moved.init_again();
  moved.start();
  cluster.settle();

  // Only the leader, the witness and the new machine know of Ada. Then the first two fall silent.
  Trap& ignorance = cluster.trap(touching(cluster.follower(2), cluster.follower(3)));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  leader.pause();
  witness.pause();
  cluster.trap(stamp_of("printer"));
  ignorance.lift();

  // The old machine's marker says that it has forgotten nothing, and with it they would be three.
  move_to_other_machine(moved);
  ASSERT_EQ(moved.status().hard_state.trust, Trust::kVerified);
  EXPECT_FALSE(starts_a_view(cluster));

  cluster.heal();
  cluster.settle();
  EXPECT_GT(cluster.count(Event::kFoundReplaced), 0U);
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Replacement, TheOldMachineDoesNotOutvoteWhatTheNewOneHelpedToCommit) {
  old_machine_does_not_outvote_the_new(/*made_by_init=*/false);
}

TEST(Replacement, NorDoesItIfTheNewOnesDiskWasMadeByInit) {
  old_machine_does_not_outvote_the_new(/*made_by_init=*/true);
}

TEST(Replacement, TheNewMachineWaitsUntilAMajorityKnowsThatTheOldOneIsOut) {
  Cluster cluster;
  ReplicaHost& moved = cluster.follower(0);
  Trap& news = cluster.trap(carrying<StartView>() && !to(moved));
  const View before = moved.status().hard_state.last_normal;
  move_to_other_machine(moved);
  cluster.run_until("it has the view that admits it",
                    [&] { return moved.status().hard_state.last_normal > before; });
  cluster.run_for(50ms);
  EXPECT_EQ(moved.status().hard_state.trust, Trust::kLost);

  news.lift();
  cluster.settle();
}

TEST(Replacement, AMachineThatWasNeverSucceededKeepsItsVote) {
  Cluster cluster;
  ReplicaHost& moved = cluster.follower(0);
  Trap& deafness = cluster.trap(to(moved));
  move_to_other_machine(moved);
  cluster.run_for(1s);
  move_to_other_machine(moved);
  deafness.release();

  cluster.settle();
  EXPECT_EQ(cluster.count(Event::kFoundReplaced), 0U);
}

TEST(Replacement, ANewcomerThatLeavesBeforeItIsAdmittedCostsTheOldMachineNothing) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& moved = cluster.follower(0);
  const View view = leader.status().hard_state.promised;
  Trap& promises = cluster.trap(carrying<DoViewChange>());
  move_to_other_machine(moved);
  cluster.run_until("the leader renews its view to admit it",
                    [&] { return leader.status().hard_state.promised > view; });
  move_to_other_machine(moved);
  promises.lift();

  cluster.settle();
  EXPECT_EQ(cluster.count(Event::kFoundReplaced), 0U);
}

TEST(Replacement, ANewcomerThatHasGoneIsNotAdmittedThoughTheOldMachineIsNotHeardInTime) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& moved = cluster.follower(0);
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));
  move_to_other_machine(moved);
  run_until_counted(cluster, Event::kViewRenewed);
  move_to_other_machine(moved);
  Trap& muteness = cluster.trap(from(moved));
  run_until_counted(cluster, Event::kViewStarted);
  cluster.run_for(20ms);

  // Had the old machine lost its vote, the group would now stop for good.
  ASSERT_EQ(&cluster.leader(), &leader);
  wipe_and_start(cluster.follower(1), cluster.follower(2));
  muteness.lift();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, ada));
}

// A far newcomer shows up for a view before that begins, so the old machine may serve in between.
TEST(Replacement, AFarNewcomerThatHasGoneIsNotAdmittedOnAnOldAnswer) {
  for (const bool old_machine_is_heard : {false, true}) {
    Cluster cluster;
    ReplicaHost& moved = cluster.follower(0);
    const View view = cluster.leader().status().hard_state.promised;
    Trap& answers = cluster.trap(from(moved) && carrying<SyncReply>([=](const SyncReply& it) {
                                   return it.promised > view;
                                 }));
    Trap& distance = cluster.world().network.delay(touching(moved), 250ms);
    move_to_other_machine(moved);
    run_until_sprung(cluster, answers);
    cluster.run_for(100ms);
    moved.crash();
    distance.lift();
    Trap& silence = cluster.trap(touching(moved) && !carrying<SyncReply>());
    cluster.run_for(260ms);  // So that the old machine gets no question.
    move_to_other_machine(moved);
    if (old_machine_is_heard) {
      cluster.run_for(100ms);
    } else {
      moved.pause();
      cluster.run_for(2s);
    }
    answers.release();
    cluster.run_for(1ms);
    answers.replay();
    cluster.run_for(100ms);

    silence.lift();
    cluster.heal();
    cluster.settle();
    EXPECT_EQ(cluster.count(Event::kFoundReplaced), 0U) << old_machine_is_heard;
  }
}

TEST(Replacement, TheServiceDoesNotWaitForANewcomersDisk) {
  Cluster cluster;
  const NoFailover no_failover(cluster, {Reason::kReplicaRejoined});
  ReplicaHost& moved = cluster.follower(0);
  move_to_other_machine(moved);
  run_until_counted(cluster, Event::kViewRenewed);
  moved.slow_disk(1s);
  const TrueTime began = cluster.world().now();
  run_until_counted(cluster, Event::kViewStarted);
  EXPECT_LT(cluster.world().now() - began, Settings().heartbeat_interval);

  cluster.settle();
  EXPECT_EQ(cluster.count(Event::kViewRenewed), 1U);
}

TEST(Replacement, AnAdmissionThatNoMajorityLearnedOfCostsTheOldMachineNothing) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& moved = cluster.follower(0);
  const Generation generation = moved.status().hard_state.generation;
  return_just_too_late(cluster, moved);
  cluster.trap(touching(leader, moved));
  run_until_deposed(cluster, leader);

  cluster.heal();
  cluster.settle();
  EXPECT_EQ(moved.status().hard_state.generation, generation);
}

// The group cannot know that the successor never voted, so only an accepted loss ends this wait.
TEST(Replacement, AReplacedDiskKeepsItsLogButMakesNoQuorum) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& moved = cluster.follower(0);
  ReplicaHost& witness = cluster.follower(1);
  cluster.trap(stamp_of("printer") && !to(leader, moved, witness));
  cluster.await(cluster.add_client().acquire("printer"));
  const Slot granted = cluster.committed().end();
  return_just_too_late(cluster, moved);

  // The replaced disk is now the only one that knows of Ada, and must keep her through a reboot.
  wipe_and_start(leader, witness);
  moved.cut_power();
  cluster.heal();
  cluster.trap(stamp_of("printer"));
  EXPECT_FALSE(starts_a_view(cluster));
  EXPECT_EQ(moved.status().hard_state.trust, Trust::kUnproven);
  EXPECT_GE(moved.status().end, granted);
}

TEST(Replacement, IfTheSuccessorHasVotedTheGroupWaitsForItAndThenGoesOn) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& moved = cluster.follower(0);
  ReplicaHost& witness = cluster.follower(1);
  move_to_other_machine(moved);
  cluster.settle();
  cluster.trap(stamp_of("printer") && !to(leader, moved, witness));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));

  wipe_and_start(leader, witness);
  move_to_other_machine(moved);
  EXPECT_FALSE(starts_a_view(cluster));

  move_to_other_machine(moved);
  cluster.heal();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, ada));
}

// Two old copies are within the fault model, and the successor is merely down.
TEST(Replacement, AnOldMachineThatReturnsDoesNotMakeTwoOldCopiesCount) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(0);
  ReplicaHost& moved = cluster.follower(1);
  move_to_other_machine(moved);
  cluster.settle();
  const std::array copies{leader.copy_disk(), witness.copy_disk()};
  cluster.trap(stamp_of("printer") && !to(leader, witness, moved));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));

  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  leader.cut_power();
  witness.cut_power();
  leader.roll_back(copies[0]);
  witness.roll_back(copies[1]);
  move_to_other_machine(moved);
  leader.start();
  witness.start();
  EXPECT_FALSE(starts_a_view(cluster));

  move_to_other_machine(moved);
  cluster.heal();
  EXPECT_TRUE(still_held(cluster, ada));
}

// Three disks have forgotten the lease, but the machines of the two empty ones have not rebooted.
TEST(Replacement, TheMarkersOfEmptyDisksKeepAnOldCopyFromCounting) {
  Cluster cluster;
  ReplicaHost& copied = cluster.leader();
  const std::array emptied{&cluster.follower(0), &cluster.follower(1)};
  for (ReplicaHost* ignorant : {&cluster.follower(2), &cluster.follower(3)}) ignorant->crash();
  const ReplicaHost::DiskImage old_copy = copied.copy_disk();
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  cluster.run_for(100ms);

  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  copied.cut_power();
  const ReplicaHost::DiskImage latest = copied.copy_disk();
  copied.roll_back(old_copy);
  for (ReplicaHost* replica : emptied) replica->wipe();
  cluster.world().network.drop_stragglers();
  for (ReplicaHost& replica : cluster.replicas()) replica.start();
  ASSERT_TRUE(trust_disks_if_needed(cluster));  // Wrongly.
  ASSERT_FALSE(starts_a_view(cluster));

  copied.roll_back(latest);
  cluster.heal();
  ASSERT_TRUE(trust_disks_if_needed(cluster));
  EXPECT_TRUE(still_held(cluster, ada));
}

// The servers see what they would in the next story, beside two old copies.
TEST(Replacement, AnOldMachineWithItsSuccessorsHomeDoesNotMakeTwoOldCopiesCount) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(0);
  ReplicaHost& moved = cluster.follower(1);
  moved.share_home();
  moved.cut_power();
  move_to_other_machine(moved);
  cluster.settle();
  const std::array copies{leader.copy_disk(), witness.copy_disk()};
  cluster.trap(stamp_of("printer") && !to(leader, witness, moved));
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}))->granted());

  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  cluster.world().invariants.excuse_history();
  leader.roll_back(copies[0]);
  witness.roll_back(copies[1]);
  moved.change_machine();
  for (ReplicaHost& replica : cluster.replicas()) replica.start();
  KNOWN_ISSUE(!starts_a_view(cluster));
}

// It has a former generation, but it is no former machine: its successor cannot be merely down.
TEST(Replacement, AfterAPowerCutACopyFromBeforeARebuildCountsAsOneForgottenDisk) {
  for (const bool beside_an_old_copy : {false, true}) {
    Cluster cluster;
    ReplicaHost& leader = cluster.leader();
    ReplicaHost& witness = cluster.follower(0);
    ReplicaHost& rebuilt = cluster.follower(1);
    const ReplicaHost::DiskImage before_the_rebuild = rebuilt.copy_disk();
    rebuilt.wipe();
    rebuilt.start();
    cluster.settle();
    const ReplicaHost::DiskImage old_copy = witness.copy_disk();
    Trap& unheard = cluster.trap(stamp_of("printer") && !to(leader, witness, rebuilt));
    const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));

    for (Server& sequencer : cluster.sequencers()) sequencer.crash();
    for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
    unheard.lift();
    rebuilt.roll_back(before_the_rebuild);
    if (beside_an_old_copy) witness.roll_back(old_copy);
    cluster.heal();
    EXPECT_TRUE(still_held(cluster, ada));
  }
}

// What `status` advises when a replaced disk answers for a successor that is gone for good.
TEST(Replacement, AfterAPowerCutAnEmptyDiskInTheOldMachinesPlaceEndsTheWait) {
  Cluster cluster;
  ReplicaHost& moved = cluster.follower(0);
  move_to_other_machine(moved);
  cluster.settle();
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  moved.change_machine();
  cluster.heal();
  EXPECT_FALSE(starts_a_view(cluster));

  moved.wipe();
  moved.start();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Replacement, DisksFromASecondInitDoNotPassForThoseThatTheyReplace) {
  Cluster cluster;
  const std::array knowing{&cluster.leader(), &cluster.follower(0), &cluster.follower(1)};
  cluster.trap(stamp_of("printer") && !to(*knowing[0], *knowing[1], *knowing[2]));
  cluster.await(cluster.add_client().acquire("printer"));

  for (ReplicaHost* replica : knowing) {
    replica->init_again();
    replica->start();
  }
  EXPECT_FALSE(starts_a_view(cluster));
}

}  // namespace
}  // namespace tidelock::sim
