#include "storage/scrub.h"

#include <algorithm>

#include "base/error.h"

namespace tidelock::storage {
namespace {

constexpr Duration kPausePerByte = 1us;
constexpr Duration kLeastPause = 500ms;
constexpr std::size_t kMostBlankedPerRound = 8;  // Each takes a sync, which delays the WAL.

bool is_whole(Disk& disk, const Segment& segment) {
  const Bytes bytes = disk.read(segment.file, 0, segment.size).value_or(Bytes());
  if (bytes.size() < segment.size) return false;
  const std::optional file = decode_header(ByteView(bytes).substr(0, kHeaderBytes), disk.name());
  const auto* header = file ? std::get_if<SegmentHeader>(&file->contents) : nullptr;
  if (header == nullptr || header->number != segment.number) return false;
  ByteView rest = ByteView(bytes).substr(kHeaderBytes);
  for (Link link = header->previous; const auto frame = get_frame(rest, header->salt, link);) {
    rest.remove_prefix(frame->size);
    link = frame->link;
  }
  return rest.empty();
}

// A read that fails shows nothing, and a file of another format is not ours to change.
bool has_damaged_header(Disk& disk, const std::string& file) try {
  const Bytes bytes = disk.read(file, 0, kHeaderBytes).value_or(Bytes());
  return bytes.find_first_not_of('\0') != Bytes::npos && !decode_header(bytes, disk.name());
} catch (const Error&) {
  return false;
}

}  // namespace

bool Scrub::advance(Instant now) {
  wal_.set_snapshot_damaged(snapshots_.is_damaged());
  if (now < due_ || !wal_.ready()) return false;
  if (damaged_spares_.valid()) {
    if (damaged_spares_.wait_for(0s) != std::future_status::ready) return false;
    due_ = now + std::max(pause_, kLeastPause);
    end_round();
    return false;
  }
  if (!is_whole_.valid()) {
    if (!wal_.is_replacing_files()) pause_ = kPausePerByte * begin_next_read();
    return false;
  }
  if (is_whole_.wait_for(0s) != std::future_status::ready) return false;
  due_ = now + std::max(pause_, kLeastPause);
  const std::shared_ptr read = std::exchange(snapshot_, nullptr);
  try {
    if (is_whole_.get()) return false;
  } catch (const Error&) {
    // A restart could not read it either.
  }
  // What was read may have been replaced meanwhile.
  if (read ? read != snapshots_.latest() : segment_ < wal_.segments().front().number) {
    return false;
  }
  if (read) snapshots_.note_damage();
  wal_.set_snapshot_damaged(snapshots_.is_damaged());
  wal_.replace_files();
  return true;
}

std::uint64_t Scrub::begin_next_read() {
  const std::shared_ptr snapshot = std::static_pointer_cast<SnapshotFile>(snapshots_.latest());
  if (snapshot && !snapshots_.is_damaged() && snapshot_reads_ <= snapshot->blocks()) {
    snapshot_ = snapshot;
    is_whole_ = snapshot_reads_ == 0 ? snapshot->verify_header_later()
                                     : snapshot->verify_later(snapshot_reads_ - 1);
    ++snapshot_reads_;
    return std::min(snapshot->size(), snapshot->block_bytes());
  }
  const auto& segments = wal_.segments();
  const auto next = std::ranges::upper_bound(segments, segment_, {}, &Segment::number);
  if (next == segments.end()) return begin_reading_spares();
  segment_ = next->number;
  is_whole_ =
      disk_.read_later([&disk = disk_, segment = *next] { return is_whole(disk, segment); });
  return next->size;
}

// A restart cannot know that a file with a damaged header was a spare, and not the WAL's end.
std::uint64_t Scrub::begin_reading_spares() {
  std::vector<std::string> files = snapshots_.spares();
  files.insert(files.end(), wal_.spares().begin(), wal_.spares().end());
  damaged_spares_ = disk_.read_later([&disk = disk_, files] {
    std::vector<std::string> damaged;
    for (const std::string& file : files) {
      if (has_damaged_header(disk, file)) damaged.push_back(file);
      if (damaged.size() == kMostBlankedPerRound) break;
    }
    return damaged;
  });
  return files.size() * kPage;
}

void Scrub::end_round() {
  for (const std::string& file : damaged_spares_.get()) {
    wal_.blank_spare(file);
    snapshots_.blank_spare(file);
  }
  snapshot_reads_ = 0;
  segment_ = {};
}

}  // namespace tidelock::storage
