// Servers that leave in good order.
#include "sim/holders.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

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
  const NoFailover no_failover(cluster, {Reason::kHandover});
  ReplicaHost& leader = cluster.leader();
  EXPECT_LT(stall_after(cluster, [&] { leader.hand_over(); }), Settings().heartbeat_interval);
  EXPECT_NE(&cluster.leader(), &leader);
}

TEST(Handover, ALeaderIsSucceededThoughAllTheOthersBackOff) {
  for (const std::uint8_t replicas : {3, 5}) {
    Cluster cluster({.settings = {.group = {replicas}}});
    for (int i = 1; i < replicas; ++i) {
      ReplicaHost& former = cluster.leader();
      former.crash();
      cluster.run_for(10ms);
      former.start();
      cluster.run_for(300ms);
    }
    ReplicaHost& leader = cluster.leader();
    const Timing timing = Settings().timing();
    EXPECT_LT(stall_after(cluster, [&] { leader.hand_over(); }), timing.max_backoff);
    EXPECT_NE(&cluster.leader(), &leader);
  }
}

TEST(Handover, ThatNoOtherCanWinLeavesHoldersSafeThoughTheTimeoutIsLong) {
  const auto worst_standing = [](bool others_can_win) {
    Cluster cluster({.settings = {.failure_timeout = 400ms}});
    cluster.run_for(5s);
    const Holders holders(cluster, 10);
    ReplicaHost& leader = cluster.leader();
    for (const ReplicaHost& other : cluster.replicas()) {
      if (&other != &leader && !others_can_win) cluster.trap(to(other) && carrying<Suspicion>());
    }
    leader.hand_over();
    cluster.run_for(10s);
    return holders.worst_standing();
  };
  ASSERT_EQ(worst_standing(true), client::Standing::kHeld);
  EXPECT_TRUE(worst_standing(false) == client::Standing::kHeld);
}

TEST(Handover, ALeaderReturnsIfNoOtherCanWin) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  for (const ReplicaHost& other : cluster.replicas()) {
    if (&other != &leader) cluster.trap(to(other) && carrying<Suspicion>());
  }
  EXPECT_LT(stall_after(cluster, [&] { leader.hand_over(); }), 1s);
  EXPECT_EQ(&cluster.leader(), &leader);
}

TEST(Handover, ASequencerIsSucceededWithoutAnyTimeout) {
  Cluster cluster;
  const NoFailover no_failover(cluster, {Reason::kSequencerStopping});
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
  const NoFailover no_failover(cluster);
  cluster.standby().crash();
  cluster.run_for(1s);
  cluster.sequencer().retire();
  cluster.run_for(1s);
  EXPECT_TRUE(still_held(cluster, cluster.await(cluster.add_client().acquire("printer"))));
}

// Rebuilding a large state takes so long that the leader would lose its place.
TEST(Backup, ThatIsAskedForDuringAViewChangeCostsTheLeaderNoState) {
  Cluster cluster({.settings = {.tick_interval = 2ms}, .sync_time = 3ms});
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& newcomer = cluster.follower(3);
  cluster.await(cluster.add_client().acquire("printer"));
  newcomer.crash();
  newcomer.wipe();
  newcomer.start();
  int asked_while_speculating = 0;
  nopaxos::Slot executed;
  for (int step = 0; step < 10'000; ++step, cluster.run_for(100us)) {
    const nopaxos::ReplicaStatus status = leader.status();
    ASSERT_FALSE(status.rebuilding);
    ASSERT_GE(status.executed, std::exchange(executed, status.executed));
    if (status.phase != nopaxos::ReplicaStatus::Phase::kChangingView) continue;
    if (!leader.back_up() && executed > status.hard_state.sync_point) ++asked_while_speculating;
    ASSERT_FALSE(leader.status().rebuilding);
  }
  EXPECT_GT(asked_while_speculating, 0);
  EXPECT_EQ(&cluster.leader(), &leader);
}

TEST(Backup, OfALoneLeaderHoldsOnlyWhatIsCommittedAndLeavesItFitToServe) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster({.seed = seed});
    ReplicaHost& leader = cluster.leader();
    ClientHost& client = cluster.add_client({.retry_for = 1h});
    const CallPtr committed = cluster.await(client.acquire("printer", {.ttl = 1h}));
    cluster.run_for(100ms);
    for (ReplicaHost& replica : cluster.replicas()) {
      if (&replica != &leader) replica.crash();
    }
    const CallPtr uncommitted = client.acquire("scanner", {.ttl = 1h});
    cluster.run_for(5ms);
    ASSERT_GT(leader.status().executed, leader.status().hard_state.sync_point);

    std::optional<Bytes> backup;
    cluster.eventually("a backup", [&] { return (backup = leader.back_up()).has_value(); });
    EXPECT_NE(backup->find("printer"), Bytes::npos);
    EXPECT_EQ(backup->find("scanner"), Bytes::npos);

    for (const int index : {1, 2}) cluster.replicas()[(leader.index() + index) % 5].start();
    EXPECT_TRUE(still_held(cluster, cluster.await(uncommitted)));
    EXPECT_TRUE(still_held(cluster, committed));
  }
}

}  // namespace
}  // namespace tidelock::sim
