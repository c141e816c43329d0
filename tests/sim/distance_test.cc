// Replicas that are far from each other, with the shipped timeouts.
#include <algorithm>
#include <string>

#include "sim/story.h"
#include "sim/workload.h"

namespace tidelock::sim {
namespace {

bool a_call_ends_in_time(Cluster& cluster) {
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("scanner");
  const TrueTime deadline = cluster.world().now() + kProgressBound;
  while (!call->ended() && cluster.world().now() < deadline) cluster.run_for(10ms);
  return call->ended();
}

Plan with_short_log(std::uint8_t replicas, Duration failure_timeout = 50ms) {
  return {.settings = {.group = {replicas},
                       .failure_timeout = failure_timeout,
                       .repair_window_slots = 8,
                       .snapshot_after_bytes = 64 << 10,
                       .log_tail_bytes = 0},
          .ballast = 200};
}

bool a_far_replica_catches_up(const Plan& plan, Duration round_trip) {
  Cluster cluster(plan);
  ReplicaHost& far = cluster.follower(1);
  far.crash();
  ClientHost& ada = cluster.add_client();
  const nopaxos::Slot left_at = cluster.leader().status().end;
  const auto has_the_log = [&](ReplicaHost& peer) {
    return &peer != &far && peer.status().trimmed <= left_at;
  };
  for (int name = 0; std::ranges::any_of(cluster.replicas(), has_the_log); ++name) {
    cluster.await(ada.acquire(std::to_string(name), {.value = Bytes(200, 'v')}));
  }
  cluster.world().network.delay(touching(far), round_trip / 2);
  far.start();
  cluster.run_for(5s);
  return far.status().events[Event::kSnapshotFetched] > 0 &&
         far.status().durable > cluster.leader().status().trimmed;
}

// Each donor's answer comes after the next has been asked.
TEST(Distance, AFarReplicaFetchesASnapshot) {
  for (const std::uint8_t replicas : {3, 5}) {
    for (const Duration round_trip : {25ms, 35ms, 70ms, 150ms}) {
      SCOPED_TRACE(fmt::format("{} replicas, round trip {} ms", replicas, round_trip / 1ms));
      EXPECT_TRUE(a_far_replica_catches_up(with_short_log(replicas), round_trip));
    }
  }
}

// Requests that are still on their way make the donor lend a later snapshot than it first offered.
TEST(Distance, AFarReplicaFollowsItsDonorToALaterSnapshot) {
  Plan plan = with_short_log(5, 200ms);
  for (plan.seed = 0; plan.seed < 10; ++plan.seed) {
    EXPECT_TRUE(a_far_replica_catches_up(plan, 400ms)) << plan.seed;
  }
}

TEST(Distance, AReplicaThatIsOverFourTimeoutsAwayFetchesASnapshot) {
  bool always = true;
  for (const Duration round_trip : {210ms, 300ms, 400ms}) {
    ASSERT_TRUE(a_far_replica_catches_up(with_short_log(5, 200ms), round_trip));
    always = always && a_far_replica_catches_up(with_short_log(5), round_trip);
  }
  EXPECT_TRUE(always);
}

Plan with_timeout(Duration failure_timeout) {
  return {.settings = {.failure_timeout = failure_timeout}};
}

// A leader renews its view only if a majority has answered just now.
TEST(Distance, AnEmptiedReplicaIsAdmittedThoughAllAreFarApart) {
  const auto admitted = [](Duration failure_timeout) {
    Cluster cluster(with_timeout(failure_timeout));
    cluster.world().network.delay(carrying<nopaxos::Sync>() || carrying<nopaxos::SyncReply>(),
                                  30ms);
    cluster.run_for(1s);
    ReplicaHost& emptied = cluster.follower(0);
    emptied.wipe();
    emptied.start();
    cluster.run_for(10s);
    return emptied.status().voting;
  };
  ASSERT_TRUE(admitted(300ms));
  EXPECT_TRUE(admitted(50ms));
}

bool elects_with_a_far_replica(Duration round_trip, Duration failure_timeout) {
  Cluster cluster(with_timeout(failure_timeout));
  cluster.world().network.delay(touching(cluster.follower(3)), round_trip / 2);
  cluster.run_for(1s);
  cluster.follower(0).crash();
  cluster.leader().crash();
  return a_call_ends_in_time(cluster);
}

// An election takes two round trips.
TEST(Distance, AnElectionThatNeedsAFarReplicaEnds) {
  ASSERT_TRUE(elects_with_a_far_replica(150ms, 500ms));
  EXPECT_TRUE(elects_with_a_far_replica(150ms, 50ms));
}

TEST(Distance, AnElectionEndsThoughANeededReplicaIsOverTenTimeoutsAway) {
  ASSERT_TRUE(elects_with_a_far_replica(600ms, 500ms));
  EXPECT_TRUE(elects_with_a_far_replica(600ms, 50ms));
}

// The replicas are that far from each other, and from the sequencers.
void spread_out(Cluster& cluster, Duration round_trip) {
  Filter far = touching(cluster.leader());
  for (ReplicaHost& replica : cluster.replicas()) far = far || touching(replica);
  cluster.world().network.delay(far, round_trip / 2);
  cluster.run_for(5s);
}

TEST(Distance, AGroupThatIsSpreadOutSurvivesOneFaultAtATime) {
  for (const std::uint8_t replicas : {3, 5}) {
    for (const Duration round_trip : {40ms, 70ms, 130ms, 300ms}) {
      SCOPED_TRACE(fmt::format("{} replicas, round trip {} ms", replicas, round_trip / 1ms));
      Cluster cluster({.settings = {.group = {replicas}}});
      spread_out(cluster, round_trip);

      SequencerHost& sequencer = cluster.sequencer();
      sequencer.crash();
      ASSERT_TRUE(a_call_ends_in_time(cluster));
      sequencer.start();
      cluster.run_for(5s);

      ReplicaHost& leader = cluster.leader();
      leader.crash();
      ASSERT_TRUE(a_call_ends_in_time(cluster));

      leader.wipe();
      leader.start();
      cluster.run_for(10s);
      EXPECT_TRUE(leader.status().voting);
      const NoFailover steady(cluster);
      EXPECT_TRUE(a_call_ends_in_time(cluster));
    }
  }
}

bool failovers_end_with_far_sequencers(Duration round_trip, Duration failure_timeout) {
  Cluster cluster({.settings = {.group = {3}, .failure_timeout = failure_timeout}});
  cluster.world().network.delay(touching(cluster.sequencer()) || touching(cluster.standby()),
                                round_trip / 2);
  cluster.run_for(5s);
  SequencerHost& first = cluster.sequencer();
  first.crash();
  cluster.run_for(1s);
  first.start();
  cluster.run_for(5s);
  const std::uint64_t stalls = cluster.count(nopaxos::Reason::kNoAnswers);
  cluster.run_for(5s);
  return cluster.count(nopaxos::Reason::kNoAnswers) == stalls;
}

// A young session's short ticks must not be answered in bursts.
TEST(Distance, FailoversEndThoughTheSequencersAreFar) {
  for (const Duration round_trip : {200ms, 250ms, 350ms}) {
    EXPECT_TRUE(failovers_end_with_far_sequencers(round_trip, 50ms)) << round_trip / 1ms;
  }
}

// A session's first answer takes longer than a stall does on a LAN.
TEST(Distance, FailoversEndThoughTheSequencersAreVeryFar) {
  bool always = true;
  for (const Duration round_trip : {400ms, 500ms, 600ms, 700ms}) {
    ASSERT_TRUE(failovers_end_with_far_sequencers(round_trip, 500ms));
    always = always && failovers_end_with_far_sequencers(round_trip, 50ms);
  }
  EXPECT_TRUE(always);
}

// Its round trip is not added to any timeout.
TEST(Distance, AFarReplicaThatIsNotNeededDelaysNoFailover) {
  const auto outage = [](Duration round_trip) {
    Cluster cluster;
    cluster.world().network.delay(touching(cluster.follower(3)), round_trip / 2);
    cluster.run_for(5s);
    cluster.trap(from(cluster.sequencer()) && carrying<nopaxos::Stamp>());
    const TrueTime began = cluster.world().now();
    EXPECT_TRUE(a_call_ends_in_time(cluster));
    return cluster.world().now() - began;
  };
  EXPECT_LT(outage(300ms), outage(2ms) + 100ms);
}

// Each of the leaders measures the long round trips, and then goes on as a follower.
TEST(Distance, LinksThatAreNearAgainDelayNoFailover) {
  Cluster cluster;
  Trap& far = cluster.world().network.delay(!with_clients(), 100ms);
  cluster.run_for(5s);
  for (int leaders = 0; leaders < 3; ++leaders) {
    ReplicaHost& leader = cluster.leader();
    leader.pause();
    run_until_deposed(cluster, leader);
    leader.resume();
    cluster.run_for(2s);
  }
  far.lift();
  cluster.run_for(10s);
  cluster.leader().pause();
  const TrueTime began = cluster.world().now();
  ASSERT_TRUE(a_call_ends_in_time(cluster));
  EXPECT_LT((cluster.world().now() - began) / 1ms, 100);
}

// The others are near each other, so the leader must not allow for all of its own distance.
TEST(Distance, ALeaderThatAloneHasGrownFarDelaysNoFailover) {
  const auto back_in_two_seconds = [](Duration round_trip) {
    Cluster cluster;
    ReplicaHost& leader = cluster.leader();
    for (Duration grown{}; grown < round_trip; grown += 25ms) {
      cluster.world().network.delay(touching(leader), 12500us);
      cluster.run_for(1s);
    }
    EXPECT_EQ(&cluster.leader(), &leader);
    cluster.trap(to(leader) && carrying<nopaxos::Stamp>());
    const TrueTime began = cluster.world().now();
    EXPECT_TRUE(a_call_ends_in_time(cluster));
    return cluster.world().now() - began < 2s;
  };
  ASSERT_TRUE(back_in_two_seconds(0ms));
  EXPECT_TRUE(back_in_two_seconds(200ms));
}

// The far replica's votes become needed, though the faulty one still answers heartbeats promptly.
TEST(Distance, AGroupOfThreeWithAFarReplicaSoonReplacesALeaderThatGetsNoLargeDatagrams) {
  const auto outage = [](Duration round_trip) {
    Cluster cluster({.seed = 1, .settings = {.group = {3}}});
    cluster.world().network.delay(touching(cluster.follower(0)), round_trip / 2);
    cluster.run_for(5s);
    cluster.trap(to(cluster.leader()) && larger_than(400));
    const TrueTime began = cluster.world().now();
    const CallPtr call = cluster.add_client({.retry_for = 1h})
                             .acquire(Bytes(250, 'n'), {.value = Bytes(leases::kMaxValue, 'v')});
    cluster.eventually(
        "the call ends", [&] { return call->ended(); }, 30s);
    return cluster.world().now() - began;
  };
  ASSERT_LT(outage(30ms), 2s);
  EXPECT_TRUE(std::max({outage(120ms), outage(150ms), outage(200ms)}) < 2s);
}

// After a power cut the view needs every replica.
TEST(Distance, AGroupWithAFarReplicaResumesAfterAPowerCut) {
  Cluster cluster;
  cluster.world().network.delay(touching(cluster.follower(1)), 75ms);
  cluster.run_for(1s);
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  for (ReplicaHost& replica : cluster.replicas()) replica.start();
  EXPECT_TRUE(a_call_ends_in_time(cluster));
}

TEST(Distance, AStallOfTheNetworkDoesNotPassForIt) {
  for (const bool of_sequencer : {false, true}) {
    for (Duration stall = 1100ms; stall < 3s; stall += 510ms) {
      Cluster cluster;
      cluster.run_for(600ms);
      Trap& all = cluster.trap({[](const Packet&) { return true; }});
      cluster.run_for(stall);
      all.release();
      cluster.await(cluster.add_client().acquire("printer"));
      cluster.run_for(10ms);
      const TrueTime began = cluster.world().now();
      of_sequencer ? cluster.sequencer().pause() : cluster.leader().pause();
      run_until_counted(cluster, Event::kViewStarted);
      EXPECT_LE((cluster.world().now() - began) / 1ms, 55) << stall / 1ms;
    }
  }
}

}  // namespace
}  // namespace tidelock::sim
