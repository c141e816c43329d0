// A leader that is slow is replaced only if a follower would be faster.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

constexpr Costs kCosts{.execute = 250us};  // The group can do 4,000 requests a second.

// Offers reads at a fixed rate, however slowly they complete. Returns once all have completed.
void offer_reads(Cluster& cluster, int per_second, Duration length) {
  std::vector<ClientHost*> clients;
  for (int i = 0; i < 20; ++i) clients.push_back(&cluster.add_client({.retry_for = 1h}));
  std::vector<CallPtr> calls;
  for (const TrueTime end = cluster.world().now() + length; cluster.world().now() < end;) {
    calls.push_back(clients[calls.size() % clients.size()]->read(leases::Get{"printer"}));
    cluster.run_for(Duration(1s) / per_second);
  }
  for (const CallPtr& call : calls) EXPECT_TRUE(cluster.await(call)->as<leases::Lease>());
}

TEST(SlowLeader, IsReplacedOnceIfItIsStarvedOfCpu) {
  Cluster cluster(logging_reads({.costs = kCosts}));
  const ReplicaHost& second_in_line = cluster.follower(1);
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  cluster.leader().starve(0.2);
  cluster.follower(0).starve(0.2);
  offer_reads(cluster, 2000, 700ms);
  EXPECT_EQ(&cluster.leader(), &second_in_line);
  EXPECT_EQ(cluster.leader().status().view_changes.last, Reason::kSlowLeader);

  offer_reads(cluster, 2000, 5s);
  EXPECT_EQ(cluster.count(Event::kViewStarted), views + 1);
}

TEST(SlowLeader, StaysIfEveryReplicaIsStarved) {
  Cluster cluster(logging_reads({.costs = kCosts}));
  const NoFailover no_failover(cluster);
  for (ReplicaHost& replica : cluster.replicas()) replica.starve(0.2);
  offer_reads(cluster, 2000, 2s);
}

TEST(SlowLeader, StaysIfItsFollowersRestartJustAfterEveryReplicaWasStarved) {
  Cluster cluster(logging_reads({.settings = {.group = {3}}, .costs = kCosts}));
  const NoFailover no_failover(cluster);
  for (ReplicaHost& replica : cluster.replicas()) replica.starve(0.2);
  offer_reads(cluster, 500, 2s);
  cluster.calm();
  offer_reads(cluster, 500, 2 * Settings().failure_timeout);
  for (const std::size_t place : {0, 1}) {
    cluster.follower(place).crash();
    cluster.follower(place).start();
  }
  offer_reads(cluster, 500, 1s);
}

TEST(SlowLeader, StaysInABurstOfSixTimesWhatTheGroupCanDo) {
  const Plan lossy{.costs = kCosts, .weather = {.jitter = 300us, .loss = 0.01}};
  for (const Plan& plan : {logging_reads(lossy), lossy}) {
    Cluster cluster(plan);
    const NoFailover no_failover(cluster);
    offer_reads(cluster, 24'000, 500ms);
  }
}

void pause_every_replica(Cluster& cluster, Duration length) {
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.world().timeline.after(length, [&] { cluster.calm(); });
  offer_reads(cluster, 10'000 / (length / 1s), length + 1s);
}

TEST(SlowLeader, StaysAfterEveryReplicaWasPaused) {
  Cluster cluster(logging_reads({.costs = kCosts}));
  const NoFailover no_failover(cluster);
  pause_every_replica(cluster, 2s);
}

TEST(SlowLeader, StaysAfterEveryReplicaWasPausedForLong) {
  Cluster cluster(logging_reads({.costs = kCosts}));
  const NoFailover no_failover(cluster);
  pause_every_replica(cluster, 5s);
}

// As when a slot makes every state machine touch new memory.
TEST(SlowLeader, StaysWhileEveryReplicaTakesLongOverOneSlot) {
  Cluster cluster(logging_reads({}));
  const NoFailover no_failover(cluster);
  for (ReplicaHost& replica : cluster.replicas()) {
    replica.block_executor(true);
    cluster.world().timeline.after(&replica == &cluster.leader() ? 1200ms : 1s,
                                   [&replica] { replica.block_executor(false); });
  }
  offer_reads(cluster, 500, 2s);
}

TEST(SlowLeader, StaysThoughItsStateMachinePausesAndFollowersRunFarAhead) {
  Plan plan{.settings = {.min_unanswered_slots = 4096}};
  plan.settings.flow.window.ordinary = 1 << 20;  // So that an idle frontend has the credit.
  Cluster cluster(logging_reads(plan));
  const NoFailover no_failover(cluster);
  ReplicaHost& leader = cluster.leader();
  leader.block_executor(true);
  CallPtr last;
  for (int i = 0; i < 1800; ++i, cluster.run_for(150us)) {
    last = cluster.add_client({.retry_for = 1h}).read(leases::Get{"printer"});
  }
  ASSERT_GT(lead(cluster.follower(0).status().executed, leader.status().executed), 1200);
  leader.block_executor(false);
  EXPECT_TRUE(cluster.await(last)->as<leases::Lease>());
}

TEST(SlowLeader, IsReplacedIfItsStateMachineIsStuckAndTheSequencerStays) {
  Cluster cluster;
  const NoFailover only(cluster, {Reason::kNoAnswers});
  cluster.leader().block_executor(true);
  const CallPtr call = cluster.add_client().acquire("printer");
  cluster.run_for(400ms);
  EXPECT_TRUE(call->granted());
}

// It takes a replica 1.5 s to execute these again.
void write_a_long_log(Cluster& cluster) {
  ClientHost& client = cluster.add_client();
  for (int i = 0; i < 6000; ++i) cluster.await(client.read(leases::Get{"printer"}));
}

TEST(SlowLeader, StaysWhileEveryReplicaReplaysItsLog) {
  Cluster cluster(logging_reads({.costs = kCosts}));
  write_a_long_log(cluster);
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  const TrueTime began = cluster.world().now();
  cluster.heal();
  cluster.await(cluster.add_client({.retry_for = 1h}).read(leases::Get{"printer"}));

  ASSERT_GT(cluster.world().now() - began, 1s);
  EXPECT_EQ(cluster.count(Event::kViewStarted), views + 1);
}

TEST(SlowLeader, IsReplacedWhileItReplaysItsLogIfAFollowerIsReady) {
  Cluster cluster(logging_reads({.costs = kCosts}));
  write_a_long_log(cluster);
  ReplicaHost& restarted = cluster.follower(0);
  restarted.crash();
  restarted.start();
  Trap& other_candidates = cluster.trap(carrying<StartViewChange>() && !from(restarted));
  cluster.leader().hand_over();
  cluster.run_until("it leads", [&] { return &cluster.leader() == &restarted; });
  other_candidates.lift();
  const std::uint64_t sessions = cluster.count(Event::kSessionOpened);
  cluster.run_for(500ms);

  EXPECT_NE(&cluster.leader(), &restarted);
  EXPECT_EQ(cluster.leader().status().view_changes.last, Reason::kSlowLeader);
  EXPECT_EQ(cluster.count(Event::kSessionOpened), sessions);
}

}  // namespace
}  // namespace tidelock::sim
