// Ways in which the service once stalled for ever. See journal/bugs-found.md.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

Filter link_between(const Process& one, const Process& other) {
  return touching(one) && touching(other);
}

bool serves(Cluster& cluster) {
  return cluster.await(cluster.add_client({.retry_for = 1h}).acquire("printer"))->granted();
}

TEST(Progress, ASequencerThatHearsNoVotesIsReplacedByTheSameLeader) {
  Cluster cluster;
  const View view = cluster.world().invariants.newest_view();
  cluster.trap(to(cluster.sequencer()) && carrying<Votes>());

  EXPECT_TRUE(serves(cluster));
  EXPECT_TRUE(cluster.world().invariants.only_leader_since(view));
}

TEST(Progress, ALeaderThatNobodyHearsStepsDownThoughTheyKeepReporting) {
  Cluster cluster({.settings = {.group = {3}}});
  ReplicaHost& leader = cluster.leader();
  cluster.trap(to(cluster.follower(0)));
  Trap& silence = cluster.trap(from(leader));
  cluster.run_for(4 * Settings().failure_timeout);
  EXPECT_EQ(leader.status().events[Event::kSteppedDown], 1);

  silence.lift();
  EXPECT_TRUE(serves(cluster));
}

TEST(Progress, TwoReplicasThatReachNoSequencerDoNotTakeTurnsToLead) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  const ReplicaHost& one = cluster.follower(0);
  const ReplicaHost& other = cluster.follower(2);
  cluster.trap(touching(one, other) && touching(cluster.sequencer(), cluster.standby()));
  // Each hears none of those that should go before it, and so stands as if it were first in line.
  cluster.trap(link_between(other, cluster.follower(1)));
  cluster.trap(link_between(one, cluster.follower(3)) || link_between(one, leader));
  leader.pause();
  run_until_deposed(cluster, leader);
  ASSERT_EQ(&cluster.leader(), &one);
  leader.resume();

  EXPECT_TRUE(serves(cluster));
}

TEST(Progress, ALaggardWhoseFirstChoiceOfPeerIsDeadDoesNotSlowDown) {
  Cluster cluster({.settings = {.tick_interval = 1ms, .fetch_window = 8}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.follower(0).crash();
  cluster.run_for(2s);

  laggard.start();
  cluster.run_for(1s);
  EXPECT_LT(lead(cluster.saved().end(), laggard.status().end), 10);
}

TEST(Progress, ALaggardGainsOnALoadThatIsFasterThanItsPace) {
  Cluster cluster(
      {.settings = {
           .tick_interval = 200us, .fetch_window = 2, .catch_up_bytes_per_second = 200 << 10}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(200ms);

  laggard.start();
  cluster.run_for(1s);
  EXPECT_LT(lead(cluster.saved().end(), laggard.status().end), 10);
}

TEST(Progress, ANewcomerIsServedThoughAnotherClientKeepsTheQueueFull) {
  Cluster cluster(
      {.settings = {.max_unanswered_slots = 1, .max_queued_bytes = 2 << 10}, .sync_time = 50ms});
  ClientHost& glutton = cluster.add_client({.retry_for = 1h});
  for (int i = 0; i < 500; ++i) glutton.read(leases::Get{fmt::format("{:x>200}", i)});
  run_until_counted(cluster, Event::kRequestRefused);

  const TrueTime began = cluster.world().now();
  cluster.await(cluster.add_client({.retry_for = 1h}).read(leases::Get{"printer"}));
  EXPECT_LT(cluster.world().now() - began, 500ms);
}

TEST(Patience, GrowsFromANearMissButNotFromARealFaultAndSoonWearsOff) {
  Cluster cluster;
  const Duration least = Settings().failure_timeout;
  ReplicaHost& follower = cluster.follower(0);
  const auto deafen_for = [&](Duration silence) {
    Trap& trap = cluster.trap(to(follower));
    cluster.run_for(silence);
    trap.lift();
    cluster.run_for(least / 2);
    return follower.status().failure_timeout;
  };
  EXPECT_EQ(deafen_for(10 * least), least);
  for (int i = 0; i < 4; ++i) deafen_for(follower.status().failure_timeout);
  EXPECT_EQ(follower.status().failure_timeout, 4 * least);

  cluster.run_for(2s);
  EXPECT_EQ(follower.status().failure_timeout, least);
}

}  // namespace
}  // namespace tidelock::sim
