// No-ops that the leader does not wait for. The numbers are those of journal/counterexamples.md.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// Counterexample 1.
TEST(Gaps, NothingIsCommittedAfterANoOpThatTheFollowersLack) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  cluster.trap(to(leader) && stamp_of("Ada"));  // Ada is first, but the leader never hears her,
  cluster.trap(carrying<GapCommit>());          // and nobody hears that it has skipped her.
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);

  const CallPtr bob = cluster.add_client().acquire("printer");
  cluster.run_for(50ms);
  EXPECT_FALSE(bob->ended());  // All five have voted for his slots, but not for the same log.

  leader.crash();
  ada.retries.lift();
  EXPECT_TRUE(cluster.await(ada.call)->granted());  // The next view brings her request back.
  EXPECT_TRUE(cluster.await(bob)->as<leases::Busy>());
}

// Any follower's vote can stand in for another's, but nothing is committed without the leader's.
TEST(Gaps, TheLeaderRepeatsItsVoteWithoutBeingAsked) {
  Cluster cluster(logging_reads());
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.read(leases::Get{"scanner"}));
  cluster.run_for(11ms);
  cluster.trap(carrying<Heartbeat>() || (from(ada) && all_but_the_first_with("printer")));
  Trap& vote = cluster.trap(from(cluster.leader()) && carrying<Votes>());
  const CallPtr call = ada.read(leases::Get{"printer"});
  run_until_sprung(cluster, vote);
  vote.lift();

  cluster.run_for(Settings().heartbeat_interval + 1ms);
  EXPECT_TRUE(call->ended());
}

TEST(Gaps, ARequestThatBecameANoOpIsStampedAgainWithoutItsClient) {
  Cluster cluster;
  Trap& lost_stamp = cluster.trap(stamp_of("Ada"));
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);

  lost_stamp.lift();
  EXPECT_TRUE(cluster.await(ada.call)->granted());
  EXPECT_EQ(cluster.count(Event::kNoOpDecided), 1);
  // The client's first frontend is either sequencer's.
  EXPECT_EQ(cluster.sequencer().stats().resent + cluster.standby().stats().resent, 1);
}

// Its proxy dies, so no batch as large follows to show that the loss was bad luck.
TEST(Gaps, OneLostBatchIsNoStallThoughTheFollowersAreFarAway) {
  Cluster cluster(logging_reads({.proxies = 1}));
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.read(leases::Get{"scanner"}));
  const Filter far = touching(cluster.follower(0), cluster.follower(1)) ||
                     touching(cluster.follower(2), cluster.follower(3));
  for (int step = 0; step < 8; ++step, cluster.run_for(100ms)) {
    cluster.world().network.delay(far, 5ms);
  }
  cluster.run_for(3s);
  const NoFailover no_failover(cluster);
  Trap& lost_stamp = cluster.trap(stamp_of("Ada"));
  cluster.trap(from(ada) && !to(cluster.proxies()[0]));
  ada.read(leases::Get{"Ada"});
  run_until_sprung(cluster, lost_stamp);
  cluster.proxies()[0].crash();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.count(Event::kNoOpDecided), 1);
}

TEST(Gaps, ARequestThatNeverGetsThroughIsNotStampedForEver) {
  Cluster cluster;
  cluster.trap(stamp_of("Ada"));
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  cluster.run_for(1s);
  const std::uint64_t noops = cluster.count(Event::kNoOpDecided);

  cluster.run_for(1s);
  EXPECT_GT(noops, 1);
  EXPECT_EQ(cluster.count(Event::kNoOpDecided), noops);
}

// Counterexample 2.
TEST(Gaps, ALeaderThatForgetsItsNoOpCannotResumeItsView) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& confidant = cluster.follower(3);
  const View forgotten = leader.status().hard_state.promised;
  Trap& lost_stamp = cluster.trap(to(leader) && stamp_of("Ada"));
  cluster.trap(carrying<GapCommit>() && !to(confidant));
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_sprung(cluster, lost_stamp);
  leader.slow_disk(1s);
  run_until_counted(cluster, Event::kNoOpOverwroteRequest);

  Trap& secrecy = cluster.trap(touching(confidant));
  lost_stamp.lift();
  leader.crash();
  leader.mend_disk();
  leader.start();
  ada.retries.lift();
  bool resumed = false;  // Even for a moment, before a later view hides it.
  cluster.run_until("Ada's call ends", [&] {
    if (leader.up()) {
      const nopaxos::ReplicaStatus status = leader.status();
      resumed |= status.phase == Phase::kLeading && status.hard_state.promised == forgotten;
    }
    return ada.call->ended();
  });
  EXPECT_FALSE(resumed);
  ASSERT_TRUE(ada.call->granted());
  EXPECT_GT(cluster.leader().status().hard_state.last_normal, forgotten);

  cluster.leader().crash();  // The old no-op takes part in the next view change, and loses.
  secrecy.lift();
  EXPECT_TRUE(still_held(cluster, ada.call));
}

TEST(Gaps, AShortLogWithACommittedNoOpBeatsALongOneWithout) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(3);
  ReplicaHost& other_witness = cluster.follower(2);
  cluster.trap(to(leader) && stamp_of("Ada"));
  cluster.trap(carrying<GapCommit>() && !to(witness, other_witness));
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);
  const CallPtr bob = cluster.await(cluster.add_client().acquire("printer"));
  ASSERT_TRUE(bob->granted());

  cluster.trap(to(witness) && carrying<Stamp>());  // Those who never heard of the no-op run ahead.
  leader.crash();
  other_witness.crash();
  run_until_deposed(cluster, leader);
  cluster.calm();

  EXPECT_TRUE(still_held(cluster, bob));
  EXPECT_TRUE(cluster.await(ada.call)->as<leases::Busy>());
}

// Counterexample 7.
TEST(Gaps, RepairDoesNotCarryANoOpIntoALaterView) {
  Cluster cluster;
  cluster.standby().crash();
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& loyalist = cluster.follower(3);
  ReplicaHost& asker = cluster.follower(2);
  ClientHost& client = cluster.add_client();
  cluster.await(client.acquire("scanner"));

  // Only the loyalist learns that the leader has skipped Ada. The other three choose a new leader.
  Trap& partition = cluster.trap(to(cluster.follower(0), cluster.follower(1), asker) &&
                                 from(leader, loyalist, cluster.sequencer()));
  cluster.trap(to(leader, loyalist) && (stamp_of("Ada") || carrying<StartViewChange>()));
  cluster.trap(to(loyalist) && !from(leader) && !carrying<GapRequest>());
  const SingleAttempt ada(cluster, client, "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);
  const Slot skipped = leader.logged(leader.status().end)->prefix.last_noop;
  cluster.run_for(5ms);
  ASSERT_TRUE(std::holds_alternative<NoOp>(loyalist.logged(skipped)->entry));
  leader.crash();
  run_until_deposed(cluster, leader);

  // The new leader gets her stamp after all. The asker can get it from nobody but the loyalist.
  Trap& unhelpful = cluster.trap(to(asker) && stamp_of("Ada") && !from(loyalist));
  partition.lift();
  cluster.run_for(50ms);
  EXPECT_EQ(asker.status().end, skipped.previous());

  unhelpful.lift();
  EXPECT_TRUE(cluster.await(ada.call)->granted());
  EXPECT_TRUE(std::holds_alternative<Stamped>(asker.logged(skipped)->entry));
}

// Counterexample 8.
TEST(Gaps, AFollowerThatMissedANoOpExecutesNothingFromThereOn) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 1}});  // Whatever it ran, it would keep.
  ReplicaHost& follower = cluster.follower(0);
  cluster.trap(to(cluster.leader()) && stamp_of("Ada"));
  Trap& ignorance = cluster.trap(to(follower) && carrying<GapCommit>());
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);
  const CallPtr bob = cluster.await(cluster.add_client().acquire("printer"));
  cluster.run_for(100ms);

  const Slot skipped = cluster.committed().prefix.last_noop;
  EXPECT_GT(follower.status().end, skipped);  // It sees no gap.
  EXPECT_LT(follower.status().executed, skipped);
  EXPECT_GT(cluster.count(Event::kSyncMismatch), 0);

  ignorance.lift();
  cluster.settle();
  cluster.leader().crash();
  EXPECT_TRUE(still_held(cluster, bob));
  EXPECT_EQ(&cluster.leader(), &follower);
}

}  // namespace
}  // namespace tidelock::sim
