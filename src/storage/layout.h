#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace tidelock::storage {

inline constexpr std::size_t kPage = 4096;  // Writes begin at a multiple of this.

// Sizes, which tests make tiny. They may differ from one run to the next.
struct Layout {
  std::size_t segment_bytes = 8 << 20;  // Whole pages.
  std::size_t spare_segments = 4;       // Written ahead of need, so that syncs only overwrite.
  std::size_t usual_segments = 44;      // What a busy WAL needs between two snapshots.
  std::size_t max_segments = 160;       // The WAL's bound: see nopaxos::WalSpace.
  std::size_t piece_bytes = 64 << 10;   // Whole pages. A snapshot has a checksum for each piece.
  std::size_t max_queued_pieces = 8;    // The writes that may wait in each background lane.

  // The WAL's bound suits a snapshot of up to this size, and so do the settings for snapshots and
  // catch-up. For a larger snapshot they grow in proportion.
  std::uint64_t usual_snapshot_bytes = 128 << 20;
  std::size_t max_scaled_segments = 1 << 13;  // Each segment is an open file.
  // The newest part of the log stays in memory. Older entries are read back from the WAL.
  std::uint64_t resident_log_bytes = 384 << 20;

  [[nodiscard]] double scale_for(std::uint64_t snapshot_bytes) const {
    const auto usual = static_cast<double>(usual_snapshot_bytes);
    return std::max(1.0, static_cast<double>(snapshot_bytes) / usual);
  }
  [[nodiscard]] std::uint64_t wal_bound(double scale) const {
    const auto grown = static_cast<std::size_t>(static_cast<double>(max_segments) * scale);
    return std::max(max_segments, std::min(grown, max_scaled_segments)) * segment_bytes;
  }
  // A large state leaves less memory for the log.
  [[nodiscard]] std::uint64_t resident_log(double scale) const {
    return static_cast<std::uint64_t>(static_cast<double>(resident_log_bytes) /
                                      std::min(scale, 3.0));
  }
  // Small background writes delay the WAL's syncs least, but cannot keep up with a large state.
  [[nodiscard]] static std::size_t pieces_per_write(double scale) {
    return static_cast<std::size_t>(std::min(scale, 8.0));
  }
};

}  // namespace tidelock::storage
