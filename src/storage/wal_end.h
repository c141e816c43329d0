#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "storage/file_header.h"

namespace tidelock::storage {

struct Segment {
  std::string file;
  SegmentNumber number;
  nopaxos::Slot highest;   // No entry that it holds, and that the log still has, is later.
  std::uint64_t size = 0;  // Of its header and its frames.
};

// Where the next frame goes in the newest segment.
struct Tail {
  Salt salt;
  std::uint64_t page_offset = 0;
  Bytes page;  // The part of the last page that is in use. The next write repeats it.
  nopaxos::ClusterVersion version = nopaxos::kVersion1;  // In the segment's header.

  [[nodiscard]] std::uint64_t offset() const { return page_offset + page.size(); }
};

// All that a writer must know to continue a WAL.
struct WalEnd {
  std::deque<Segment> segments;  // Oldest first.
  std::optional<Tail> tail;      // Without one, the next frame starts a segment.
  Link link;
  nopaxos::WriteNumber write;  // The highest number in use, even by an unfinished write.
  SegmentNumber segment;       // The highest number in use, even by an abandoned segment.
};

}  // namespace tidelock::storage
