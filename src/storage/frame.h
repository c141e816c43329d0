// The unit of the WAL. A write is one frame, or several if it might not fit its segment.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "protocol/batch.h"
#include "protocol/wal.h"
#include "storage/checksum.h"
#include "storage/marker.h"

namespace tidelock::storage {

// Drawn at each start, so that two runs from copies of one disk never make the same link.
using Run = Opaque<struct RunTag>;

struct FrameHead {
  Run run;
  nopaxos::WriteNumber write;
  bool completes_write = false;
  nopaxos::HardState hard_state;
  nopaxos::Slot keep;  // The frame's entries follow this slot.
  // The hard state relies on a snapshot that reaches this slot. The WAL's own entries up to there
  // may be from a log that the snapshot replaced.
  nopaxos::Slot snapshot;
  nopaxos::ReplicaSet vouchers{};  // Only in format 12. See nopaxos::DiskEvidence.
};

struct Frame {
  FrameHead head;
  std::vector<nopaxos::LoggedEntry> entries;
  Link link;
  std::size_t size = 0;  // On disk.
};

// No frame with one entry is larger.
inline constexpr std::size_t kMaxSmallFrame = nopaxos::kMaxBatch + 288;

void put_entry(Bytes& out, const nopaxos::LoggedEntry& entry);
// Appends the frame that follows `previous`, given what put_entry() made, and returns its link.
// Only format 12 can `compress` them, which never makes the frame larger.
Link put_frame(Bytes& out, Salt salt, Link previous, const FrameHead& head, ByteView entries,
               bool compress = false);

// The frame at the start of `bytes`, if it is whole and follows `previous`.
[[nodiscard]] std::optional<Frame> get_frame(ByteView bytes, Salt salt, Link previous);
// What a frame at the start of `bytes` says of itself. Nothing is checked.
struct FrameStart {
  Salt salt;
  Link link;
};
[[nodiscard]] FrameStart peek_frame(ByteView bytes);
// Whether any frame, whole or not, begins in `bytes` after the first byte.
[[nodiscard]] bool holds_later_frame(ByteView bytes, Salt salt);

}  // namespace tidelock::storage
