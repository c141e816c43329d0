// A state that is many times what the settings were made for, with a log that leaves memory.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

void hold_many_leases(Cluster& cluster) {
  ClientHost& ada = cluster.add_client();
  for (int i = 0; i < 200; ++i) {
    cluster.await(ada.acquire(fmt::format("job/{}", i), {.ttl = 1h, .value = Bytes(200, 'v')}));
  }
}

Plan with_no_log_in_memory() {
  Plan plan;
  plan.layout.resident_log_bytes = 0;
  return plan;
}

TEST(LargeState, SnapshotsGrowRarerInProportion) {
  const auto snapshots_with = [](std::uint64_t usual_snapshot_bytes) {
    Plan plan{.settings = {.tick_interval = 2ms, .snapshot_after_bytes = 128 << 10}};
    plan.layout.usual_snapshot_bytes = usual_snapshot_bytes;
    Cluster cluster(plan);
    hold_many_leases(cluster);  // Over 40 KiB.
    const std::uint64_t before = cluster.count(Event::kSnapshotTaken);
    cluster.run_for(3s);
    return cluster.count(Event::kSnapshotTaken) - before;
  };
  const std::uint64_t scaled = snapshots_with(10 << 10);
  EXPECT_GT(scaled, 0);
  EXPECT_LT(3 * scaled, snapshots_with(1 << 20));
}

TEST(LargeState, AModerateLoadGetsASnapshotWithinFortySecondsAndThenEveryThirtyInTurns) {
  Plan plan{.settings = {.snapshot_after_bytes = 64 << 10}};
  plan.layout.usual_snapshot_bytes = 1;
  plan.settings.idle_after = 1h;  // The ticks are the load.
  Cluster cluster(plan);
  hold_many_leases(cluster);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.count(Event::kSnapshotTaken), 5);
  cluster.run_for(8s);
  EXPECT_EQ(cluster.count(Event::kSnapshotTaken), 5);
  cluster.run_for(32s);
  for (const ReplicaHost& replica : cluster.replicas()) {
    EXPECT_GE(replica.status().events[Event::kSnapshotTaken], 2);
  }
  EXPECT_LE(cluster.count(Event::kSnapshotTaken), 11);

  cluster.run_for(30s);
  std::vector<int> seconds;  // In which one was finished.
  for (int second = 0; second < 60; ++second) {
    const std::uint64_t before = cluster.count(Event::kSnapshotTaken);
    cluster.run_for(1s);
    seconds.insert(seconds.end(), cluster.count(Event::kSnapshotTaken) - before, second);
  }
  ASSERT_EQ(seconds.size(), 10);
  for (std::size_t i = 1; i < seconds.size(); ++i) EXPECT_NEAR(seconds[i] - seconds[i - 1], 6, 1);
}

Plan with_every_state_large() {
  Plan plan{.settings = {.snapshot_after_bytes = 32 << 10}};
  plan.layout.usual_snapshot_bytes = 1;
  return plan;
}

bool yields(const ReplicaHost& host) { return host.replica().execution_may_yield(); }

// Its restore never ends, as if it were starved.
ReplicaHost& restart_a_follower(Cluster& cluster) {
  hold_many_leases(cluster);
  cluster.run_for(1s);
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  laggard.block_executor(true);
  laggard.start();
  cluster.run_for(2s);
  return laggard;
}

TEST(LargeState, ARestoreYieldsWhileTheOthersServeButNotForEver) {
  Cluster cluster(with_every_state_large());
  const ReplicaHost& laggard = restart_a_follower(cluster);
  ASSERT_TRUE(laggard.status().rebuilding);
  EXPECT_TRUE(yields(laggard));
  EXPECT_EQ(std::ranges::count_if(cluster.replicas(), yields), 1);
  cluster.run_for(nopaxos::Leeway::kLasts);
  EXPECT_FALSE(yields(laggard));
}

TEST(LargeState, ARestoreStopsYieldingWhenTheGroupStopsServing) {
  Cluster cluster(with_every_state_large());
  const ReplicaHost& laggard = restart_a_follower(cluster);
  ASSERT_TRUE(yields(laggard));
  cluster.follower(0).crash();
  cluster.follower(1).crash();
  cluster.leader().crash();
  cluster.run_for(2 * nopaxos::Settings().failure_timeout);
  EXPECT_FALSE(yields(laggard));
}

TEST(LargeState, TheRestoreOfASmallStateNeverYields) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 32 << 10}});
  const ReplicaHost& laggard = restart_a_follower(cluster);
  ASSERT_TRUE(laggard.status().rebuilding);
  EXPECT_FALSE(yields(laggard));
}

TEST(LargeState, ALaggardGetsEntriesThatAreOnlyOnItsPeersDisks) {
  Cluster cluster(with_no_log_in_memory());
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  hold_many_leases(cluster);
  const nopaxos::Slot missed = cluster.committed().end();
  cluster.sequencer().crash();  // It has the stamps too.
  cluster.run_for(1s);
  ASSERT_EQ(cluster.leader().logged(missed), nullptr);

  laggard.start();
  cluster.settle();
  EXPECT_GT(laggard.status().executed, missed);
  EXPECT_EQ(laggard.status().events[Event::kSnapshotFetched], 0);
}

TEST(LargeState, AStuckStateMachineKeepsNoLogInMemoryAndLaterReadsItBack) {
  Plan plan = with_no_log_in_memory();
  plan.execution.depth = 8;
  Cluster cluster(plan);
  ReplicaHost& follower = cluster.follower(3);
  follower.block_executor(true);
  hold_many_leases(cluster);
  const nopaxos::Slot last = cluster.committed().end();
  cluster.run_for(100ms);
  EXPECT_EQ(follower.logged(last), nullptr);
  EXPECT_GT(follower.status().durable, last);

  follower.block_executor(false);
  cluster.settle();
  EXPECT_GT(follower.status().executed, last);
}

TEST(LargeState, ARestartLeavesTheCommittedLogOnDiskAndReplaysItFromThere) {
  Cluster cluster(with_no_log_in_memory());
  hold_many_leases(cluster);
  const nopaxos::Slot early = cluster.committed().end();
  ReplicaHost& follower = cluster.follower(3);
  for (int run = 0; run < 2; ++run) {
    cluster.run_for(100ms);
    follower.crash();
    follower.start();
    EXPECT_GT(follower.status().end, early);
    EXPECT_EQ(follower.logged(early), nullptr);

    cluster.settle();
    EXPECT_LT(follower.status().trimmed, early);
    EXPECT_GT(follower.status().executed, early);
    EXPECT_EQ(follower.status().events[Event::kSnapshotFetched], 0);
  }
}

TEST(LargeState, ADeposedLeaderRebuildsItsStateFromItsWal) {
  Cluster cluster(with_no_log_in_memory());
  ReplicaHost& leader = cluster.leader();
  hold_many_leases(cluster);
  ClientHost& client = cluster.add_client();
  cluster.await(client.acquire("scanner"));
  const nopaxos::Slot early = cluster.committed().end();
  cluster.run_for(100ms);
  ASSERT_EQ(leader.logged(early), nullptr);
  cluster.trap(stamp_of("Ada") && !to(leader));
  Trap& isolation = cluster.trap(from(leader));
  const SingleAttempt ada(cluster, client, "Ada");
  run_until_deposed(cluster, leader);
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());

  isolation.lift();
  cluster.settle();
  EXPECT_EQ(leader.status().events[Event::kSpeculationUndone], 1);
  EXPECT_GT(leader.status().executed, early);
}

}  // namespace
}  // namespace tidelock::sim
