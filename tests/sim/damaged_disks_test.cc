// Damage to most of the disks, each in another place.
#include "sim/damaged_disks.h"

#include <gmock/gmock.h>

#include <thread>

#include "sim/story.h"
#include "sim/sweep.h"

namespace tidelock::sim {
namespace {

class DamagedDisks : public testing::Test {
 protected:
  using Image = ReplicaHost::DiskImage;

  void begin(const Plan& plan = {}) {
    cluster.emplace(plan);
    for (std::size_t index = 0; index < 5; ++index) hold(name(index));
  }
  void hold(const std::string& lease) {
    held.push_back(cluster->await(cluster->add_client().acquire(lease, {.ttl = 1h})));
    cluster->run_for(200ms);
  }
  static std::string name(std::size_t index) { return fmt::format("lease-number-{}", index); }
  ReplicaHost& replica(std::size_t index) { return cluster->replicas()[index]; }

  static void damage(ReplicaHost& host, const std::function<void(Image&)>& change) {
    host.crash();
    Image image = host.copy_disk();
    change(image);
    host.roll_back(image);
  }
  static void damage_entry(ReplicaHost& host, const std::string& text) {
    damage(host, [&](Image& image) {
      for (const auto& [file, offset, frame] : frames_of(image)) {
        const std::size_t at = ByteView(image[file]).substr(offset, frame.size).find(text);
        if (at != ByteView::npos) return void(image[file][offset + at] ^= 1);
      }
      FAIL() << "the journal lacks " << text;
    });
  }
  void expect_every_lease() {
    cluster->heal();
    cluster->settle();
    for (const CallPtr& call : held) EXPECT_TRUE(still_held(*cluster, call));
  }
  void expect_to_stay_lost(std::initializer_list<std::size_t> indexes) {
    const nopaxos::View view = cluster->world().invariants.newest_view();
    cluster->run_for(5s);
    for (const std::size_t index : indexes) {
      EXPECT_EQ(replica(index).status().hard_state.trust, Trust::kLost) << index;
    }
    EXPECT_EQ(cluster->world().invariants.newest_view(), view);
  }
  [[nodiscard]] std::uint64_t repairs() const { return cluster->probes()["disk repaired"]; }

  std::optional<Cluster> cluster;
  std::vector<CallPtr> held;
};

TEST_F(DamagedDisks, OneBadByteOnEachOfThreeDisksEndsNoLease) {
  begin();
  cut_power_between_writes(*cluster);
  for (const std::size_t index : {0, 1, 2}) damage_entry(replica(index), name(index));
  expect_every_lease();
}

// Each lacks an entry that the others have only beyond their own damage.
TEST_F(DamagedDisks, FiveDamagedDisksRepairEachOther) {
  begin();
  cut_power_between_writes(*cluster);
  for (std::size_t index = 0; index < 5; ++index) {
    for (std::size_t lease = 5; lease-- > 0;) {
      if (lease != index) damage_entry(replica(index), name(lease));
    }
  }
  expect_every_lease();
}

TEST_F(DamagedDisks, AWriteThatOnlyTheDamagedDisksHaveIsKept) {
  begin();
  for (const std::size_t index : {3, 4}) replica(index).crash();
  hold("only-on-three");
  for (const std::size_t index : {0, 1, 2}) damage_entry(replica(index), name(index));
  expect_every_lease();
}

TEST_F(DamagedDisks, AHoleThatNoPeerCanFillStaysLostUntilOneCan) {
  begin();
  replica(4).crash();
  replica(3).crash();
  hold("only-on-three");
  for (ReplicaHost& each : cluster->replicas()) each.crash();
  for (SequencerHost& sequencer : cluster->sequencers()) sequencer.crash();
  for (const std::size_t index : {0, 1}) damage_entry(replica(index), "only-on-three");
  for (const std::size_t index : {0, 1, 3, 4}) replica(index).start();
  expect_to_stay_lost({0, 1});
  ASSERT_TRUE(replica(0).lack());

  damage_entry(replica(2), name(0));
  expect_every_lease();
}

TEST_F(DamagedDisks, ABadLastFrameStaysLost) {
  for (const bool rebooted : {false, true}) {
    begin();
    for (SequencerHost& sequencer : cluster->sequencers()) sequencer.pause();
    cluster->run_for(10ms);  // The last write finishes, and the marker follows it.
    if (rebooted) cut_power_between_writes(*cluster);
    for (ReplicaHost& each : cluster->replicas()) each.crash();
    for (const std::size_t index : {0, 1, 2}) {
      damage(replica(index), [](Image& image) {
        const FrameOnDisk last = frames_of(image).back();
        image[last.file][last.offset + last.frame.size - 1] ^= 1;
      });
      damage_entry(replica(index), name(index));
    }
    cluster->heal();
    expect_to_stay_lost({0, 1, 2});
    EXPECT_EQ(repairs(), 0);
    held.clear();
  }
}

TEST_F(DamagedDisks, AFrameThatRaisedThePromiseIsRepaired) {
  begin();
  cluster->leader().crash();
  hold("after-the-election");
  cluster->heal();
  cluster->settle();
  cluster->run_for(200ms);
  for (ReplicaHost& each : cluster->replicas()) each.crash();
  const nopaxos::View view = cluster->world().invariants.newest_view();
  for (const std::size_t index : {0, 1, 2}) {
    damage(replica(index), [&](Image& image) {
      const std::vector frames = frames_of(image);
      const auto promise = std::ranges::find(frames, view, [](const FrameOnDisk& each) {
        return each.frame.head.hard_state.promised;
      });
      ASSERT_NE(promise, frames.end());
      image[promise->file].replace(promise->offset, promise->frame.size, promise->frame.size, 'x');
    });
  }
  expect_every_lease();
}

TEST_F(DamagedDisks, ThreeDamagedSnapshotsAreFetchedAgain) {
  begin({.settings = {.snapshot_after_bytes = 16 << 10, .log_tail_bytes = 0}});
  cluster->run_for(10s);
  cut_power_between_writes(*cluster);
  for (const std::size_t index : {0, 1, 2}) {
    damage(replica(index), [](Image& image) {
      ASSERT_NE(latest_snapshot_of(image), "");
      for (auto& [file, bytes] : image) {
        if (file.starts_with("snapshot-")) bytes.at(storage::kPage + 20) ^= 1;
      }
    });
  }
  expect_every_lease();
}

TEST_F(DamagedDisks, TheHeaderOfEveryDisksOnlySegmentIsRepaired) {
  begin();
  cut_power_between_writes(*cluster);
  for (ReplicaHost& each : cluster->replicas()) {
    damage(each, [](Image& image) { image[frames_of(image).back().file][40] ^= 1; });
  }
  expect_every_lease();
}

// The leader first tries to admit them, so they promise a view while they are lost.
TEST_F(DamagedDisks, ThreeFollowersAreRepairedBesideALeaderThatRunsOn) {
  begin();
  const std::array followers{&cluster->follower(0), &cluster->follower(1), &cluster->follower(2)};
  for (std::size_t index = 0; index < 3; ++index) damage_entry(*followers[index], name(index));
  expect_every_lease();
  EXPECT_GT(repairs(), 0);
}

TEST_F(DamagedDisks, AServingGroupAdmitsADamagedDiskAsALostOne) {
  begin();
  damage_entry(cluster->follower(0), name(0));
  expect_every_lease();
  EXPECT_EQ(repairs(), 0);
}

TEST(Sweep, AMajorityOfDamagedDisksIsRepaired) {
#ifdef __SANITIZE_ADDRESS__
  constexpr std::uint64_t kSeeds = 10;
#else
  constexpr std::uint64_t kSeeds = 100;
#endif
  const unsigned cores = std::clamp(std::thread::hardware_concurrency(), 1U, 4U);
  const Sweep result = sweep(1, kSeeds, cores, 1, std::string(kDamagedDisksTrial));
  for (const auto& [seed, violation] : result.violations) {
    ADD_FAILURE() << "tidelock-sim --trial '" << kDamagedDisksTrial << "' --seed " << seed << "\n"
                  << violation;
  }
  EXPECT_GT(result.probes["disk repaired"], kSeeds);
}

}  // namespace
}  // namespace tidelock::sim
