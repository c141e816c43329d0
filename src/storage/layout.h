#pragma once

#include <cstddef>

namespace tidelock::storage {

inline constexpr std::size_t kPage = 4096;  // Writes begin at a multiple of this.

// Sizes, which tests make tiny. They may differ from one run to the next.
struct Layout {
  std::size_t segment_bytes = 8 << 20;  // Whole pages.
  std::size_t spare_segments = 4;       // Written ahead of need, so that syncs only overwrite.
  std::size_t usual_segments = 44;      // What a busy journal needs between two snapshots.
  std::size_t max_segments = 160;       // The journal's bound: see nopaxos::JournalSpace.
  std::size_t piece_bytes = 64 << 10;   // Whole pages. One background write; one snapshot block.
  std::size_t max_queued_pieces = 8;
};

}  // namespace tidelock::storage
