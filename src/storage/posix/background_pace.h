#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "storage/disk.h"

namespace tidelock::storage {

// Spreads out the background writes while the WAL is at work, since its syncs queue behind them.
// Their pace follows the WAL's, or a busy WAL would outrun them. A large state's writes also give
// way while the syncs are slower than usual. See journal/slow-spells.md.
class BackgroundPace {
 public:
  // These three are for the replica's loop.
  void note_wal_write(std::size_t bytes, Instant now) {
    if (!wal_is_writing()) sync_began_ = now;
    idle_from_.store(kNever, std::memory_order_relaxed);
    bytes_in_period_ += bytes;
    if (now - period_began_ < kPeriod) return;
    const std::chrono::duration<double> period = now - period_began_;
    wal_rate_ = static_cast<double>(bytes_in_period_) / period.count();
    bytes_in_period_ = 0;
    period_began_ = now;
    usual_sync_ =
        std::min(recent_sync_, usual_sync_ + (recent_sync_ - usual_sync_) / kUsualPeriods);
  }
  void note_wal_synced(Instant now) {  // All of its writes.
    idle_from_.store(now + kWalIdleAfter, std::memory_order_relaxed);
    recent_sync_ += (now - sync_began_ - recent_sync_) / kRecentSyncs;
    const double slowness = 1.0 * recent_sync_ / (2 * usual_sync_ + kHarmlessDelay);
    restraint_.store(std::clamp(slowness * slowness, 1.0, kMostRestraint),
                     std::memory_order_relaxed);
  }
  void hurry_snapshots(double haste) { haste_.store(haste, std::memory_order_relaxed); }

  [[nodiscard]] bool wal_is_writing() const { return idle_from_.load() == kNever; }

  // How long a write of `bytes` in that lane should wait. Any thread may ask.
  [[nodiscard]] Duration pause(Lane lane, std::size_t bytes, Instant now) const {
    if (lane == Lane::kWal || now >= idle_from_.load()) return 0ns;
    const double least = kLeastBytesPerSecond * (lane == Lane::kSnapshot ? haste_.load() : 1);
    const double restraint = bytes > Layout().piece_bytes ? restraint_.load() : 1;
    const double rate = std::max(least, kTimesTheWal * wal_rate_) / restraint;
    return std::chrono::duration_cast<Duration>(1.0s * (static_cast<double>(bytes) / rate));
  }

 private:
  static constexpr double kLeastBytesPerSecond = 64 << 20;
  // A request keeps about twice as many bytes of old rows in memory, for the snapshot, as it logs.
  static constexpr double kTimesTheWal = 2.5;
  static constexpr Duration kWalIdleAfter = 2ms;
  static constexpr Duration kPeriod = 200ms;

  static constexpr int kRecentSyncs = 8;
  static constexpr int kUsualPeriods =
      300;  // A disk that stays slow becomes usual within a minute.
  static constexpr Duration kHarmlessDelay = 1ms;
  static constexpr double kMostRestraint = 8;

  Instant period_began_;
  std::uint64_t bytes_in_period_ = 0;
  Instant sync_began_;
  Duration recent_sync_{};
  Duration usual_sync_{};
  std::atomic<Instant> idle_from_{};
  std::atomic<double> wal_rate_ = 0;  // In bytes a second.
  std::atomic<double> haste_ = 1;
  std::atomic<double> restraint_ = 1;
};

}  // namespace tidelock::storage
