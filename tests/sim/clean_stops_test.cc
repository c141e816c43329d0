// Restarts while a zone is down. See journal/clean-stops.md.
#include "sim/story.h"
#include "sim/trusting.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

void stop_and_await(Cluster& cluster, ReplicaHost& replica) {
  replica.stop_cleanly();
  cluster.run_until("it has stopped", [&] { return !replica.up(); });
}

// Replicas `d` and `e` are cut off. `a` leads, and `c` is the one that restarts.
class CleanStop : public testing::Test {
 protected:
  CleanStop() { cluster.run_for(1s); }

  CallPtr grant(const char* name) {
    return cluster.await(cluster.add_client().acquire(name, {.ttl = 1h}));
  }
  void stop_and_reboot(ReplicaHost& replica) {
    stop_and_await(cluster, replica);
    replica.cut_power();
  }
  void expect_no_view() {
    const View view = cluster.world().invariants.newest_view();
    cluster.run_for(2s);
    EXPECT_EQ(cluster.world().invariants.newest_view(), view);
  }
  void expect_survival(const CallPtr& lease) {
    cluster.heal();
    cluster.settle();
    EXPECT_TRUE(still_held(cluster, lease));
  }

  Cluster cluster;
  ReplicaHost& a = cluster.leader();
  ReplicaHost& b = cluster.follower(0);
  ReplicaHost& c = cluster.follower(1);
  ReplicaHost& d = cluster.follower(2);
  ReplicaHost& e = cluster.follower(3);
  Trap& outage = cluster.trap(touching(d, e));
};

TEST_F(CleanStop, EachOfABareMajorityRebootsInTurn) {
  const CallPtr ada = grant("printer");
  for (ReplicaHost* replica : {&c, &a, &b, &c}) {
    stop_and_reboot(*replica);
    cluster.run_for(1s);
    replica->start();
    EXPECT_TRUE(still_held(cluster, ada));
    cluster.run_for(200ms);
  }
}

TEST(CleanStopWithoutSequencers, ParksTheDiskOfABareMajority) {
  Cluster cluster;
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
  ReplicaHost& rebooted = cluster.follower(0);
  const std::array zone{&cluster.follower(1), &cluster.follower(2)};
  Trap& silence = cluster.trap(touching(cluster.sequencer(), cluster.standby()));
  for (ReplicaHost* replica : zone) replica->crash();
  cluster.run_for(3s);
  stop_and_await(cluster, rebooted);
  rebooted.cut_power();
  rebooted.start();
  silence.lift();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST_F(CleanStop, APowerCutStillWaitsForTheZone) {
  c.cut_power();
  c.start();
  expect_no_view();
}

TEST_F(CleanStop, ParksNoDiskThatTheOthersCanDoWithout) {
  outage.lift();
  cluster.settle();
  e.crash();
  cluster.run_for(1s);
  stop_and_await(cluster, c);
  c.start();
  EXPECT_EQ(c.status().hard_state.trust, Trust::kVerified);
}

TEST_F(CleanStop, AllThreeMayRestartAtOnce) {
  const CallPtr ada = grant("printer");
  for (ReplicaHost* replica : {&a, &b, &c}) replica->stop_cleanly();
  cluster.run_for(1s);
  for (ReplicaHost* replica : {&a, &b, &c}) {
    replica->start();
    EXPECT_TRUE(replica->status().evidence.parked());
  }
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST_F(CleanStop, TheVouchersAndTheParkedReplicaMayCrashMeanwhile) {
  const CallPtr ada = grant("printer");
  stop_and_reboot(c);
  a.crash();
  b.crash();
  c.start();
  cluster.run_for(1s);
  c.cut_power();
  for (ReplicaHost* replica : {&a, &b, &c}) replica->start();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST_F(CleanStop, AViewThatFailsAfterRenamingTheDiskIsTriedAgain) {
  const CallPtr ada = grant("printer");
  const Generation before = c.status().hard_state.generation;
  stop_and_reboot(c);
  Trap& news = cluster.trap(touching(c) && (carrying<StartView>() || carrying<Sync>()));
  c.start();
  cluster.run_until("the disk is renamed",
                    [&] { return a.status().hard_state.generations[c.index()] != before; });
  cluster.run_for(1s);
  news.lift();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST_F(CleanStop, AnImageFromTheStopCountsOnlyOnce) {
  stop_and_reboot(c);
  const ReplicaHost::DiskImage image = c.copy_disk();
  c.start();
  const CallPtr ada = grant("printer");
  c.cut_power();
  c.roll_back(image);
  c.start();
  expect_no_view();
  expect_survival(ada);
}

TEST_F(CleanStop, NorDoesItCountAfterTheDiskHasServedWithOneVoucher) {
  stop_and_await(cluster, c);
  const ReplicaHost::DiskImage image = c.copy_disk();
  a.crash();
  e.crash();
  outage.lift();
  c.start();
  const CallPtr ada = grant("printer");

  b.crash();
  d.crash();
  c.cut_power();
  c.roll_back(image);
  for (ReplicaHost* replica : {&a, &c, &e}) replica->start();
  expect_no_view();
  expect_survival(ada);
}

TEST_F(CleanStop, TheOriginalDoesNotOutvoteACloneThatTheVouchersTookIn) {
  stop_and_await(cluster, c);
  c.clone_machine();
  c.change_machine();
  c.start();
  const CallPtr ada = grant("printer");

  a.crash();
  b.crash();
  c.change_machine();
  outage.lift();
  c.start();
  ASSERT_TRUE(c.status().evidence.marked);
  expect_no_view();
  expect_survival(ada);
}

TEST_F(CleanStop, OtherWitnessesAreNoSubstituteForTheVouchers) {
  stop_and_reboot(c);
  cluster.trap(!from(c) && carrying<StartViewChange>());
  cluster.trap((to(a) || to(b)) && carrying<StartView>());
  cluster.trap((from(d) || from(e)) && carrying<DoViewChange>());
  cluster.run_for(1s);
  outage.lift();
  c.start();
  const auto follows_c = [&](const ReplicaHost& replica) {
    return replica.status().voting && replica.status().hard_state.last_normal.leader == c.index();
  };
  cluster.run_until("the other two vote", [&] { return follows_c(d) && follows_c(e); });
  cluster.run_for(1s);
  EXPECT_EQ(c.status().hard_state.trust, Trust::kUnproven);
}

TEST_F(CleanStop, NoDiskIsVerifiedBeforeAParkedOneHasSyncedTheView) {
  stop_and_await(cluster, c);
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  outage.lift();
  cluster.trap(from(c) && carrying<StartViewChange>());
  Trap& news = cluster.trap(to(c) && carrying<StartView>());
  for (ReplicaHost& replica : cluster.replicas()) replica.start();
  run_until_sprung(cluster, news);
  c.slow_disk(1min);
  news.lift();
  cluster.run_for(1s);
  for (const ReplicaHost& replica : cluster.replicas()) {
    EXPECT_EQ(replica.status().hard_state.trust, Trust::kUnproven);
  }
}

Plan trusting_synced_disks() {
  Plan plan;
  plan.settings.trust_synced_disks = true;
  return plan;
}

TEST(TrustSyncedDisks, AnyMajorityResumesAfterEachPowerCut) {
  Cluster cluster(trusting_synced_disks());
  CallPtr last;
  for (const std::size_t first : {0, 2, 4, 1}) {
    last = cluster.await(cluster.add_client().acquire(fmt::format("job/{}", first), {.ttl = 1h}));
    for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
    for (std::size_t i = 0; i < 3; ++i) cluster.replicas()[(first + i) % 5].start();
    EXPECT_TRUE(still_held(cluster, last));
  }
}

TEST(TrustSyncedDisks, AnEmptyOrFreshDiskStillCountsForNothing) {
  Cluster cluster(trusting_synced_disks());
  const View view = cluster.world().invariants.newest_view();
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
  cluster.replicas()[2].wipe();
  cluster.replicas()[3].init_again();
  for (std::size_t i = 0; i < 4; ++i) cluster.replicas()[i].start();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.world().invariants.newest_view(), view);
}

// The outage moves about, while replicas stop, reboot, and get images from their earlier stops.
class StormOfStops {
 public:
  explicit StormOfStops(std::uint64_t seed) : cluster_(plan_for(seed)) {}

  // Returns how many starts found a parked disk.
  int run() {
    for (int round = 0; round < 25; ++round) {
      if (round == 0 || random_.chance(0.3)) move_outage();
      ReplicaHost& replica = random_.pick(cluster_.replicas());
      if (random_.chance(0.85)) stop_and_await(cluster_, replica);
      replica.crash();
      images_[replica.index()].push_back(replica.copy_disk());
      if (random_.chance(0.3)) move_outage();
      if (random_.chance(0.4)) replica.cut_power();
      if (random_.chance(0.3)) tamper_with(replica);
      replica.start();
      parked_ += replica.status().evidence.parked();
      cluster_.run_for(random_.chance(0.3) ? random_.spread(1ms, 100ms) : 500ms);
      if (random_.chance(0.2)) recover();
    }
    recover();
    return parked_;
  }

 private:
  static Plan plan_for(std::uint64_t seed) {
    Plan plan{.seed = seed};
    plan.settings.group.replicas = seed % 2 == 0 ? 3 : 5;
    return plan;
  }

  [[nodiscard]] std::size_t failures() { return cluster_.replicas().size() / 2; }

  void move_outage() {
    cluster_.calm();
    std::deque<ReplicaHost>& all = cluster_.replicas();
    const std::size_t first = random_.below(all.size());
    for (std::size_t i = 0; i < failures(); ++i)
      cluster_.trap(touching(all[(first + i) % all.size()]));
    cluster_.run_for(random_.chance(0.3) ? 0ms : 500ms);
  }

  void tamper_with(ReplicaHost& replica) {
    const std::size_t others = std::ranges::count_if(cluster_.replicas(), [&](const auto& other) {
      return &other != &replica && other.has_forgotten();
    });
    if (others >= failures()) return;
    if (random_.chance(0.5)) {
      replica.cut_power();
      return replica.roll_back(random_.pick(images_[replica.index()]));
    }
    replica.share_home();
    if (random_.chance(0.5)) replica.clone_machine();
    replica.change_machine();
  }

  void recover() {
    cluster_.heal();
    trust_disks_if_needed(cluster_);
    cluster_.settle();
    move_outage();
  }

  Cluster cluster_;
  Random& random_ = cluster_.world().random;
  std::array<std::vector<ReplicaHost::DiskImage>, kMaxReplicas> images_;
  int parked_ = 0;
};

// TIDELOCK_STORMS asks for more seeds.
TEST(CleanStops, NoStormOfRebootsRollbacksAndClonesChangesACommittedSlot) {
  const char* wanted = std::getenv("TIDELOCK_STORMS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 10;
  int parked = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    EXPECT_NO_THROW(parked += StormOfStops(seed).run()) << "seed " << seed;
  }
  EXPECT_GT(parked, seeds);
}

}  // namespace
}  // namespace tidelock::sim
