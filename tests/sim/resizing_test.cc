// Replicas join and leave a serving group.
#include "sim/resizing.h"

#include <thread>

#include "sim/holders.h"
#include "sim/sweep.h"
#include "sim/torn_changes.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

using nopaxos::ConfigRefusal;

Plan founded_by(std::uint8_t replicas) { return {.settings = {.group = {replicas}}}; }

CallPtr hold_for_long(Cluster& cluster, const Bytes& name) {
  return cluster.await(cluster.add_client({.retry_for = 1h}).acquire(name, {.ttl = 1h}));
}

bool commits_within_a_second(Cluster& cluster) {
  cluster.run_for(50ms);
  const nopaxos::Slot before = cluster.committed().end();
  cluster.run_for(1s);
  return cluster.committed().end() > before;
}

void make_leader(Cluster& cluster, nopaxos::ReplicaIndex place) {
  while (cluster.leader().index() != place) {
    ReplicaHost& leader = cluster.leader();
    leader.hand_over();
    run_until_deposed(cluster, leader);
    cluster.run_for(50ms);
  }
}

TEST(Resizing, FromThreeToSevenAndBackWithNoLapseAndNoFounderLeft) {
  Plan plan = founded_by(3);
  plan.proxies = 1;
  plan.settings.snapshot_after_bytes = 16 << 10;
  plan.settings.log_tail_bytes = 0;
  Cluster cluster(plan);
  const Holders holders(cluster, 6);
  const std::uint64_t sessions = cluster.count(Event::kSessionOpened);

  for (nopaxos::ReplicaIndex place = 3; place < 7; ++place) add_replica(cluster, place);
  EXPECT_EQ(committed_group(cluster).size(), 7U);
  EXPECT_GE(cluster.count(Event::kSnapshotFetched), 4U);
  for (nopaxos::ReplicaIndex place = 0; place < 4; ++place) {
    make_leader(cluster, place);
    remove_replica(cluster, place);
    cluster.run_for(1s);
  }

  EXPECT_EQ(committed_group(cluster).size(), 3U);
  EXPECT_EQ(holders.worst_standing(), client::Standing::kHeld);
  EXPECT_EQ(cluster.count(Event::kSessionOpened), sessions);
}

TEST(Resizing, FourVotersNeedThreeAndALearnerIsNoHelp) {
  Cluster cluster(founded_by(3));
  add_replica(cluster, 3);
  make_leader(cluster, 0);
  cluster.replicas()[1].crash();
  EXPECT_TRUE(commits_within_a_second(cluster));

  ASSERT_EQ(order_addition(cluster, 4), std::nullopt);
  cluster.run_until("it is a learner", [&] { return committed_group(cluster).has(4); });
  start_recruit(cluster, 4, Recruit::kEmptyDisk);
  const ReplicaHost& learner = cluster.replicas()[4];
  cluster.run_until("it is verified",
                    [&] { return learner.status().hard_state.trust == Trust::kVerified; });
  cluster.replicas()[2].crash();
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("printer", {.ttl = 1h});
  EXPECT_FALSE(commits_within_a_second(cluster));
  EXPECT_FALSE(call->ended());
}

TEST(Resizing, UnsafeChangesAreRefusedAndChangeNothing) {
  Cluster cluster(founded_by(5));
  make_leader(cluster, 0);
  nopaxos::Membership two_fewer = committed_group(cluster);
  two_fewer.voters[3] = two_fewer.voters[4] = false;
  EXPECT_EQ(order_group(cluster, two_fewer), ConfigRefusal::kUnsupported);
  nopaxos::Membership one_more = committed_group(cluster);
  one_more.voters[5] = true;
  EXPECT_EQ(order_group(cluster, one_more), ConfigRefusal::kUnsupported);

  cluster.replicas()[3].crash();
  cluster.replicas()[4].crash();
  cluster.run_for(200ms);
  EXPECT_EQ(order_removal(cluster, 1), ConfigRefusal::kNoMajority);
  EXPECT_TRUE(commits_within_a_second(cluster));
  EXPECT_FALSE(committed_group(cluster).has_changed());

  ASSERT_EQ(order_addition(cluster, 5), std::nullopt);
  EXPECT_EQ(order_removal(cluster, 4), ConfigRefusal::kUnderWay);
  cluster.run_for(200ms);
  EXPECT_EQ(order_removal(cluster, 4), ConfigRefusal::kUnderWay);
  EXPECT_EQ(order_addition(cluster, 6), ConfigRefusal::kUnderWay);
  for (const nopaxos::ReplicaIndex place : {5, 4, 3}) remove_replica(cluster, place);
  cluster.settle();
  EXPECT_EQ(order_removal(cluster, 2), ConfigRefusal::kUnsupported);
}

TEST(Resizing, ALeaderChangesNoMemberBeforeAMajorityHasVotedInItsView) {
  Cluster cluster(founded_by(5));
  ReplicaHost& first = cluster.leader();
  cluster.trap(carrying<nopaxos::SyncReply>(
      [](const nopaxos::SyncReply& reply) { return reply.vote.has_value(); }));
  for (ReplicaHost& replica : cluster.replicas()) {
    if (&replica != &cluster.follower(0)) replica.slow_disk(30ms);
  }
  first.hand_over();
  run_until_deposed(cluster, first);
  cluster.run_for(5ms);
  EXPECT_EQ(order_removal(cluster, first.index()), ConfigRefusal::kUnderWay);
}

TEST(Resizing, AChangeThatOnlyItsLeaderHasIsUndone) {
  Cluster cluster(founded_by(5));
  const CallPtr held = hold_for_long(cluster, "printer");
  ReplicaHost& leader = cluster.leader();
  Trap& starts = cluster.trap(from(leader) && carrying<nopaxos::StartView>());
  ASSERT_EQ(order_removal(cluster, cluster.follower(0).index()), std::nullopt);
  run_until_sprung(cluster, starts);
  cluster.run_for(5ms);
  EXPECT_EQ(leader.status().group.size(), 4U);
  leader.crash();
  run_until_deposed(cluster, leader);
  cluster.run_for(100ms);

  cluster.heal();
  cluster.settle();
  EXPECT_FALSE(leader.status().group.has_changed());
  EXPECT_TRUE(still_held(cluster, held));
}

TEST(Resizing, EverySizeResumesAfterAPowerCutWithOneCopyFromBeforeTheFirstChange) {
  Cluster cluster(founded_by(3));
  const ReplicaHost::DiskImage of_three = cluster.replicas()[0].copy_disk();
  for (nopaxos::ReplicaIndex place = 3; place < 7; ++place) {
    add_replica(cluster, place);
    const CallPtr held = hold_for_long(cluster, fmt::format("printer/{}", place));
    for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
    for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
    cluster.replicas()[0].roll_back(of_three);
    cluster.heal();
    cluster.settle();
    EXPECT_TRUE(still_held(cluster, held));
  }
}

TEST(Resizing, CopiesOfAllFoundersStartNoViewOnceTheyHearOfLaterMembers) {
  Cluster cluster(founded_by(3));
  std::vector<ReplicaHost::DiskImage> copies;
  for (const ReplicaHost& replica : cluster.replicas()) copies.push_back(replica.copy_disk());
  for (nopaxos::ReplicaIndex place = 3; place < 7; ++place) add_replica(cluster, place);
  const CallPtr held = hold_for_long(cluster, "printer");

  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  for (std::size_t place = 0; place < 3; ++place)
    cluster.replicas()[place].roll_back(copies[place]);
  Trap& promises = cluster.trap(carrying<nopaxos::WithGroup<nopaxos::DoViewChange>>());
  Trap& early = cluster.trap(carrying<nopaxos::Suspicion>());
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  for (ReplicaHost& replica : cluster.replicas()) replica.start();
  cluster.run_for(1s);
  EXPECT_TRUE(promises.sprung() && early.sprung());
  EXPECT_EQ(cluster.count(Event::kViewStarted), views);

  cluster.heal();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, held));
}

TEST(Resizing, RemovedMachinesThatKeepRunningCauseNoFailover) {
  Cluster cluster(founded_by(7));
  for (const nopaxos::ReplicaIndex place : {0, 1, 2, 3}) remove_replica(cluster, place);
  cluster.settle();
  const NoFailover no_failover(cluster);
  cluster.replicas()[0].crash();
  cluster.replicas()[0].start();
  EXPECT_EQ(Holders(cluster, 3).worst_standing(), client::Standing::kHeld);
}

// Replica 0 has every committed entry, but only the generations of the first view. With the removed
// machine of place 4, it would be a majority of the three that are left.
TEST(Resizing, ARemovedMachineAndALaggardStartNoViewThoughItsPlaceHasBeenFilled) {
  Plan plan = founded_by(5);
  plan.settings.snapshot_after_bytes = 1 << 10;
  plan.settings.log_tail_bytes = 0;
  Cluster cluster(plan);
  make_leader(cluster, 1);
  ReplicaHost& laggard = cluster.replicas()[0];
  cluster.trap(to(laggard) && carrying<nopaxos::StartView>());
  remove_replica(cluster, 4);
  cluster.replicas()[4].crash();
  cluster.run_for(100ms);
  ASSERT_EQ(order_addition(cluster, 4), std::nullopt);
  cluster.run_for(100ms);
  start_recruit(cluster, 4, Recruit::kOtherMachine);
  cluster.eventually("it is promoted", [&] { return committed_group(cluster).voters[4]; });
  for (const nopaxos::ReplicaIndex place : {2, 3}) remove_replica(cluster, place);
  cluster.eventually("the laggard has a snapshot",
                     [&] { return laggard.status().group.size() == 3; });
  laggard.crash();
  const CallPtr held = hold_for_long(cluster, "printer");

  cluster.calm();
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  cluster.replicas()[4].change_machine();
  cluster.replicas()[4].set_listed_group({});
  cluster.replicas()[4].start();
  laggard.start();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count(Event::kViewStarted), views);

  cluster.replicas()[4].change_machine();
  cluster.heal();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, held));
}

// A smaller group would tolerate fewer lost disks, and two voters not even a power cut.
TEST(Resizing, AReplacementNeverShrinksTheGroup) {
  for (const std::uint8_t size : {3, 5}) {
    Cluster cluster(founded_by(size));
    make_leader(cluster, 0);
    const nopaxos::ReplicaSet founders = committed_group(cluster).voters;
    cluster.replicas()[1].crash();
    cluster.run_for(200ms);
    ASSERT_EQ(order_addition(cluster, size, 1), std::nullopt);
    cluster.run_until("it is a learner", [&] { return committed_group(cluster).has(size); });
    start_recruit(cluster, size, Recruit::kEmptyDisk);
    cluster.run_until("the voters change",
                      [&] { return committed_group(cluster).voters != founders; });
    EXPECT_EQ(committed_group(cluster).size(), size + 1U);
  }
}

TEST(Resizing, ASpareThatDiesAsItVotesStopsNothing) {
  Cluster cluster(founded_by(3));
  make_leader(cluster, 0);
  cluster.replicas()[1].crash();
  cluster.run_for(200ms);
  ASSERT_EQ(order_addition(cluster, 3, 1), std::nullopt);
  cluster.run_until("it is a learner", [&] { return committed_group(cluster).has(3); });
  start_recruit(cluster, 3, Recruit::kEmptyDisk);
  cluster.run_until("it votes", [&] { return committed_group(cluster).voters[3]; });
  cluster.replicas()[3].crash();
  KNOWN_ISSUE(commits_within_a_second(cluster));
}

TEST(Resizing, AListThatDropsTheRecordOfProxiesIsRefused) {
  Cluster cluster(founded_by(3));
  make_leader(cluster, 0);
  const auto order_record = [&](const Bytes& record) {
    cluster.run_for(500ms);
    nopaxos::ClusterConfig next = cluster.leader().replica().config();
    ++next.number;
    nopaxos::Membership& group = next.members.group = committed_group(cluster);
    group.version = std::max(group.version.next(), {cluster.world().date().value});
    next.members.proxy_record() = record;
    return cluster.leader().reconfigure(next);
  };
  ASSERT_EQ(order_record("one"), std::nullopt);
  EXPECT_EQ(order_record(""), nopaxos::ConfigRefusal::kUnsupported);
  EXPECT_EQ(order_record("two"), std::nullopt);
}

void sweep_changes(std::string_view trial, std::uint64_t seeds) {
#ifdef __SANITIZE_ADDRESS__
  seeds /= 15;
#endif
  const unsigned cores = std::clamp(std::thread::hardware_concurrency(), 1U, 2U);
  const Sweep result = sweep(1, seeds, cores, 1, std::string(trial));
  for (const auto& [seed, violation] : result.violations) {
    ADD_FAILURE() << "tidelock-sim --trial '" << trial << "' --seed " << seed << "\n" << violation;
  }
  EXPECT_GT(result.probes["learner promoted"], seeds / 2);
  EXPECT_GT(result.probes["voter removed"], seeds / 2);
}

TEST(Sweep, AGroupThatIsResizedDuringStormsKeepsEveryPromise) {
  sweep_changes(kResizingTrial, 300);
}

TEST(Sweep, SparesThatStepInDuringStormsKeepEveryPromise) { sweep_changes(kReplacingTrial, 90); }

TEST(Sweep, InterruptedChangesOfMembersLoseNothing) { sweep_changes(kTornChangesTrial, 75); }

}  // namespace
}  // namespace tidelock::sim
