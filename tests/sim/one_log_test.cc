// The rules by which a view change finds every committed entry in one log, and by which one
// sequencer at a time fills the slots. Each story fails with one of the patches in tests/mutants.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

bool has_noop(const ReplicaHost& replica, Slot slot) {
  const LoggedEntry* logged = replica.logged(slot);
  return logged != nullptr && std::holds_alternative<NoOp>(logged->entry);
}

Slot last_noop(const ReplicaHost& replica) {
  return replica.logged(replica.status().end)->prefix.last_noop;
}

TEST(OneLog, AFollowerTakesNoNoOpBeforeItHasTheEarlierOnes) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& follower = cluster.follower(0);
  ClientHost& cat = cluster.add_client();
  cluster.await(cat.acquire("scanner"));
  cluster.trap(to(leader) && (stamp_of("Ada") || stamp_of("Cat")));
  Trap& first_noop = cluster.trap(to(follower) && carrying<GapCommit>());
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);
  const Slot skipped = last_noop(leader);
  const CallPtr bob = cluster.await(cluster.add_client().acquire("printer"));
  ASSERT_TRUE(bob->granted());  // So the no-op in Ada's slot is committed.

  // The follower reports every no-op so far as known, and then forgets them in a crash.
  follower.slow_disk(1s);
  cluster.run_until("its disk is busy",
                    [&] { return follower.status().durable < follower.status().end; });
  first_noop.lift();
  cluster.run_for(30ms);
  ASSERT_TRUE(has_noop(follower, skipped));
  Trap& reports = cluster.trap(from(follower));
  Trap& old_noops = cluster.trap(
      carrying<GapCommit>([&](const GapCommit& commit) { return commit.after < skipped; }));
  follower.crash();
  follower.mend_disk();
  follower.start();
  cluster.run_for(20ms);
  ASSERT_FALSE(has_noop(follower, skipped));

  // With a later no-op, its log would outrank the logs that have the committed one.
  const SingleAttempt later(cluster, cat, "Cat");
  run_until_counted(cluster, Event::kNoOpDecided);
  cluster.run_for(5ms);
  EXPECT_LT(last_noop(follower), skipped);

  reports.lift();
  old_noops.lift();
  cluster.run_until("it has both", [&] { return last_noop(follower) > skipped; });
  EXPECT_TRUE(has_noop(follower, skipped));
}

// The leader skips Ada's request, tells only the loyalist, and dies. The other three start a view
// from a log that ends before her slot.
struct UncommittedNoOp : testing::Test {
  UncommittedNoOp() {
    cluster.standby().crash();
    ReplicaHost& leader = cluster.leader();
    ClientHost& client = cluster.add_client();
    cluster.await(client.acquire("scanner"));
    const Filter to_others = to(cluster.follower(0), cluster.follower(1), cluster.follower(2));
    partition = &cluster.trap(to_others && from(leader, cluster.sequencer()));
    cluster.trap(to(leader) && stamp_of("Ada"));
    isolation = &cluster.trap(touching(loyalist) && !touching(leader));
    ada.emplace(cluster, client, "Ada");
    run_until_counted(cluster, Event::kNoOpDecided);
    skipped = last_noop(leader);
    cluster.run_for(5ms);
    EXPECT_TRUE(has_noop(loyalist, skipped));
    leader.crash();
    run_until_deposed(cluster, leader);
  }

  Cluster cluster;
  ReplicaHost& loyalist = cluster.follower(3);
  Trap* partition = nullptr;
  Trap* isolation = nullptr;
  std::optional<SingleAttempt> ada;
  Slot skipped;
};

TEST_F(UncommittedNoOp, IsDroppedByAReplicaThatJoinsALaterView) {
  const View old_view = loyalist.status().hard_state.last_normal;
  isolation->lift();
  cluster.run_until("it joins",
                    [&] { return loyalist.status().hard_state.last_normal > old_view; });
  EXPECT_FALSE(has_noop(loyalist, skipped));

  partition->lift();
  ASSERT_TRUE(cluster.await(ada->call)->granted());
  cluster.leader().crash();
  EXPECT_TRUE(still_held(cluster, ada->call));
}

TEST_F(UncommittedNoOp, LosesToWhatALaterViewCommitted) {
  partition->lift();
  ASSERT_TRUE(cluster.await(ada->call)->granted());

  // The next view needs the loyalist's promise, and the loyalist's log has the latest no-op.
  cluster.leader().crash();
  cluster.run_for(1ms);
  isolation->lift();
  EXPECT_TRUE(still_held(cluster, ada->call));
}

TEST(OneLog, AHandoverStartsNoViewWithoutPromises) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& heir = cluster.follower(0);
  const Filter inside = from(leader, heir);
  const Filter inwards = to(leader, heir);
  Trap& partition = cluster.trap((inside && !inwards) || (inwards && !inside));
  leader.pause();
  heir.pause();
  run_until_deposed(cluster, leader);
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));

  // Neither has heard of the view that committed Ada's lease.
  leader.resume();
  heir.resume();
  leader.hand_over();
  cluster.run_for(5ms);
  EXPECT_NE(heir.status().phase, Phase::kLeading);

  partition.lift();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(OneLog, AStampOfAnEndedSessionFillsNoSlotOfTheNext) {
  Cluster cluster;
  cluster.run_for(200ms);  // Until clients are routed to the sequencer that stamps.
  SequencerHost& old_sequencer = cluster.sequencer();
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.acquire("scanner"));
  cluster.trap(from(ada) && !to(old_sequencer));
  Trap& late = cluster.trap(from(old_sequencer));
  for (int i = 0; i < 20; ++i) {
    ada.write(leases::Confirm{});  // An ordinary call would wait for the answer to the last.
    cluster.run_for(500us);
  }
  const Slot last_stamped = old_sequencer.status().stamped;
  cluster.run_until("the session changes", [&] { return &cluster.sequencer() != &old_sequencer; });
  cluster.settle();
  const Slot end = cluster.leader().status().end;
  ASSERT_LT(end, last_stamped);  // So the old session has a stamp for the next slot.

  late.replay();
  cluster.run_for(1ms);
  EXPECT_LE(cluster.leader().status().end, cluster.sequencer().status().stamped);
  cluster.settle();
}

TEST(OneLog, AStandbyDoesNotStampUntilItsSessionIsCommitted) {
  Cluster cluster;
  SequencerHost& standby = cluster.standby();
  Trap& start_view = cluster.trap(carrying<StartView>());
  cluster.sequencer().crash();
  run_until_counted(cluster, Event::kSessionOpened);
  cluster.run_for(30ms);  // It asks again, and the leader's log has its session.
  EXPECT_FALSE(standby.active());

  start_view.lift();
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
}

}  // namespace
}  // namespace tidelock::sim
