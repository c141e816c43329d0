// Clean stops of whole clusters, and amid other faults. See journal/bugs/review-of-clean-stops.md.
#include "sim/accepted_loss.h"
#include "sim/resizing.h"
#include "sim/story.h"
#include "sim/sweep.h"
#include "sim/trusting.h"

namespace tidelock::sim {
namespace {

enum class Fate : std::uint8_t { kRestarts, kReboots, kStaysDown };

// Stops every replica in order, `gap` apart, and then starts some again.
class Shutdown {
 public:
  // `fates` has a digit of base 3 for each replica.
  Shutdown(std::uint8_t replicas, std::uint64_t fates) : plan_{.seed = fates} {
    plan_.settings.group.replicas = replicas;
    for (; fates_.size() < replicas; fates /= 3) fates_.push_back(static_cast<Fate>(fates % 3));
  }

  [[nodiscard]] bool would_resume_after_crashes() const {
    return count(Fate::kRestarts) >= majority() || count(Fate::kStaysDown) == 0;
  }

  // Returns whether the cluster resumed. Otherwise it waits for a voucher, as the docs say.
  bool run(Duration gap) {
    Cluster cluster(plan_);
    const CallPtr lease = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));
    cluster.run_for(200ms);
    for (ReplicaHost& replica : cluster.replicas()) {
      replica.hand_over();
      replica.stop_cleanly();
      cluster.run_for(gap);
    }
    cluster.run_for(100ms);
    std::size_t counted = 0;
    for (ReplicaHost& replica : cluster.replicas()) {
      const Fate fate = fates_[replica.index()];
      if (fate == Fate::kReboots) replica.cut_power();
      if (fate != Fate::kStaysDown) replica.start();
      counted += fate == Fate::kRestarts && !lacks_voucher(replica.status().evidence);
    }
    const bool resumes = counted >= majority() || count(Fate::kStaysDown) == 0;
    if (!resumes) {
      cluster.run_for(1s);
      cluster.heal();
    }
    EXPECT_TRUE(still_held(cluster, lease));
    return resumes;
  }

 private:
  [[nodiscard]] std::size_t majority() const { return plan_.settings.group.majority(); }
  [[nodiscard]] std::size_t count(Fate fate) const { return std::ranges::count(fates_, fate); }
  [[nodiscard]] bool lacks_voucher(const nopaxos::DiskEvidence& disk) const {
    for (std::size_t place = 0; place < fates_.size(); ++place) {
      if (disk.vouchers[place] && fates_[place] == Fate::kRestarts) return false;
    }
    return disk.parked();
  }

  Plan plan_;
  std::vector<Fate> fates_;
};

// Returns how many ways to start again wait, though they would not after crashes.
int waits_after_shutdowns(std::uint8_t replicas, Duration gap) {
  int waits = 0;
  for (std::uint64_t fates = 0; fates < (replicas == 3 ? 27 : 243); ++fates) {
    Shutdown shutdown(replicas, fates);
    if (!shutdown.would_resume_after_crashes()) continue;
    EXPECT_NO_THROW(waits += !shutdown.run(gap)) << "fates " << fates;
  }
  return waits;
}

TEST(Shutdowns, AnyMajorityResumesAfterAQuickOne) {
  for (const Duration gap : {1ms, 50ms}) {
    EXPECT_EQ(waits_after_shutdowns(3, gap), 0);
    EXPECT_EQ(waits_after_shutdowns(5, gap), 0);
  }
}

// Of five, the last two stay down, or one does and the other reboots.
TEST(Shutdowns, AfterASlowOneOnlyTheMajorityThatStoppedFirstWaits) {
  EXPECT_EQ(waits_after_shutdowns(3, 1s), 1);
  EXPECT_EQ(waits_after_shutdowns(5, 1s), 3);
}

// Replicas `d` and `e` are down, so a clean stop parks `c` with `a` and `b` as its vouchers.
class ParkedDisk : public testing::Test {
 protected:
  ParkedDisk() {
    d.crash();
    e.crash();
    cluster.run_for(1s);
  }

  CallPtr grant(const char* name) {
    return cluster.await(cluster.add_client().acquire(name, {.ttl = 1h}));
  }
  void stop_c() {
    c.stop_cleanly();
    cluster.run_until("it has stopped", [&] { return !c.up(); });
  }
  bool starts_a_view() {
    const nopaxos::View view = cluster.world().invariants.newest_view();
    cluster.run_for(2s);
    return cluster.world().invariants.newest_view() != view;
  }

  Cluster cluster;
  ReplicaHost& a = cluster.leader();
  ReplicaHost& b = cluster.follower(0);
  ReplicaHost& c = cluster.follower(1);
  ReplicaHost& d = cluster.follower(2);
  ReplicaHost& e = cluster.follower(3);
};

TEST_F(ParkedDisk, AVoucherThatStallsAtTheStopStillVouches) {
  const CallPtr lease = grant("printer");
  b.pause();
  cluster.run_for(45ms);
  stop_c();
  b.resume();
  c.cut_power();
  c.start();
  EXPECT_TRUE(still_held(cluster, lease));
}

TEST_F(ParkedDisk, NoImageFromBeforeItsLastStopCounts) {
  stop_c();
  const ReplicaHost::DiskImage of_earlier_stop = c.copy_disk();
  c.start();
  grant("scanner");
  const ReplicaHost::DiskImage of_running_disk = c.copy_disk();
  const CallPtr lease = grant("printer");
  stop_c();
  const ReplicaHost::DiskImage current = c.copy_disk();
  for (const auto* image : {&of_earlier_stop, &of_running_disk, &current}) {
    c.cut_power();
    c.roll_back(*image);
    c.start();
    EXPECT_EQ(starts_a_view(), image == &current);
  }
  EXPECT_TRUE(still_held(cluster, lease));
}

TEST_F(ParkedDisk, NeedsTheOperatorsTrustIfItsVouchersAreEmptied) {
  const CallPtr lease = grant("printer");
  stop_c();
  a.wipe();
  b.wipe();
  cluster.heal();
  EXPECT_FALSE(starts_a_view());
  EXPECT_TRUE(trust_disks_if_needed(cluster));
  EXPECT_TRUE(still_held(cluster, lease));
}

TEST_F(ParkedDisk, ANewMemberInAVouchersPlaceVouchesForItButNotForItsImage) {
  stop_c();
  const ReplicaHost::DiskImage image = c.copy_disk();
  d.start();
  e.start();
  cluster.run_for(1s);
  remove_replica(cluster, b.index());
  cluster.eventually("the order is taken", [&] { return !order_addition(cluster, b.index()); });
  cluster.eventually("it is a learner", [&] { return committed_group(cluster).has(b.index()); });
  start_recruit(cluster, b.index(), Recruit::kEmptyDisk);
  cluster.eventually("it votes", [&] { return committed_group(cluster).voters[b.index()]; });
  cluster.run_for(200ms);
  d.crash();
  e.crash();
  c.cut_power();
  c.start();
  EXPECT_TRUE(grant("printer")->granted());
  c.cut_power();
  c.roll_back(image);
  c.start();
  EXPECT_FALSE(starts_a_view());
}

TEST_F(ParkedDisk, TakesPartInAnAcceptedLoss) {
  stop_c();
  a.crash();
  b.crash();
  for (ReplicaHost* replica : {&c, &d, &e}) replica->start();
  EXPECT_FALSE(starts_a_view());
  LossAttempt(cluster, leases::outlasting(3s)).finish();
  cluster.eventually("it votes", [&] { return c.status().voting; });
  EXPECT_FALSE(c.status().evidence.parked());
}

TEST(Sweep, StormsWithCleanStopsKeepEveryPromise) {
#ifdef __SANITIZE_ADDRESS__
  constexpr std::uint64_t kStormsWithStops = 2;
#else
  constexpr std::uint64_t kStormsWithStops = 8;
#endif
  for (const std::string_view trial : {kCleanStopsTrial, kResizingStopsTrial}) {
    const Sweep result = sweep(1, kStormsWithStops, 1, 1, std::string(trial));
    for (const auto& [seed, violation] : result.violations) {
      ADD_FAILURE() << "tidelock-sim --trial '" << trial << "' --seed " << seed << "\n"
                    << violation;
    }
    EXPECT_GT(result.probes["restarted parked"], 0U);
  }
}

}  // namespace
}  // namespace tidelock::sim
