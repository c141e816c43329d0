// WALs that fill up faster than snapshots trim them.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

Plan with_wals_of(std::size_t bytes) {
  Plan plan{.settings = {.log_tail_bytes = 0}};
  plan.settings.snapshot_after_bytes = bytes / 4;
  plan.layout.max_segments = 16;
  plan.layout.segment_bytes = bytes / 16;
  return logging_reads(plan);
}

// Keeps a hundred large reads in flight. They fill the log, and leave the state small.
class Load {
 public:
  explicit Load(Cluster& cluster) : cluster_(cluster), client_(cluster.add_client()) {}

  void run_until(std::string_view what, const Cluster::Condition& condition,
                 Duration within = kProgressBound) {
    const auto top_up = [&] {
      while (client_.open_calls() < 100) client_.read(leases::Get{Bytes(250, 'n')});
      return condition();
    };
    cluster_.eventually(what, top_up, within);
  }
  void run_for(Duration duration) {
    const TrueTime end = cluster_.world().now() + duration;
    run_until(
        "time passes", [&] { return cluster_.world().now() >= end; }, 2 * duration);
  }

 private:
  Cluster& cluster_;
  ClientHost& client_;
};

bool is_full(const ReplicaHost& replica) { return replica.status().wal.full(); }

TEST(Backpressure, SlowSnapshotsSlowTheStampsButCostNoLeaseAndNoView) {
  Cluster cluster(with_wals_of(8 << 20));  // The load would fill it in two seconds.
  ClientHost& ada = cluster.add_client();
  const CallPtr lease = cluster.await(ada.acquire("printer", {.ttl = 1s, .auto_renew = true}));
  const View view = cluster.world().invariants.newest_view();
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_snapshots(2s);

  Load(cluster).run_until(
      "the leader has taken two snapshots",
      [&] {
        EXPECT_TRUE(ada.is_valid(*lease));
        return cluster.leader().status().events[Event::kSnapshotTaken] == 2;
      },
      60s);
  EXPECT_GT(cluster.count(Event::kStampSlowed), 0);
  EXPECT_EQ(cluster.count(Event::kWalFilled), 0);
  EXPECT_EQ(cluster.world().invariants.newest_view(), view);
}

// The followers have room, but no quorum is without the leader.
TEST(Backpressure, TheLeadersWalAloneSlowsTheStamps) {
  Cluster cluster(with_wals_of(8 << 20));
  const View view = cluster.world().invariants.newest_view();
  ReplicaHost& leader = cluster.leader();
  leader.slow_snapshots(1h);
  Load load(cluster);
  load.run_until("its journal is half full", [&] { return leader.status().wal.over_half(); });
  load.run_for(3s);

  EXPECT_EQ(cluster.count(Event::kWalFilled), 0);
  EXPECT_EQ(cluster.world().invariants.newest_view(), view);
}

// The dead last said that they had room, and with the leader they would be a majority.
TEST(Backpressure, TheWalsOfDeadReplicasMakeNoRoom) {
  Cluster cluster(with_wals_of(8 << 20));
  const View view = cluster.world().invariants.newest_view();
  cluster.follower(2).crash();
  cluster.follower(3).crash();
  ReplicaHost& needed = cluster.follower(0);
  needed.slow_snapshots(1h);
  Load load(cluster);
  load.run_until("its journal is half full", [&] { return needed.status().wal.over_half(); });
  load.run_for(3s);

  EXPECT_EQ(cluster.count(Event::kWalFilled), 0);
  EXPECT_EQ(cluster.world().invariants.newest_view(), view);
}

TEST(Backpressure, AFollowerWithAFullWalSlowsNobodyAndCatchesUpLater) {
  Cluster cluster(with_wals_of(1 << 20));
  const NoFailover no_failover(cluster);
  ReplicaHost& follower = cluster.follower(0);
  follower.slow_snapshots(1h);
  Load load(cluster);
  load.run_until("its journal is full", [&] { return is_full(follower); });
  load.run_for(1s);
  EXPECT_LT(follower.status().wal.used, (1 << 20) + (1 << 17));
  EXPECT_EQ(cluster.count(Event::kStampSlowed), 0);

  follower.mend_disk();
  cluster.settle();
}

TEST(Backpressure, ALeaderWhoseSnapshotsAreStuckIsReplaced) {
  Cluster cluster(with_wals_of(1 << 20));
  ReplicaHost& leader = cluster.leader();
  leader.slow_snapshots(1h);
  Load(cluster).run_until(
      "another leads", [&] { return &cluster.leader() != &leader; }, 30s);
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
}

TEST(Backpressure, WalsThatAllWaitForTheirSnapshotsCauseNoFailover) {
  Cluster cluster(with_wals_of(256 << 10));
  const NoFailover no_failover(cluster);
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_snapshots(1h);
  Load load(cluster);
  load.run_until("the leader's journal is full", [&] { return is_full(cluster.leader()); });
  load.run_for(2s);
  cluster.calm();
  cluster.settle();
}

TEST(Backpressure, FullWalsOutlastRestartsAndViewChangesAndServeOnceASnapshotEnds) {
  constexpr std::size_t kBound = 256 << 10;
  Cluster cluster(with_wals_of(kBound));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_snapshots(1h);
  Load load(cluster);
  load.run_until("the leader's journal is full", [&] { return is_full(cluster.leader()); });

  for (ReplicaHost& replica : cluster.replicas()) {
    replica.crash();
    replica.start();
  }
  load.run_for(10s);
  for (ReplicaHost& replica : cluster.replicas()) {
    EXPECT_LT(replica.status().wal.used, kBound + kBound / 2);
  }

  cluster.calm();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, ada));
}

// No snapshot can cover such entries before a view has committed them.
TEST(Backpressure, WalsFullOfUncommittedEntriesDoNotBlockTheNextView) {
  Plan plan = with_wals_of(64 << 10);
  plan.settings.flow.window.ordinary = 1 << 20;  // So that an idle frontend has the credit.
  Cluster cluster(plan);
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.acquire("scanner"));
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  for (std::size_t i = 0; i < leases::kMaxInFlight; ++i) {
    ada.write(leases::Acquire{Bytes(250, 'n'), {}, {.ttl = 1s, .value = Bytes(250, 'v')}});
  }
  cluster.run_for(3ms);
  Trap& votes = cluster.trap(carrying<Votes>() || carrying<SyncReply>());
  for (ReplicaHost& replica : cluster.replicas()) replica.resume();
  cluster.run_for(5ms);
  ASSERT_TRUE(std::ranges::all_of(cluster.replicas(), is_full));

  // The next view needs the old leader, which has executed all of them, to write its new session.
  ReplicaHost& leader = cluster.leader();
  cluster.follower(2).crash();
  cluster.follower(3).crash();
  cluster.sequencer().crash();
  cluster.trap(from(leader) && carrying<StartViewChange>());
  leader.pause();
  cluster.run_for(300ms);
  leader.resume();
  leader.hand_over();
  votes.lift();
  EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
}

TEST(Backpressure, AFullWalDoesNotGrowByJoiningViews) {
  constexpr std::size_t kBound = 1 << 20;
  Plan plan = with_wals_of(kBound);
  plan.settings.log_tail_bytes = 64 << 20;  // So that the follower needs no other's snapshot.
  Cluster cluster(plan);
  const NoFailover no_failover(cluster, {Reason::kHandover});
  ReplicaHost& follower = cluster.follower(3);
  follower.slow_snapshots(1h);
  Load load(cluster);
  load.run_until("its journal is full", [&] { return is_full(follower); });
  load.run_for(500ms);
  cluster.leader().hand_over();
  load.run_for(500ms);
  EXPECT_LT(follower.status().wal.used, kBound + kBound / 4);

  follower.mend_disk();
  cluster.settle();
}

TEST(Backpressure, AFollowerWhoseExecutorLagsTakesASnapshotAllTheSame) {
  Plan plan = with_wals_of(4 << 20);
  plan.settings.log_tail_bytes = 64 << 20;  // So that the follower needs no other's snapshot.
  Cluster cluster(plan);
  const NoFailover no_failover(cluster);
  ReplicaHost& follower = cluster.follower(0);
  follower.slow_snapshots(1h);
  Load(cluster).run_until("its journal is full", [&] { return is_full(follower); });

  // Its replay takes many turns, and far less time than a write.
  follower.crash();
  follower.mend_disk();
  follower.start();
  const ReplicaStatus before = follower.status();
  cluster.run_until("it has taken a snapshot",
                    [&] { return follower.status().events[Event::kSnapshotTaken] > 0; });
  follower.crash();
  follower.start();
  EXPECT_LT(follower.status().trimmed.value, before.hard_state.sync_point.value * 3 / 4);
  cluster.settle();
}

}  // namespace
}  // namespace tidelock::sim
