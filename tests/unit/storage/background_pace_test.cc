#include "storage/posix/background_pace.h"

#include <gtest/gtest.h>

namespace tidelock::storage {
namespace {

class Pace : public testing::Test {
 protected:
  static constexpr std::size_t kLargeWrite = 1 << 20;
  static constexpr Duration kUsualPause = 15'625us;  // At 64 MiB/s.

  void sync_for(Duration time, Duration each) {
    for (const Instant end = now + time; now < end;) {
      pace.note_wal_write(1000, now);
      pace.note_wal_synced(now += each);
    }
  }
  [[nodiscard]] Duration pause(std::size_t bytes = kLargeWrite) const {
    return pace.pause(Lane::kSnapshot, bytes, now);
  }

  BackgroundPace pace;
  Instant now{1h};
};

TEST_F(Pace, AWalThatWaitsForASlowSyncIsNotIdle) {
  EXPECT_EQ(pause(), 0ns);
  pace.note_wal_write(1000, now);
  now += 30ms;
  EXPECT_EQ(pause(), kUsualPause);
  EXPECT_EQ(pace.pause(Lane::kWal, kLargeWrite, now), 0ns);
  pace.note_wal_synced(now);
  now += 1ms;
  EXPECT_GE(pause(), kUsualPause);
  now += 1ms;
  EXPECT_EQ(pause(), 0ns);
}

TEST_F(Pace, LargeWritesGiveWayOnlyWhileSyncsAreSlowerThanUsual) {
  sync_for(10s, 500us);
  EXPECT_EQ(pause(), kUsualPause);
  sync_for(3s, 10ms);
  EXPECT_EQ(pause(), 8 * kUsualPause);
  EXPECT_EQ(pause(kLargeWrite / 16), kUsualPause / 16);
  sync_for(50ms, 500us);
  EXPECT_EQ(pause(), kUsualPause);
  sync_for(60s, 10ms);
  EXPECT_EQ(pause(), kUsualPause);
}

TEST_F(Pace, ASnapshotThatAFullWalNeedsDoesNotGiveWay) {
  sync_for(1s, 10ms);
  pace.hurry_snapshots(1e9);
  EXPECT_EQ(pause(), 0ns);
}

}  // namespace
}  // namespace tidelock::storage
