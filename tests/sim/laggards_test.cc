// Ways in which a replica once caught up too slowly, or never. See journal/bugs-found.md.
#include "nopaxos/runs.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

constexpr std::uint64_t kSlowPace = 200 << 10;

// In simulated time, which is the same on every machine.
Duration time_to_catch_up(Cluster& cluster, ReplicaHost& laggard) {
  const TrueTime began = cluster.world().now();
  laggard.start();
  cluster.eventually("the laggard catches up", [&] {
    return laggard.status().voting && lead(cluster.committed().end(), laggard.status().end) < 10;
  });
  return cluster.world().now() - began;
}

void fill_the_snapshot(Cluster& cluster) {
  ClientHost& ada = cluster.add_client();
  for (int i = 0; i < 400; ++i) {
    cluster.await(ada.acquire(fmt::format("job/{}", i), {.ttl = 1h, .value = Bytes(200, 'v')}));
  }
}

// As with donors of release 2b3d9dc, only the leader has the log after a snapshot.
void donors_keep_no_log(Cluster& cluster) {
  cluster.trap(carrying<LogEntry>([&leader = cluster.leader()](const LogEntry& entry) {
    return entry.mark.slot <= leader.status().trimmed;
  }));
}

void change_view(Cluster& cluster) {
  cluster.leader().hand_over();
  run_until_counted(cluster, Event::kViewStarted);
}

TEST(Laggard, DoesNotSlowDownWhenItsFirstChoiceOfPeerIsDead) {
  Cluster cluster({.settings = {.tick_interval = 1ms, .fetch_window = 8}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.follower(0).crash();
  cluster.run_for(2s);

  laggard.start();
  cluster.run_for(1s);
  EXPECT_LT(lead(cluster.committed().end(), laggard.status().end), 10);
}

TEST(Laggard, DoesNotReplayALogThatASnapshotWillReplace) {
  Plan plan{.settings = {.snapshot_after_bytes = 32 << 10,
                         .log_tail_bytes = 1 << 10,
                         .catch_up_bytes_per_second = kSlowPace}};
  plan.execution.depth = 8;
  Cluster cluster(plan);
  ReplicaHost& laggard = cluster.follower(3);
  cluster.run_for(1s);
  laggard.crash();
  fill_the_snapshot(cluster);
  laggard.block_executor(true);
  laggard.start();
  cluster.run_until("it fetches", [&] { return laggard.status().fetched_percent > 0; });
  laggard.block_executor(false);
  cluster.run_until("it has half", [&] { return laggard.status().fetched_percent > 50; });
  ASSERT_EQ(laggard.status().events[Event::kSnapshotFetched], 0);
  EXPECT_LT(laggard.status().executed, laggard.status().hard_state.sync_point);

  const Slot committed = cluster.committed().end();
  cluster.eventually("it executes again", [&] { return laggard.status().executed > committed; });
}

TEST(Laggard, DoesNotSlowDownWhenTheSequencerNeverAnswers) {
  Cluster cluster({.settings = {.tick_interval = 1ms}});
  ReplicaHost& laggard = cluster.follower(3);
  cluster.trap(from(cluster.sequencer()) && to(laggard) && carrying<Stamp>());
  cluster.run_for(2s);

  // It learns of each stamp within a heartbeat, which is ten ticks.
  EXPECT_LT(lead(cluster.committed().end(), laggard.status().end), 20);
}

TEST(Laggard, GainsOnALoadThatIsFasterThanItsPace) {
  Cluster cluster(
      {.settings = {
           .tick_interval = 200us, .fetch_window = 2, .catch_up_bytes_per_second = 200 << 10}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(200ms);

  laggard.start();
  cluster.run_for(1s);
  EXPECT_LT(lead(cluster.committed().end(), laggard.status().end), 10);
}

TEST(Laggard, WritesItsBacklogInBoundedStepsWhileTheOthersServe) {
  Cluster cluster({.settings = {.tick_interval = 200us, .idle_after = 1h}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(3s);  // 15,000 slots.

  laggard.slow_disk(40ms);
  laggard.start();
  std::uint64_t most_unsynced = 0;
  cluster.eventually("the laggard catches up", [&] {
    const ReplicaStatus status = laggard.status();
    most_unsynced = std::max(most_unsynced, lead(status.end, status.durable));
    return lead(cluster.committed().end(), status.end) < 10;
  });
  EXPECT_LT(most_unsynced, 6000);  // One write under way, and the next.
}

// Each segment takes a sync, so with the usual small ones this disk would be slower than the log.
TEST(Laggard, CatchesUpThoughMoreThanSuchAStepIsStampedDuringEachWrite) {
  Plan plan{.settings = {.tick_interval = 200us, .idle_after = 1h}};
  plan.layout.segment_bytes = storage::Layout().segment_bytes;
  Cluster cluster(plan);
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(2s);

  laggard.slow_disk(600ms);
  EXPECT_LT(time_to_catch_up(cluster, laggard), 5s);
}

TEST(Laggard, AdoptsALongLogInAFewRoundTripsHoweverSmallItsWindow) {
  Cluster cluster(
      {.settings = {.tick_interval = 500us, .fetch_window = 2}, .weather = {.delay = 1ms}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(1s);
  change_view(cluster);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 200ms);
}

TEST(Laggard, AdoptsALogFasterThanItGrew) {
  Cluster cluster({.settings = {.tick_interval = 200us, .catch_up_bytes_per_second = kSlowPace}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(1s);
  change_view(cluster);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 500ms);
}

TEST(Laggard, KeepsToThePeerThatAnswers) {
  Cluster cluster({.settings = {.tick_interval = 1ms, .catch_up_bytes_per_second = kSlowPace}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.follower(0).crash();
  cluster.run_for(3s);

  std::size_t asked_in_vain = 0;
  std::size_t asked_the_living = 0;
  const auto count_asks = [&](const Filter& whom, std::size_t& count) {
    cluster.trap(from(laggard) && whom && carrying<GapRequest>([&](const GapRequest& request) {
                   count += count_items(request.slots);
                   return false;
                 }));
  };
  count_asks(to(cluster.follower(0)), asked_in_vain);
  count_asks(to(cluster.follower(1), cluster.follower(2), cluster.leader()), asked_the_living);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 500ms);
  EXPECT_LT(asked_in_vain, asked_the_living / 2);
}

TEST(Laggard, IsNotLimitedToOneBufferForEachHeartbeat) {
  Cluster cluster({.settings = {.max_buffered_bytes = 4096}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);  // Some forty buffers.

  EXPECT_LT(time_to_catch_up(cluster, laggard), 20 * Settings().heartbeat_interval);
}

TEST(Laggard, DoesNotBlameTheDonorForItsOwnSlowPace) {
  Cluster cluster({.settings = {.idle_after = 1h,
                                .snapshot_after_bytes = 4096 << 10,
                                .log_tail_bytes = 0,
                                .catch_up_bytes_per_second = kSlowPace}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);
  cluster.eventually(
      "the log is trimmed", [&] { return cluster.leader().status().trimmed > Slot{400}; }, 1min);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 2s);
  EXPECT_EQ(laggard.status().events[Event::kDonorChanged], 0);
}

TEST(Laggard, KeepsItsDonorThoughItsOwnPausesOutlastItsTimeout) {
  Cluster cluster({.settings = {.idle_after = 1h,
                                .snapshot_after_bytes = 4096 << 10,
                                .log_tail_bytes = 0,
                                .catch_up_bytes_per_second = kSlowPace / 100}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);
  cluster.eventually(
      "the log is trimmed", [&] { return cluster.leader().status().trimmed > Slot{400}; }, 1min);

  laggard.start();
  cluster.run_for(3s);
  EXPECT_EQ(laggard.status().phase, nopaxos::ReplicaStatus::Phase::kCatchingUp);
  EXPECT_GT(laggard.status().fetched_percent, 0);
  EXPECT_EQ(laggard.status().events[Event::kDonorChanged], 0);
}

// At the usual pace the peers have trimmed what follows each snapshot before it has arrived.
TEST(Laggard, FetchesFasterAfterASnapshotThatCameTooLate) {
  Cluster cluster({.settings = {.tick_interval = 2ms,
                                .repair_window_slots = 8,
                                .max_buffered_bytes = 4096,
                                .snapshot_after_bytes = 16 << 10,
                                .log_tail_bytes = 0,
                                .catch_up_bytes_per_second = kSlowPace}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);
  donors_keep_no_log(cluster);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 3s);
  EXPECT_GT(laggard.status().events[Event::kSnapshotFetched], 1);
}

// Every replica takes several snapshots, and trims its log, while one snapshot is being copied.
class SlowTransfer : public testing::Test {
 protected:
  SlowTransfer() {
    laggard.crash();
    fill_the_snapshot(cluster);
  }

  void start_and_run_until_percent(int percent) {
    laggard.start();
    cluster.run_until("the copy is under way",
                      [&] { return laggard.status().fetched_percent >= percent; });
  }

  static std::uint64_t slots_kept(const ReplicaHost& replica) {
    return lead(replica.status().end, replica.status().trimmed);
  }

  Cluster cluster{{.settings = {.tick_interval = 2ms,
                                .repair_window_slots = 8,
                                .max_buffered_bytes = 4096,
                                .snapshot_after_bytes = 16 << 10,
                                .log_tail_bytes = 0,
                                .catch_up_bytes_per_second = kSlowPace / 2}}};
  ReplicaHost& laggard = cluster.follower(3);
  ReplicaHost& donor = cluster.follower(0);
};

TEST_F(SlowTransfer, OneSnapshotIsEnoughBecauseTheDonorKeepsTheLogAfterIt) {
  EXPECT_LT(time_to_catch_up(cluster, laggard), 3s);
  EXPECT_EQ(laggard.status().events[Event::kSnapshotFetched], 1);

  cluster.run_for(13s);
  EXPECT_LT(slots_kept(donor), 200) << "the loan has ended";
}

TEST_F(SlowTransfer, TheDonorsLogTakesAnEmptyReplicaThroughNoOpsViewsAndSessions) {
  laggard.wipe();
  start_and_run_until_percent(10);
  Trap& lost = cluster.trap(stamp_of("lost"));
  cluster.add_client().acquire("lost");
  run_until_counted(cluster, Event::kNoOpDecided);
  lost.lift();
  cluster.sequencer().crash();
  run_until_counted(cluster, Event::kSessionOpened);
  ASSERT_EQ(laggard.status().events[Event::kSnapshotFetched], 0);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 3s);
  EXPECT_EQ(laggard.status().events[Event::kSnapshotFetched], 1);
}

TEST_F(SlowTransfer, ResumesAfterTheDonorFallsSilent) {
  for (const int percent : {60, 100}) {  // At 100 the laggard is pulling the log.
    start_and_run_until_percent(percent);
    Trap& silence = cluster.trap(from(donor) && to(laggard));
    cluster.run_for(600ms);
    silence.lift();
  }
  time_to_catch_up(cluster, laggard);
  EXPECT_EQ(laggard.status().events[Event::kDonorChanged], 0);
  EXPECT_EQ(laggard.status().events[Event::kSnapshotFetched], 1);
}

TEST_F(SlowTransfer, StartsOverIfTheDonorDiesBeforeItHasGivenTheLog) {
  start_and_run_until_percent(100);
  donor.crash();
  EXPECT_LT(time_to_catch_up(cluster, laggard), 4s);
  EXPECT_EQ(laggard.status().events[Event::kSnapshotFetched], 2);
}

TEST_F(SlowTransfer, ADonorKeepsABoundedLogForALaggardThatHasStopped) {
  constexpr std::uint64_t kLeastBytesPerSlot = 112;
  std::uint64_t bound = 0;  // In slots.
  cluster.trap(carrying<SnapshotOffer>([&](const SnapshotOffer& offer) {
    bound = 2 * offer.size / kLeastBytesPerSlot + 200;
    return false;
  }));
  start_and_run_until_percent(10);
  laggard.pause();
  cluster.run_for(9s);
  ASSERT_LT(bound, 9s / 2ms);
  EXPECT_GT(slots_kept(donor), bound / 2);
  EXPECT_LT(slots_kept(donor), bound);
  cluster.run_for(2s);
  EXPECT_LT(slots_kept(donor), 200);
}

TEST(Laggard, DoesNotAskTheSequencerForWhatItCannotHaveKept) {
  Cluster cluster(
      {.settings = {
           .idle_after = 1h, .repair_window_slots = 8, .catch_up_bytes_per_second = kSlowPace}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  cluster.run_for(400 * Settings().tick_interval);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 500ms);
}

TEST(Laggard, CatchesUpAtFullPaceWhileTheGroupIsIdle) {
  Cluster cluster(logging_reads({.settings = {.catch_up_bytes_per_second = kSlowPace}}));
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  ClientHost& ada = cluster.add_client();
  for (int i = 0; i < 2000; ++i) cluster.await(ada.read(leases::Get{"printer"}));
  cluster.run_for(1s);

  EXPECT_LT(time_to_catch_up(cluster, laggard), 1s);
}

TEST(Laggard, SoonPassesOverDonorsThatDoNotAnswer) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 4096, .log_tail_bytes = 0}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);
  cluster.trap(to(laggard) && from(cluster.follower(0), cluster.follower(1), cluster.follower(2)));

  EXPECT_LT(time_to_catch_up(cluster, laggard), 4 * Settings().failure_timeout);
}

TEST(Laggard, GoesBackToTheDonorThatAnsweredWhenItsSnapshotIsOutOfDate) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 4096, .log_tail_bytes = 0}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);
  cluster.trap(to(laggard) && from(cluster.follower(0), cluster.follower(1)));
  donors_keep_no_log(cluster);
  Trap& stamps = cluster.trap(to(laggard) && carrying<Stamp>());
  laggard.start();
  run_until_counted(cluster, Event::kSnapshotFetched);
  ASSERT_EQ(laggard.status().events[Event::kDonorChanged], 2);

  fill_the_snapshot(cluster);
  stamps.lift();
  time_to_catch_up(cluster, laggard);
  EXPECT_GT(laggard.status().events[Event::kSnapshotFetched], 1);
  EXPECT_EQ(laggard.status().events[Event::kDonorChanged], 2);
}

TEST(Laggard, GetsASnapshotFromAfarBeforeItIsOutOfDate) {
  Cluster cluster({.settings = {.tick_interval = 500us,
                                .repair_window_slots = 8,
                                .fetch_window = 2,
                                .max_buffered_bytes = 8 << 10,
                                .snapshot_after_bytes = 4096,
                                .log_tail_bytes = 0},
                   .weather = {.delay = 2ms}});
  ReplicaHost& laggard = cluster.follower(3);
  laggard.crash();
  fill_the_snapshot(cluster);

  time_to_catch_up(cluster, laggard);
  EXPECT_LE(laggard.status().events[Event::kSnapshotFetched], 3);
}

}  // namespace
}  // namespace tidelock::sim
