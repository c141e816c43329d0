// Machines that are replaced, and servers that leave in good order.
#include <gmock/gmock.h>

#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

void move_to_other_machine(ReplicaHost& replica) {
  replica.change_machine();
  replica.start();
}

TEST(Replacement, TheOldMachineDoesNotOutvoteWhatTheNewOneHelpedToSave) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(0);
  ReplicaHost& moved = cluster.follower(1);
  move_to_other_machine(moved);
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
  ASSERT_EQ(moved.status().standing.trust, Trust::kVerified);
  const View view = cluster.world().invariants.newest_view();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.world().invariants.newest_view(), view);

  cluster.heal();
  cluster.settle();
  EXPECT_GT(cluster.count(Event::kFoundReplaced), 0U);
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(Replacement, TheNewMachineWaitsUntilAMajorityKnowsThatTheOldOneIsOut) {
  Cluster cluster;
  ReplicaHost& moved = cluster.follower(0);
  Trap& news = cluster.trap(carrying<StartView>() && !to(moved));
  move_to_other_machine(moved);
  cluster.run_until("it has the view that admits it", [&] {
    return moved.status().standing.generations[moved.index()] > Generation{};
  });
  cluster.run_for(50ms);
  EXPECT_EQ(moved.status().standing.trust, Trust::kLost);

  news.lift();
  cluster.settle();
}

TEST(Replacement, ANewcomerThatLeavesBeforeItIsAdmittedCostsTheOldMachineNothing) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& moved = cluster.follower(0);
  const View view = leader.status().standing.promised;
  Trap& promises = cluster.trap(carrying<DoViewChange>());
  move_to_other_machine(moved);
  cluster.run_until("the leader renews its view to admit it",
                    [&] { return leader.status().standing.promised > view; });
  move_to_other_machine(moved);
  promises.lift();

  cluster.settle();
  EXPECT_EQ(cluster.count(Event::kFoundReplaced), 0U);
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

// How long it takes from `event` until a new call is answered.
Duration stall_after(Cluster& cluster, const std::function<void()>& event) {
  ClientHost& client = cluster.add_client();
  cluster.await(client.acquire("before"));
  const TrueTime began = cluster.world().now();
  event();
  EXPECT_NE(cluster.await(client.acquire("after"))->as<leases::Granted>(), nullptr);
  return cluster.world().now() - began;
}

TEST(Handover, ALeaderIsSucceededWithoutAnyTimeout) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  EXPECT_LT(stall_after(cluster, [&] { leader.hand_over(); }), Settings().heartbeat_interval);
  EXPECT_NE(&cluster.leader(), &leader);
}

TEST(Handover, ASequencerIsSucceededWithoutAnyTimeout) {
  Cluster cluster;
  SequencerHost& sequencer = cluster.sequencer();
  const auto retire = [&] {
    sequencer.retire();
    run_until_counted(cluster, Event::kSessionOpened);
  };
  EXPECT_LT(stall_after(cluster, retire), Settings().failure_timeout / 2);
  EXPECT_FALSE(sequencer.active());
}

TEST(Handover, ASequencerWithNoStandbyGoesOn) {
  Cluster cluster;
  cluster.standby().crash();
  cluster.run_for(1s);
  cluster.sequencer().retire();
  cluster.run_for(1s);
  EXPECT_TRUE(still_held(cluster, cluster.await(cluster.add_client().acquire("printer"))));
}

}  // namespace
}  // namespace tidelock::sim
