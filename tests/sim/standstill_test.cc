// Lasting faults that leave three verified replicas and a sequencer able to reach each other.
#include "sim/matrix/faults.h"
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// One call after another for `length`, each of which must end `within` that time.
void expect_service(Cluster& cluster, Duration length, Duration within) {
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  for (const TrueTime end = cluster.world().now() + length; cluster.world().now() < end;) {
    const CallPtr call = client.write(leases::Acquire{fmt::format("{:x>200}", client.calls_begun()),
                                                      {},
                                                      {.ttl = 100ms, .value = Bytes(256, 'v')}});
    cluster.eventually(
        "a call ends", [&] { return call->ended(); }, within);
    cluster.run_for(10ms);
  }
}

// Makes one call after another for `length`, and gives the longest.
Duration longest_call(Cluster& cluster, Duration length) {
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  Duration longest{};
  for (const TrueTime end = cluster.world().now() + length; cluster.world().now() < end;) {
    const TrueTime began = cluster.world().now();
    const CallPtr call = client.acquire(fmt::format("probe/{}", began.count()), {.ttl = 100ms});
    cluster.eventually(
        "a call ends", [&] { return call->ended(); }, 120s);
    longest = std::max(longest, cluster.world().now() - began);
    cluster.run_for(10ms);
  }
  return longest;
}

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// The link is never up for as long as a commit takes, so it passes heartbeats but loses every
// answer.
TEST(Standstill, AFrontendLeavesALinkThatFlapsInStepWithItsCalls) {
  Cluster cluster;
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(5ms);
  cluster.trap(from(cluster.sequencer()) && with_clients());
  const Filter down{[&](const Packet&) { return cluster.world().now() % 23ms >= 4ms; }};
  cluster.trap(touching(cluster.sequencer()) && touching(cluster.standby()) && down);
  expect_service(cluster, 8s, 5s);
}

// The link is never silent for long enough that the standby's reply would begin a detour.
TEST(Standstill, AProxyTakesADetourOnceItsFlappingLinkHasLostEveryCall) {
  for (const Duration phase : {0ms, 3ms, 6ms}) {
    Cluster cluster({.proxies = 2});
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(147ms);
    const Filter is_down{
        [&](const Packet&) { return (cluster.world().now() + phase) % 410ms < 305ms; }};
    cluster.trap(touching(cluster.proxies()[0]) && touching(cluster.sequencer()) && is_down);
    cluster.trap(with_clients() && !touching(cluster.proxies()[0]));
    expect_service(cluster, 10s, 5s);
  }
}

// The link is down for just long enough that a detour begins, and up for less than a commit takes.
TEST(Standstill, AProxyKeepsItsDetourWhileItsLinkFlaps) {
  for (const Duration down : {310ms, 330ms, 345ms}) {
    Cluster cluster({.proxies = 2});
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(147ms);
    const Filter is_down{
        [&](const Packet&) { return cluster.world().now() % (102ms + down) >= 102ms; }};
    cluster.trap(touching(cluster.proxies()[0]) && touching(cluster.sequencer()) && is_down);
    cluster.trap(with_clients() && !touching(cluster.proxies()[0]));
    expect_service(cluster, 8s, 5s);
  }
}

TEST(Standstill, ANewcomerIsAdmittedThoughTheMajorityNeedsASlowDisk) {
  for (const Duration write_time : {60ms, 120ms, 250ms}) {
    Cluster cluster;
    ReplicaHost& newcomer = cluster.follower(3);
    newcomer.wipe();
    cluster.follower(2).crash();
    cluster.follower(1).slow_disk(write_time);
    expect_service(cluster, 2s, 2s);
    const NoFailover no_failover(cluster, {Reason::kReplicaRejoined});
    newcomer.start();
    expect_service(cluster, 5s, 3s);
    EXPECT_TRUE(newcomer.status().voting);
  }
}

TEST(Standstill, AFastDiskWhoseVotesAreLostDoesNotHurryASlowOne) {
  for (const bool only_votes : {false, true}) {
    Cluster cluster;
    cluster.follower(2).crash();
    const Filter link =
        touching(cluster.follower(3)) && touching(cluster.sequencer(), cluster.standby());
    cluster.trap(only_votes ? link && carrying<Votes>() : link);
    cluster.follower(1).slow_disk(500ms);
    expect_service(cluster, 20s, kProgressBound);
  }
}

TEST(Standstill, ALeaderWhoseDiskHangsStepsDownThoughItHearsOnlyTwoFollowers) {
  Cluster cluster;
  cluster.follower(2).crash();
  cluster.trap(touching(cluster.leader()) && touching(cluster.follower(3)));
  cluster.run_for(1s);
  cluster.leader().slow_disk(1h);
  expect_service(cluster, 5s, kProgressBound);
}

TEST(Standstill, ALeaderWhoseDiskIsSlowStepsDownThoughItHearsOnlyOneFollower) {
  Cluster cluster({.settings = {.group = {3}}});
  cluster.trap(touching(cluster.leader()) && touching(cluster.follower(1)));
  cluster.leader().slow_disk(1200ms);
  cluster.run_for(5s);
  expect_service(cluster, 2s, 100ms);
}

TEST(Standstill, ALeaderWhoseSnapshotHangsStepsDownThoughItHearsOnlyTwoFollowers) {
  Plan plan{.settings = {.snapshot_after_bytes = 16 << 10, .log_tail_bytes = 0}};
  plan.layout.segment_bytes = 16 << 10;
  plan.layout.max_segments = 8;
  Cluster cluster(plan);
  cluster.follower(2).crash();
  cluster.trap(touching(cluster.leader()) && touching(cluster.follower(3)));
  cluster.leader().slow_snapshots(1h);
  expect_service(cluster, 8s, kProgressBound);
}

TEST(Standstill, ANewcomerThatIsFarAwayIsAdmitted) {
  Cluster cluster;
  ReplicaHost& far = cluster.follower(3);
  cluster.world().network.delay(touching(far), 15ms);
  cluster.run_for(1s);
  ASSERT_TRUE(far.status().voting);
  const NoFailover no_failover(cluster, {Reason::kReplicaRejoined});
  far.wipe();
  far.start();
  cluster.run_for(5s);
  EXPECT_TRUE(far.status().voting);
}

TEST(Standstill, TheWaitForANewcomerIsNotTakenForAStall) {
  for (const Duration round_trip : {150ms, 200ms, 300ms, 390ms}) {
    SCOPED_TRACE(fmt::format("round trip {} ms", round_trip / 1ms));
    Cluster cluster;
    ReplicaHost& far = cluster.follower(3);
    cluster.world().network.delay(touching(far), round_trip / 2);
    cluster.run_for(1s);
    const NoFailover no_failover(cluster, {Reason::kReplicaRejoined});
    far.wipe();
    far.start();
    EXPECT_LT(seconds(longest_call(cluster, 10s)), 1);
    EXPECT_TRUE(far.status().voting);
  }
}

TEST(Standstill, ANewcomerThatNeverShowsUpDoesNotShieldAStuckLeader) {
  Cluster cluster;
  ReplicaHost& far = cluster.follower(3);
  cluster.world().network.delay(touching(far), 190ms);
  cluster.trap(to(far) && carrying<StartViewChange>());
  far.wipe();
  far.start();
  cluster.run_for(5s);
  ASSERT_GT(cluster.count(Reason::kReplicaRejoined), 1);
  cluster.leader().block_executor(true);
  EXPECT_LT(seconds(longest_call(cluster, 3s)), 2);
}

TEST(Standstill, AnOutageWithoutElectionsEarnsASlowDiskNoLongerTimeout) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  cluster.follower(3).slow_disk(5s);
  longest_call(cluster, 12s);
  const SequencerHost& first = cluster.sequencer();
  const SequencerHost& second = cluster.standby();
  Trap& outage = cluster.trap(touching(first, second) && !with_clients() &&
                              !(touching(first) && touching(second)));
  cluster.run_for(30s);
  cluster.trap(to(second) && carrying<Votes>());
  outage.lift();
  EXPECT_LT(seconds(longest_call(cluster, 3s)), 2);
}

TEST(Standstill, OneFollowersSlowDiskDoesNotShieldAStuckLeader) {
  Cluster cluster;
  cluster.follower(3).slow_disk(10s);
  EXPECT_LT(seconds(longest_call(cluster, 12s)), 0.1);
  cluster.leader().block_executor(true);
  EXPECT_LT(seconds(longest_call(cluster, 3s)), 2);
}

TEST(Standstill, ANewcomerThatIsTooFarAwayToAdmitDoesNotHoldUpTheService) {
  Cluster cluster;
  ReplicaHost& far = cluster.follower(3);
  cluster.world().network.delay(touching(far), 250ms);
  far.wipe();
  far.start();
  cluster.run_for(5s);
  EXPECT_LT(seconds(longest_call(cluster, 10s)), 0.15);
}

TEST(Standstill, ANewcomerThatIsHalfASecondAwayIsAdmitted) {
  Cluster cluster;
  ReplicaHost& far = cluster.follower(3);
  cluster.world().network.delay(touching(far), 250ms);
  far.wipe();
  far.start();
  cluster.run_for(10s);
  ASSERT_GT(cluster.count(Reason::kReplicaRejoined), 0);
  EXPECT_TRUE(far.status().voting);
}

TEST(Standstill, FarNewcomersTakeOneViewEachAndDoNotHoldUpTheService) {
  for (const Duration round_trip : {410ms, 500ms, 1000ms, 3000ms}) {
    SCOPED_TRACE(fmt::format("round trip {} ms", round_trip / 1ms));
    Cluster cluster;
    const std::array far{&cluster.follower(2), &cluster.follower(3)};
    cluster.world().network.delay(touching(*far[0]), round_trip / 2);
    cluster.world().network.delay(touching(*far[1]) && !touching(*far[0]), round_trip * 3 / 4);
    cluster.run_for(2 * round_trip);
    const NoFailover no_failover(cluster, {Reason::kReplicaRejoined, Reason::kReplicaRejoined});
    for (ReplicaHost* replica : far) {
      replica->wipe();
      replica->start();
    }
    EXPECT_LT(seconds(longest_call(cluster, 5s + 15 * round_trip)), 0.15);
    for (const ReplicaHost* replica : far) EXPECT_TRUE(replica->status().voting);
  }
}

TEST(Standstill, AFarNewcomerIsAdmittedThoughEachViewBeginsSlowly) {
  Cluster cluster;
  ReplicaHost& far = cluster.follower(3);
  cluster.world().network.delay(touching(far), 250ms);
  far.wipe();
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(3s);
  far.start();
  cluster.run_for(1s);
  cluster.leader().hand_over();
  cluster.eventually(
      "it votes", [&] { return far.status().voting; }, 60s);
}

// The log grows by thousands of slots during each round trip, as it does at the peak.
TEST(Standstill, AFarReplicaIsVerifiedThoughTheLogGrowsFast) {
  for (const Duration round_trip : {300ms, 500ms}) {
    for (const bool wiped : {false, true}) {
      SCOPED_TRACE(fmt::format("round trip {} ms, wiped: {}", round_trip / 1ms, wiped));
      Cluster cluster({.settings = {.tick_interval = 200us}});
      ReplicaHost& far = cluster.follower(3);
      cluster.world().network.delay(touching(far), round_trip / 2);
      wiped ? far.wipe() : far.cut_power();
      far.start();
      cluster.eventually(
          "it votes", [&] { return far.status().voting; }, 20s);
    }
  }
}

TEST(Standstill, DisksThatStallTogetherCauseNoFailoverThoughAReplicaIsDead) {
  Cluster cluster;
  cluster.follower(3).crash();
  cluster.run_for(1s);
  const NoFailover no_failover(cluster);
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(4s);
  EXPECT_LT(seconds(longest_call(cluster, 1s)), 13);
}

TEST(Standstill, EquallySlowDisksAndLossCauseNoFailover) {
  for (const Duration write_time : {30ms, 100ms, 400ms, 1000ms, 2000ms}) {
    for (const bool one_is_dead : {false, true}) {
      Cluster cluster({.weather = {.loss = 0.01}});
      if (one_is_dead) cluster.follower(3).crash();
      cluster.run_for(1s);
      SCOPED_TRACE(fmt::format("{} s, {}", seconds(write_time), one_is_dead));
      const NoFailover no_failover(cluster);
      for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(write_time);
      longest_call(cluster, 10s);
    }
  }
}

bool serves_with_disks_that_take(Duration write_time, auto fault) {
  Cluster cluster;
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  cluster.await(client.acquire("first", {}));
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(write_time);
  cluster.run_for(30s);
  fault(cluster);
  const CallPtr call = client.acquire("second", {});
  cluster.run_for(90s);
  return call->ended();
}

TEST(Standstill, DisksThatAllTakeSixSecondsStillServe) {
  EXPECT_TRUE(serves_with_disks_that_take(6s, [](Cluster&) {}));
}

TEST(Standstill, DisksThatAllTakeNineSecondsServeThroughAFailover) {
  EXPECT_TRUE(serves_with_disks_that_take(9s, [](Cluster& it) { it.sequencer().crash(); }));
  EXPECT_TRUE(serves_with_disks_that_take(9s, [](Cluster& it) { it.leader().crash(); }));
}

// The fast disks have the session's opening entry long before it is committed.
TEST(Standstill, ThreeDisksThatTakeNineSecondsServeThroughAFailover) {
  EXPECT_TRUE(serves_with_disks_that_take(9s, [](Cluster& it) {
    for (ReplicaHost* fast : {&it.leader(), &it.follower(0)}) fast->slow_disk(1ms);
    it.sequencer().crash();
  }));
}

TEST(Standstill, DisksThatAllTakeElevenSecondsStillServe) {
  KNOWN_ISSUE(serves_with_disks_that_take(11s, [](Cluster&) {}));
}

void keep_restarting(Cluster& cluster, Server& server, Duration up, Duration down) {
  keep_interrupting(
      cluster.world(), up, down, [&server] { server.crash(); }, [&server] { server.start(); });
}

TEST(Standstill, ASequencerThatKeepsCrashingDoesNotWinEverySession) {
  Cluster cluster({.proxies = 2, .icmp = 1});
  cluster.world().network.delay(touching(cluster.leader()) && touching(cluster.standby()), 60ms);
  cluster.trap(from(cluster.sequencer()) && larger_than(400));
  keep_restarting(cluster, cluster.sequencer(), 20ms, 2ms);
  expect_service(cluster, 3s, kProgressBound);
}

TEST(Standstill, ACandidateWhoseDiskIsSlowYieldsToReplicasThatItCannotHear) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  ReplicaHost& leader = cluster.leader();
  leader.slow_disk(2400ms);
  cluster.follower(0).slow_disk(1h);
  cluster.trap(to(leader) && (from(cluster.follower(2)) || from(cluster.follower(3))));
  cluster.trap(from(cluster.sequencer()));
  expect_service(cluster, 3s, kProgressBound);
}

TEST(Standstill, ALeaderThatGetsNoLargeDatagramsStepsDownThoughANeededDiskIsSlow) {
  Cluster cluster;
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  ASSERT_TRUE(cluster.await(client.acquire("first", {}))->granted());
  ReplicaHost& slow = cluster.follower(0);
  ReplicaHost& dead = cluster.follower(1);
  cluster.trap(touching(cluster.leader()) && touching(cluster.follower(2)));
  dead.crash();
  slow.slow_disk(125ms);
  cluster.trap(to(cluster.leader()) && larger_than(400));
  const CallPtr call =
      client.acquire(std::string(200, 'n'), {.value = Bytes(leases::kMaxValue, 'v')});
  cluster.run_for(kProgressBound);
  EXPECT_TRUE(call->ended());
}

// The lost requests come back only after a round trip to their frontend.
TEST(Standstill, ALeaderThatGetsNoLargeDatagramsStepsDownThoughTheFrontendIsFarAway) {
  for (const Duration write_time : {0ms, 124ms}) {
    for (const Duration one_way : {30ms, 60ms, 110ms, 400ms}) {
      SCOPED_TRACE(fmt::format("writes of {} ms, {} ms away", write_time / 1ms, one_way / 1ms));
      Cluster cluster({.proxies = 1});
      ClientHost& client = cluster.add_client({.retry_for = 1h});
      cluster.trap(from(client) && !to(cluster.proxies()[0]));
      cluster.world().network.delay(touching(cluster.proxies()[0]) && !with_clients(), one_way);
      cluster.run_for(1s);
      ASSERT_TRUE(cluster.await(client.acquire("first", {}))->granted());
      ReplicaHost& slow = cluster.follower(0);
      ReplicaHost& dead = cluster.follower(1);
      cluster.trap(touching(cluster.leader()) && touching(cluster.follower(2)));
      dead.crash();
      slow.slow_disk(write_time);
      cluster.trap(to(cluster.leader()) && larger_than(400));
      const CallPtr call =
          client.acquire(std::string(200, 'n'), {.value = Bytes(leases::kMaxValue, 'v')});
      cluster.run_for(kProgressBound);
      EXPECT_TRUE(call->ended());
    }
  }
}

TEST(Standstill, ClientsLeaveASequencerThatCannotLearnThatItWasReplaced) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  SequencerHost& replaced = cluster.sequencer();
  SequencerHost& standby = cluster.standby();
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  Trap& elsewhere = cluster.trap(touching(client) && touching(standby));
  ASSERT_TRUE(cluster.await(client.acquire("first", {}))->granted());
  cluster.trap(touching(replaced) && touching(standby));
  cluster.trap(to(replaced) && carrying<SessionCommitted>());
  standby.take_over(replaced.status().session.number, Reason::kFailover);
  cluster.run_for(1s);
  ASSERT_TRUE(standby.active());
  const CallPtr call = client.acquire("second", {});
  elsewhere.lift();
  cluster.run_for(kProgressBound);
  EXPECT_TRUE(call->ended());
}

TEST(Standstill, TheBestLogIsPassedOverIfNobodyCanFetchIt) {
  Cluster cluster;
  ReplicaHost& holder = cluster.follower(0);
  ReplicaHost& leader = cluster.leader();
  cluster.follower(3).slow_disk(30ms);  // So it is never in the first quorum.
  cluster.trap(to(holder) && carrying<LogRequest>());
  cluster.settle();
  // Only the next leader has the entry that opens the next session.
  leader.pause();
  cluster.sequencer().crash();
  expect_service(cluster, 3s, kProgressBound);
}

TEST(Standstill, ALeaderThatHearsOnlyASequencerThatKeepsCrashingStepsDown) {
  Cluster cluster;
  cluster.trap(touching(cluster.leader()) && touching(cluster.standby()));
  cluster.trap(from(cluster.leader()) && to(cluster.sequencer()));
  keep_restarting(cluster, cluster.sequencer(), 39ms, 20ms);
  expect_service(cluster, 3s, kProgressBound);
}

// Each session answers its ticks, but ends before the standby's frontend has had a reply from it.
TEST(Standstill, ALeaderStepsDownThoughTheSequencerThatKeepsCrashingAnswersTicks) {
  for (const Duration down : {31ms, 70ms}) {
    Cluster cluster({.settings = {.sequencer_hosts = 2}});
    SequencerHost& crashing = cluster.sequencer();
    cluster.world().network.delay(touching(crashing) && touching(cluster.standby()), 20ms);
    cluster.trap(from(cluster.standby()) && to(cluster.leader()));
    cluster.trap(touching(crashing) && with_clients());
    keep_restarting(cluster, crashing, 30ms, down);
    expect_service(cluster, 3s, kProgressBound);
  }
}

// If the standby comes late, every replica has stepped down once in vain.
TEST(Standstill, ALeaderThatHasSteppedDownInVainDoesSoAgainForAStandbyThatReturns) {
  const auto longest = [](bool leader_is_deaf) {
    Cluster cluster({.settings = {.sequencer_hosts = 2}});
    SequencerHost& crashing = cluster.sequencer();
    SequencerHost& standby = cluster.standby();
    cluster.world().network.delay(touching(crashing) && touching(standby), 20ms);
    cluster.trap(touching(crashing) && with_clients());
    standby.crash();
    keep_restarting(cluster, crashing, 30ms, 31ms);
    cluster.run_for(10s);
    if (leader_is_deaf) cluster.trap(from(standby) && to(cluster.leader()));
    standby.start();
    return longest_call(cluster, 3s);
  };
  ASSERT_LT(longest(false), kProgressBound);
  EXPECT_TRUE(longest(true) < kProgressBound);
}

TEST(Standstill, EachLeaderStepsDownOnlyOnceForASoleSequencerThatKeepsCrashing) {
  Cluster cluster;
  cluster.standby().crash();
  keep_restarting(cluster, cluster.sequencer(), 100ms, 20ms);
  expect_service(cluster, 8s, 1s);
  EXPECT_LE(cluster.count(Event::kSteppedDown), cluster.replicas().size());
}

// After a failover for the frontends' sake, their next complaint waits for a backoff.
TEST(Standstill, ASecondSequencerThatGetsNoLargeDatagramsIsSoonReplacedToo) {
  const auto second_outage = [](Duration healthy_for) {
    Cluster cluster({.proxies = 3});
    ClientHost& client = cluster.add_client({.retry_for = 1h});
    const auto outage = [&](char name) {
      Trap& fault = cluster.trap(to(cluster.sequencer()) && larger_than(400));
      const TrueTime began = cluster.world().now();
      cluster.await(client.acquire(Bytes(250, name), {.value = Bytes(leases::kMaxValue, 'v')}));
      fault.lift();
      return cluster.world().now() - began;
    };
    outage('a');
    cluster.run_for(healthy_for);
    const Duration second = outage('b');
    EXPECT_EQ(cluster.count(Reason::kSequencerUnreachable), 2);
    return second;
  };
  ASSERT_LT(second_outage(4s), 2s);
  EXPECT_TRUE(second_outage(500ms) < 2s);
}

// The backoff has doubled by then.
TEST(Standstill, AThirdSequencerThatGetsNoLargeDatagramsIsSoonReplacedToo) {
  Cluster cluster({.proxies = 3});
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  Duration outage{};
  for (const char name : {'a', 'b', 'c'}) {
    Trap& fault = cluster.trap(to(cluster.sequencer()) && larger_than(400));
    const TrueTime began = cluster.world().now();
    cluster.await(client.acquire(Bytes(250, name), {.value = Bytes(leases::kMaxValue, 'v')}));
    fault.lift();
    outage = cluster.world().now() - began;
    cluster.run_for(100ms);
  }
  ASSERT_EQ(cluster.count(Reason::kSequencerUnreachable), 3);
  KNOWN_ISSUE(outage < 2s);
}

TEST(Standstill, AFastReplicaThatKeepsRebootingDoesNotHurryASlowOne) {
  for (std::size_t place = 0; place < 3; ++place) {
    Cluster cluster({.icmp = 1});
    ReplicaHost& rebooting = cluster.follower(place);
    cluster.follower(3).pause();
    cluster.leader().slow_disk(270ms);
    cluster.world().network.delay(to(rebooting), 120ms);
    keep_interrupting(
        cluster.world(), 47ms, 1ms, [&] { rebooting.cut_power(); }, [&] { rebooting.start(); });
    cluster.run_for(500ms);
    cluster.sequencer().crash();
    expect_service(cluster, 5s, kProgressBound);
  }
}

TEST(Standstill, ABareMajorityWithASlowDiskOutlastsServersThatKeepCrashing) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Cluster cluster({.seed = seed, .sequencers = 3, .weather = {.delay = 800us}, .icmp = 1});
    ReplicaHost& crashing = cluster.follower(2);
    cluster.world().network.delay(touching(crashing) && touching(cluster.follower(0)), 18ms);
    cluster.trap(to(crashing) && larger_than(100));
    cluster.follower(3).slow_disk(280ms);
    cluster.leader().slow_disk(1h);
    cluster.run_for(seed * 5ms);
    keep_restarting(cluster, crashing, 80ms, 130ms);
    cluster.run_for(60ms);
    keep_restarting(cluster, cluster.sequencer(), 520ms, 30ms);
    expect_service(cluster, 2s, kProgressBound);
  }
}

TEST(Standstill, AFastDiskThatIsFarAwayDoesNotHurryASlowOne) {
  for (const Duration distance : {110ms, 160ms, 210ms}) {
    Cluster cluster({.settings = {.group = {3}}});
    const Filter flapping{[&](const Packet&) { return cluster.world().now() % 66ms >= 26ms; }};
    cluster.trap(from(cluster.leader()) && to(cluster.follower(0)) && flapping);
    cluster.follower(1).slow_disk(250ms);
    cluster.run_for(200ms);
    cluster.world().network.delay(to(cluster.leader()), distance);
    keep_restarting(cluster, cluster.standby(), 1500ms, 6ms);
    expect_service(cluster, 5s, 5s);
  }
}

// A rebuild counts as work whether or not it gets on, and the followers are only a little ahead.
TEST(Standstill, ALeaderWhoseStateMachineIsStuckInARebuildIsReplaced) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 4 << 10, .log_tail_bytes = 0}});
  expect_service(cluster, 500ms, 1s);
  ReplicaHost& stuck = cluster.follower(0);
  stuck.block_executor(true);
  stuck.crash();
  stuck.start();
  cluster.run_for(500ms);
  cluster.leader().crash();
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("printer");
  cluster.run_for(kProgressBound);
  EXPECT_TRUE(call->granted());
}

// The other sequencer would have a majority of fast disks. Slots are still answered, so there is no
// stall to show that.
TEST(Standstill, ASequencerWhoseOnlyMajorityHasAVerySlowDiskMakesWayForABetterOne) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  ReplicaHost& slow = cluster.follower(3);
  SequencerHost& worse = cluster.sequencer();
  SequencerHost& better = cluster.standby();
  better.crash();
  slow.slow_disk(6s);
  cluster.trap(from(cluster.follower(2)) && (to(slow) || to(worse)));
  cluster.trap(from(better) && to(slow));
  cluster.leader().pause();
  longest_call(cluster, 1ms);
  better.start();
  cluster.run_for(1s);
  const Duration longest = longest_call(cluster, 1ms);

  worse.crash();
  cluster.run_for(kProgressBound);
  ASSERT_LT(longest_call(cluster, 1s), 1s);
  EXPECT_LE(longest, kProgressBound);
}

// One replica is paused, and the sequencer does not hear `hidden`. So it needs the slow disk.
struct NeedsASlowDisk {
  explicit NeedsASlowDisk(Duration write) {
    standby.crash();
    slow.slow_disk(write);
    cluster.trap(from(hidden) && to(cluster.sequencer()));
    cluster.follower(0).pause();
  }
  void start_standby() {
    longest_call(cluster, 1ms);
    standby.start();
    cluster.run_for(1s);
  }

  Cluster cluster{{.settings = {.sequencer_hosts = 2}}};
  std::array<ReplicaHost*, 2> fast{&cluster.leader(), &cluster.follower(1)};
  ReplicaHost& hidden = cluster.follower(2);
  ReplicaHost& slow = cluster.follower(3);
  SequencerHost& standby = cluster.standby();
};

TEST(Standstill, ALeaderThatNeedsAVerySlowDiskMakesWayForOneThatHearsAFasterMajority) {
  for (const Duration write : {3s, 6s}) {
    for (const std::size_t deaf : {0, 1}) {
      NeedsASlowDisk story(write);
      story.cluster.trap(from(story.hidden) && to(*story.fast[deaf]));
      story.start_standby();
      EXPECT_LE(longest_call(story.cluster, 1s), kProgressBound) << seconds(write) << " " << deaf;
    }
  }
}

// The hidden replica is elected. Its sessions lapse long before six writes would show a stall.
TEST(Standstill, ALeaderThatTheSequencerDoesNotHearStepsDownThoughADiskIsVerySlow) {
  for (const Duration write : {6s, 7s}) {
    NeedsASlowDisk story(write);
    EXPECT_LE(longest_call(story.cluster, 1ms), 8 * write);
  }
}

// No leader can do without the slow disk, but the standby's acknowledgements suggest that one can.
TEST(Standstill, ElectionsEndThoughANeededDiskTakesSixSecondsAndLinksAreBroken) {
  NeedsASlowDisk story(6s);
  Cluster& cluster = story.cluster;
  for (const ReplicaHost* deaf : story.fast) cluster.trap(from(story.hidden) && to(*deaf));
  story.start_standby();
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("printer");
  cluster.run_for(1min);
  const bool in_time = call->ended();
  cluster.calm();
  ASSERT_TRUE(cluster.await(call)->ended());
  KNOWN_ISSUE(in_time);
}

// The leader's state is sound, but has slots that only the laggards' votes could commit. So it
// cannot publish the new snapshot that they need.
TEST(Standstill, TwoLaggardsCatchUpFromALeaderWhoseSnapshotIsDamaged) {
  const auto serves = [](bool damaged) {
    Cluster cluster(
        {.settings = {
             .repair_window_slots = 8, .snapshot_after_bytes = 4 << 10, .log_tail_bytes = 0}});
    ReplicaHost& leader = cluster.leader();
    const std::array laggards{&cluster.follower(0), &cluster.follower(1)};
    const std::array others{&cluster.follower(2), &cluster.follower(3)};
    for (ReplicaHost* laggard : laggards) laggard->crash();
    expect_service(cluster, 1s, 1s);
    if (damaged) leader.damage_snapshots();
    for (ReplicaHost* other : others) other->crash();
    const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("printer");
    cluster.run_for(1s);
    for (ReplicaHost* laggard : laggards) laggard->start();
    cluster.run_for(kProgressBound);
    const bool in_time = call->ended();
    others[0]->start();
    EXPECT_TRUE(cluster.await(call)->granted());
    return in_time;
  };
  ASSERT_TRUE(serves(/*damaged=*/false));
  KNOWN_ISSUE(serves(/*damaged=*/true));
}

}  // namespace
}  // namespace tidelock::sim
