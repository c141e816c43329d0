// Outages in which every sound majority needs a slow disk, or a faulty one needs a slower disk.
#include "sim/story.h"
#include "sim/workload.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

// Each story is told with several seeds, so that no one timing decides it.
constexpr std::uint64_t kDiskSeeds = 3;

// Whether a call whose stamp nearly fills a datagram ends as soon as P5b promises.
bool large_call_ends_in_time(Cluster& cluster) {
  const std::vector<Bytes> names{Bytes(232, 'a'), Bytes(232, 'b'), Bytes(232, 'c')};
  const CallPtr call = cluster.add_client({.retry_for = 1h})
                           .acquire_all(names, {.value = Bytes(leases::kMaxValue, 'v')});
  const TrueTime deadline = cluster.world().now() + kProgressBound;
  while (!call->ended() && cluster.world().now() < deadline) cluster.run_for(10ms);
  return call->ended();
}

bool large_call_ends_soon(Cluster& cluster) {
  return large_call_ends_in_time(cluster) || large_call_ends_in_time(cluster);
}

// The log is trimmed so often that a replica which falls behind soon needs a snapshot.
Plan with_short_log(std::uint64_t seed, std::size_t leases) {
  Plan plan{.seed = seed, .clients = 2, .names = 3, .think_time = 10ms, .ballast = leases};
  plan.settings.snapshot_after_bytes = 4 << 10;
  plan.settings.log_tail_bytes = 512;
  plan.settings.sequencer_hosts = 2;
  return plan;
}

void fall_behind(Cluster& cluster, ReplicaHost& replica, Duration by) {
  replica.pause();
  cluster.run_for(by);
  replica.resume();
}

// The first candidate hears one sound replica and one very slow disk. While it waits for that disk
// it keeps the sound replica's promise, without which the other two cannot elect anyone.
TEST(NeededDisk, ACandidateThatNeedsAVerySlowDiskMakesWayForOneThatDoesNot) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster({.seed = seed});
    ReplicaHost& leader = cluster.leader();
    cluster.follower(3).slow_disk(8600ms);
    cluster.await(cluster.add_client().acquire("printer"));
    cluster.run_for(10s);
    cluster.trap(touching(cluster.follower(0), cluster.follower(3)) &&
                 touching(leader, cluster.follower(2)));
    leader.crash();
    cluster.run_for(100ms);
    leader.start();
    late += large_call_ends_in_time(cluster) ? 0 : 1;
  }
  EXPECT_EQ(late, 0);
}

// A candidate gives way only once in 64 s, unless that helped.
TEST(NeededDisk, TheSameCandidateMakesWayInASecondOutage) {
  Cluster cluster({.seed = 1});
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& slow = cluster.follower(3);
  const Filter split = touching(cluster.follower(0), slow) && touching(leader, cluster.follower(2));
  const auto restart_leader = [&] {
    ReplicaHost& replica = cluster.leader();
    replica.crash();
    cluster.run_for(100ms);
    replica.start();
  };
  slow.slow_disk(8600ms);
  cluster.await(cluster.add_client().acquire("printer"));
  cluster.run_for(10s);
  Trap& first_cut = cluster.trap(split);
  restart_leader();
  ASSERT_TRUE(large_call_ends_in_time(cluster));
  first_cut.lift();
  cluster.run_for(5s);
  for (int restarts = 0; restarts < 5 && &cluster.leader() != &leader; ++restarts) {
    restart_leader();
    cluster.run_for(4s);
  }
  ASSERT_EQ(&cluster.leader(), &leader);

  cluster.trap(split);
  restart_leader();
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("scanner");
  cluster.run_for(kProgressBound);
  const bool in_time = call->ended();
  cluster.eventually(
      "the call ends", [&] { return call->ended(); }, 60s);
  EXPECT_TRUE(in_time);
}

// The sound sequencer needs the slow disk's vote, and is replaced before that disk has written a
// snapshot. The faulty one gets small calls committed without it, so it then needs a newer
// snapshot.
TEST(NeededDisk, ASoundSequencerIsKeptWhileANeededReplicaWritesASnapshot) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster(with_short_log(seed, 200));
    const Workload workload(cluster);
    cluster.run_for(500ms);
    ReplicaHost& slow = cluster.follower(3);
    SequencerHost& faulty = cluster.sequencer();
    slow.slow_disk(130ms);
    cluster.follower(0).crash();
    cluster.trap(touching(cluster.standby()) && touching(cluster.leader(), faulty));
    cluster.trap(from(faulty) && to(slow));
    fall_behind(cluster, slow, 500ms);
    cluster.trap(from(faulty) && (with_clients() || larger_than(900)));
    late += large_call_ends_in_time(cluster) ? 0 : 1;
  }
  EXPECT_EQ(late, 0);
}

// The same, but a snapshot takes longer than the leader waits. No such call can end in 10 s, so
// this one is given the time for several snapshots.
TEST(NeededDisk, ALongSnapshotDoesNotCostTheSoundSequencerItsOffice) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster(with_short_log(seed, 800));
    const Workload workload(cluster);
    cluster.run_for(500ms);
    ReplicaHost& slow = cluster.follower(3);
    SequencerHost& faulty = cluster.sequencer();
    slow.slow_disk(130ms);
    cluster.follower(0).crash();
    cluster.trap(touching(cluster.standby()) && touching(cluster.leader(), faulty));
    cluster.trap(from(faulty) && to(slow));
    fall_behind(cluster, slow, 500ms);
    cluster.trap(from(faulty) && (with_clients() || larger_than(900)));
    const std::vector<Bytes> names{Bytes(232, 'a'), Bytes(232, 'b'), Bytes(232, 'c')};
    const CallPtr call = cluster.add_client({.retry_for = 1h})
                             .acquire_all(names, {.value = Bytes(leases::kMaxValue, 'v')});
    const TrueTime deadline = cluster.world().now() + 60s;
    while (!call->ended() && cluster.world().now() < deadline) cluster.run_for(10ms);
    ASSERT_GT(cluster.count(Event::kSnapshotFetched), 0U);
    EXPECT_TRUE(call->ended()) << seed;
  }
}

// A replica with a slow disk becomes needed, because the donor of its snapshot has just died.
// The history is short, so that the leases alone decide how long a snapshot takes.
struct DeadDonor {
  // A replica that is publishing a snapshot of its own takes no offer, so its fetch may begin late.
  enum class Death { kAfterAFixedTime, kDuringTheFetch, kBeforeTheFetch };

  static Plan plan_for(std::uint64_t seed, std::size_t leases) {
    Plan plan = with_short_log(seed, leases);
    plan.limits.max_changes = 8;
    return plan;
  }

  DeadDonor(std::uint64_t seed, std::size_t leases) : DeadDonor(plan_for(seed, leases)) {}
  explicit DeadDonor(const Plan& plan, Death death = Death::kAfterAFixedTime) : cluster(plan) {
    cluster.run_for(500ms);
    slow.slow_disk(260ms);
    cluster.follower(0).crash();
    fall_behind(cluster, slow, 8s);
    if (death != Death::kBeforeTheFetch) cluster.run_for(1500ms);
    if (death == Death::kDuringTheFetch && slow.status().fetched_percent == 0) {
      cluster.run_until("the fetch begins", [&] { return slow.status().fetched_percent > 0; });
      cluster.run_for(1s);
    }
    cluster.follower(1).crash();
  }

  Cluster cluster;
  const Workload workload{cluster};
  ReplicaHost& slow = cluster.follower(3);
};

// One snapshot is written in time, but two are not. So no failover may make the first useless.
TEST(NeededDisk, AReplicaThatIsNeededFinishesTheSnapshotOfADeadDonor) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    DeadDonor story(seed, 400);
    EXPECT_TRUE(large_call_ends_in_time(story.cluster)) << seed;
    EXPECT_EQ(story.slow.status().events[Event::kSnapshotFetched], 1) << seed;
  }
}

TEST(NeededDisk, AReplicaThatIsNeededDoesNotFinishAnOutdatedSnapshotFirst) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    DeadDonor story(seed, 250);
    story.cluster.sequencer().crash();
    EXPECT_TRUE(large_call_ends_in_time(story.cluster)) << seed;
  }
}

TEST(NeededDisk, ADeadDonorsSnapshotThatIsOnlyJustWrittenInTimeDelaysNoCall) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    DeadDonor story(DeadDonor::plan_for(seed, 550), DeadDonor::Death::kDuringTheFetch);
    EXPECT_TRUE(large_call_ends_in_time(story.cluster)) << seed;
    EXPECT_EQ(story.slow.status().events[Event::kSnapshotFetched], 1) << seed;
  }
}

// Without a head start, the same snapshot takes too long.
TEST(NeededDisk, ASnapshotThatIsBegunOnlyOnceItIsNeededDelaysNoCall) {
  using enum DeadDonor::Death;
  std::uint64_t late = 0;
  for (const DeadDonor::Death death : {kAfterAFixedTime, kBeforeTheFetch}) {
    for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
      DeadDonor story(DeadDonor::plan_for(seed, 550), death);
      if (large_call_ends_in_time(story.cluster)) continue;
      ++late;
      ASSERT_TRUE(large_call_ends_soon(story.cluster)) << "it is a delay, and no standstill";
    }
  }
  KNOWN_ISSUE(late == 0);
}

// The snapshot includes the workload's history, and takes about as long as a session lasts.
TEST(NeededDisk, ADeadDonorsSnapshotWithALongHistoryDelaysNoCall) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= 10 * kDiskSeeds && late == 0; ++seed) {
    DeadDonor story(with_short_log(seed, 250));
    if (large_call_ends_in_time(story.cluster)) continue;
    ++late;
    ASSERT_TRUE(large_call_ends_soon(story.cluster)) << "it is a delay, and no standstill";
  }
  KNOWN_ISSUE(late == 0);
}

// Sixty seeds in one process would take 11 minutes under the sanitizers.
struct SixtySeeds : testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(NeededDisk, SixtySeeds, testing::Range<std::uint64_t>(1, 61, kDiskSeeds));

// The donor has been silent for as long as the snapshot took, so its log is not worth waiting for.
TEST_P(SixtySeeds, AFailoverAsADeadDonorsSnapshotEndsCostsOnlyOneMore) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kDiskSeeds; ++seed) {
    DeadDonor story(seed, 300);
    Cluster& cluster = story.cluster;
    cluster.eventually("it has written every chunk",
                       [&] { return story.slow.status().fetched_percent == 100; });
    cluster.sequencer().crash();
    cluster.eventually("it has the snapshot",
                       [&] { return story.slow.status().events[Event::kSnapshotFetched] > 0; });
    EXPECT_TRUE(large_call_ends_in_time(cluster)) << seed;
  }
}

TEST(NeededDisk, CallsEndInTimeThoughTheSequencersOnlyMajorityHasAVerySlowDisk) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster({.seed = seed, .settings = {.sequencer_hosts = 2}});
    ReplicaHost& slow = cluster.follower(3);
    ReplicaHost& other = cluster.follower(2);
    SequencerHost& better = cluster.standby();
    better.crash();
    slow.slow_disk(2400ms);
    cluster.trap(from(other) && (to(slow) || to(cluster.sequencer())));
    cluster.follower(0).pause();
    cluster.await(cluster.add_client({.retry_for = 1h}).acquire("printer"));
    better.start();
    cluster.run_for(1s);
    EXPECT_TRUE(large_call_ends_in_time(cluster)) << seed;
  }
}

// The only majority without the leader needs a slow disk that is still catching up.
bool late_beside_a_very_slow_leader(std::size_t leases) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster(DeadDonor::plan_for(seed, leases));
    const Workload workload(cluster);
    cluster.run_for(500ms);
    ReplicaHost& slow = cluster.follower(3);
    slow.slow_disk(260ms);
    cluster.follower(0).crash();
    fall_behind(cluster, slow, 8s);
    cluster.run_for(1500ms);
    cluster.leader().slow_disk(8600ms);
    if (!large_call_ends_in_time(cluster)) return true;
  }
  return false;
}

TEST(NeededDisk, AVerySlowLeaderIsReplacedInTimeBesideALaggardWithAShortSnapshot) {
  EXPECT_FALSE(late_beside_a_very_slow_leader(400));
}

TEST(NeededDisk, AVerySlowLeaderIsReplacedInTimeThoughALaggardHasALongSnapshot) {
  KNOWN_ISSUE(!late_beside_a_very_slow_leader(1200));
}

// Only the leader can give the laggard its view's log, so to wait for the laggard is in vain.
TEST(NeededDisk, ALaggardThatIsStuckThroughTheLeadersFaultDelaysNoFailover) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster({.seed = seed, .settings = {.max_unanswered_slots = 128}});
    ReplicaHost& laggard = cluster.follower(3);
    SequencerHost& first = cluster.sequencer();
    laggard.crash();
    ClientHost& ada = cluster.add_client();
    for (int name = 0; name < 200; ++name) {
      if (name == 50) first.crash();
      cluster.await(ada.acquire(std::to_string(name), {.value = Bytes(leases::kMaxValue, 'v')}));
    }
    first.start();
    cluster.trap(from(cluster.leader()) && to(laggard) && larger_than(250));
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(200ms);
    laggard.start();
    cluster.run_for(3s);
    ASSERT_LT(laggard.status().end.value + 128, cluster.leader().status().end.value);
    cluster.follower(1).crash();
    cluster.follower(2).crash();
    EXPECT_TRUE(large_call_ends_in_time(cluster)) << seed;
  }
}

// The first peer that it asks would take minutes to write a new snapshot.
TEST(NeededDisk, ANeededLaggardDoesNotWaitForADonorWithAVerySlowDisk) {
  for (std::uint64_t seed = 1; seed <= kDiskSeeds; ++seed) {
    Cluster cluster({.seed = seed,
                     .settings = {.repair_window_slots = 8,
                                  .fetch_window = 16,
                                  .snapshot_after_bytes = 64 << 10,
                                  .log_tail_bytes = 0}});
    ReplicaHost& laggard = cluster.follower(3);
    ReplicaHost& donor = cluster.follower(0);
    laggard.crash();
    ClientHost& ada = cluster.add_client();
    int names = 0;
    const auto call = [&] {
      cluster.await(ada.acquire(std::to_string(++names), {.value = Bytes(200, 'v')}));
    };
    while (cluster.leader().status().trimmed == nopaxos::Slot{}) call();
    for (int calls = 0; calls < 50; ++calls) call();
    donor.slow_disk(15s);
    call();
    cluster.run_for(17s);
    cluster.follower(1).crash();
    laggard.start();
    EXPECT_TRUE(large_call_ends_in_time(cluster)) << seed;
    EXPECT_GT(laggard.status().events[Event::kSnapshotFetched], 0U);
  }
}

// The replica that only the sequencers hear is of no use. The candidates that give way for it
// must not each cost one more write on the slow disk, which every majority needs.
TEST(NeededDisk, AReplicaThatOnlySequencersHearCostsAtMostOneWriteMoreThanADeadOne) {
  static constexpr Duration kWrite = 1700ms;
  const auto outage = [](bool dead) {
    Cluster cluster({.seed = 1});
    cluster.follower(2).slow_disk(kWrite);
    cluster.await(cluster.add_client().acquire("printer"));
    cluster.run_for(10s);
    cluster.trap(touching(cluster.follower(3)) &&
                 touching(cluster.follower(0), cluster.follower(1), cluster.follower(2)));
    if (dead) cluster.follower(3).crash();
    cluster.leader().crash();
    const TrueTime began = cluster.world().now();
    EXPECT_TRUE(large_call_ends_in_time(cluster)) << "dead: " << dead;
    return cluster.world().now() - began;
  };
  // The call is looked at every 10 ms.
  EXPECT_LE(outage(/*dead=*/false) / 1ms, (outage(/*dead=*/true) + kWrite + 10ms) / 1ms);
}

}  // namespace
}  // namespace tidelock::sim
