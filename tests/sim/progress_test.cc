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

// `loss` is what never passes between the two and the sequencers.
void two_useless_replicas_do_not_take_turns_to_lead(const Filter& loss) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  const ReplicaHost& one = cluster.follower(0);
  const ReplicaHost& other = cluster.follower(2);
  cluster.trap(touching(one, other) && touching(cluster.sequencer(), cluster.standby()) && loss);
  // Each hears none of those that should go before it, and so stands as if it were first in line.
  cluster.trap(link_between(other, cluster.follower(1)));
  cluster.trap(link_between(one, cluster.follower(3)) || link_between(one, leader));
  leader.pause();
  run_until_deposed(cluster, leader);
  ASSERT_EQ(&cluster.leader(), &one);
  leader.resume();

  EXPECT_TRUE(serves(cluster));
}

TEST(Progress, TwoReplicasThatReachNoSequencerDoNotTakeTurnsToLead) {
  two_useless_replicas_do_not_take_turns_to_lead({[](const Packet&) { return true; }});
}

// Their pings get through, so no survey shows it.
TEST(Progress, NorDoTwoWhoseVotesAreLost) {
  two_useless_replicas_do_not_take_turns_to_lead(carrying<Votes>());
}

TEST(Progress, TheLeadGoesStraightToAReplicaThatCanReachASequencer) {
  Cluster cluster({.settings = {.group = {7}}});
  const ReplicaHost& able = cluster.follower(2);
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  const TrueTime began = cluster.world().now();
  cluster.trap(touching(cluster.leader(), cluster.follower(0), cluster.follower(1)) &&
               touching(cluster.sequencer(), cluster.standby()));

  EXPECT_TRUE(serves(cluster));
  EXPECT_EQ(&cluster.leader(), &able);
  EXPECT_EQ(cluster.count(Event::kViewStarted), views + 1);
  EXPECT_LT(cluster.world().now() - began, 5 * Settings().failure_timeout);
}

TEST(Progress, ALeaderPassesOverAStandbyThatCannotHearItsFollowers) {
  Cluster cluster({.sequencers = 3});
  const std::uint64_t sessions = cluster.count(Event::kSessionOpened);
  cluster.trap(to(cluster.standby()) && !from(cluster.leader()));
  cluster.sequencer().pause();

  EXPECT_TRUE(serves(cluster));
  EXPECT_EQ(cluster.count(Event::kSessionOpened), sessions + 1);
}

TEST(Progress, ALeaderKeepsItsOfficeWhenItIsTheLastToHearOfASequencerAfterAnOutage) {
  Cluster cluster;
  const View view = cluster.world().invariants.newest_view();
  const Filter sequencers = touching(cluster.sequencer(), cluster.standby());
  Trap& for_the_leader = cluster.trap(sequencers && touching(cluster.leader()));
  Trap& for_all = cluster.trap(sequencers);
  cluster.run_for(1s);
  for_all.lift();
  cluster.run_for(Settings().failure_timeout / 2);
  for_the_leader.lift();

  EXPECT_TRUE(serves(cluster));
  EXPECT_TRUE(cluster.world().invariants.only_leader_since(view));
}

TEST(Progress, ACandidateOutwaitsASlowDiskThatNoMajorityCanDoWithout) {
  Cluster cluster({.settings = {.group = {3}}});
  const ReplicaHost& candidate = cluster.follower(0);
  cluster.follower(1).slow_disk(4 * Settings().failure_timeout);
  const ViewNumber before = cluster.world().invariants.newest_view().number;
  cluster.leader().crash();

  cluster.run_until("it leads", [&] { return candidate.status().phase == Phase::kLeading; });
  EXPECT_EQ(candidate.status().hard_state.promised.number, before.next());
}

TEST(Progress, ACandidateThatDoubtsTheSequencersClockReplacesItInTheSameView) {
  Cluster cluster({.settings = {.clock_check_interval = 1s}});
  SequencerHost& doubted = cluster.sequencer();
  doubted.clock().set_rate(0.9, cluster.world().now());
  run_until_sprung(cluster, cluster.trap(from(cluster.leader()) && carrying<StartViewChange>()));
  cluster.leader().crash();
  const std::uint64_t views = cluster.count(Event::kViewStarted);

  cluster.run_until("it is replaced", [&] { return &cluster.sequencer() != &doubted; });
  EXPECT_EQ(cluster.count(Event::kViewStarted), views + 1);
}

TEST(Progress, AnOrderToReplaceASessionThatDoesNotExistDoesNotLieInWaitForIt) {
  Cluster cluster;
  const SessionNumber present = cluster.committed().prefix.session.number;
  cluster.sequencer().take_over(present.next());
  cluster.run_for(2s);

  cluster.standby().take_over(present);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.committed().prefix.session.number, present.next());
}

TEST(Progress, ANewcomerIsServedThoughAnotherClientKeepsTheQueueFull) {
  Cluster cluster(logging_reads(
      {.settings = {.max_unanswered_slots = 1, .flow = {.window = {4, 16}, .max_backlog = 128}},
       .sync_time = 50ms}));
  const NoFailover no_failover(cluster);
  ClientHost& glutton = cluster.add_client({.retry_for = 1h});
  for (int i = 0; i < 500; ++i) glutton.read(leases::Get{fmt::format("{:x>200}", i)});
  cluster.run_until("the backlog is full",
                    [&] { return cluster.sequencer().stats().refused_overloaded > 0; });

  // It has one attempt, since a retry might be lucky and come just as the queue moves.
  const TrueTime began = cluster.world().now();
  ClientHost& newcomer = cluster.add_client({.retry_for = 1h});
  cluster.trap(from(newcomer) && all_but_the_first_with("printer"));
  cluster.await(newcomer.read(leases::Get{"printer"}));
  EXPECT_LT(cluster.world().now() - began, 500ms);
}

TEST(Timeouts, GrowsFromANearMissButNotFromARealFaultAndSoonWearsOff) {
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
