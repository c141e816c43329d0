#include "storage/replay.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <iterator>

#include "storage/frame.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kSegmentsAhead = 8;

// What a segment holds, as far as its frames are whole. Segments can be read in any order.
struct SegmentContents {
  std::vector<Frame> frames;
  Tail tail;
  bool has_later_frame = false;
};

std::optional<SegmentContents> read_contents(Disk& disk, const Found<SegmentHeader>& segment) {
  const auto& [file, header] = segment;
  const std::optional<Bytes> bytes = disk.read(file, 0, disk.size(file));
  if (!bytes || bytes->size() < kHeaderBytes) return std::nullopt;
  SegmentContents contents;
  ByteView rest = ByteView(*bytes).substr(kHeaderBytes);
  for (Link link = header.previous; std::optional frame = get_frame(rest, header.salt, link);) {
    rest.remove_prefix(frame->size);
    link = frame->link;
    contents.frames.push_back(std::move(*frame));
  }
  const std::size_t offset = bytes->size() - rest.size();
  const std::size_t page_offset = offset / kPage * kPage;
  contents.tail = {header.salt, page_offset, bytes->substr(page_offset, offset - page_offset)};
  if (const auto own = decode_header(ByteView(*bytes).substr(0, kHeaderBytes), disk.name())) {
    contents.tail.version = own->version;
  }
  contents.has_later_frame = holds_later_frame(rest, header.salt);
  return contents;
}

std::size_t memory_of(const nopaxos::LoggedEntry& logged) {
  const auto* stamped = std::get_if<nopaxos::Stamped>(&logged.entry);
  return sizeof logged + (stamped != nullptr ? stamped->batch.size() : 0);
}

nopaxos::ArchivedEntry as_archived(const nopaxos::LoggedEntry& logged) {
  if (const auto* stamped = std::get_if<nopaxos::Stamped>(&logged.entry)) {
    return {logged.prefix.mark, batch_hash(*stamped), stamped->batch.size()};
  }
  return {.mark = logged.prefix.mark, .other = std::make_shared<nopaxos::Entry>(logged.entry)};
}

class Replayer {
 public:
  Replayer(Disk& disk, const std::optional<Marker>& marker,
           std::optional<std::uint64_t> resident_bytes)
      : disk_(disk), marker_(marker), resident_bytes_(resident_bytes) {}

  Replay run(const Shelf<SegmentHeader>& shelf) && {
    replay_.end.segment = shelf.highest_number();
    if (shelf.found.empty()) replay_.damage = "there is no journal";
    for (const Found<SegmentHeader>& segment : shelf.found) {
      const SegmentNumber oldest = shelf.found.back().header.oldest;
      if (segment.header.number < oldest) continue;
      if (replay_.damage.empty() && !continues(segment.header, oldest)) {
        replay_.damage = fmt::format("the journal is corrupt or missing before {}", segment.file);
      }
      if (replay_.damage.empty()) {
        take_segment(segment, contents_of(shelf, segment), &segment == &shelf.found.back());
      } else {
        replay_.abandoned.push_back(segment.file);
      }
    }
    if (!replay_.damage.empty()) replay_.end.tail.reset();
    if (marker_ && !replay_.has_marked_write && marker_->is_behind(replay_.state.hard_state)) {
      replay_.has_unmarked_run = true;
    }
    replay_.state.entries.assign(std::move_iterator(entries_.begin()),
                                 std::move_iterator(entries_.end()));
    return std::move(replay_);
  }

 private:
  [[nodiscard]] bool continues(const SegmentHeader& header, SegmentNumber oldest) const {
    if (replay_.end.segments.empty()) return header.number == oldest;
    return header.previous == replay_.end.link;
  }

  // For consecutive segments of `shelf`. It reads the next ones meanwhile.
  std::optional<SegmentContents> contents_of(const Shelf<SegmentHeader>& shelf,
                                             const Found<SegmentHeader>& segment) {
    std::size_t next = &segment - shelf.found.data() + reading_.size();
    for (; next < shelf.found.size() && reading_.size() < kSegmentsAhead; ++next) {
      reading_.push_back(disk_.read_later(
          [&disk = disk_, found = shelf.found[next]] { return read_contents(disk, found); }));
    }
    std::optional<SegmentContents> contents = reading_.front().get();
    reading_.pop_front();
    return contents;
  }

  void take_segment(const Found<SegmentHeader>& segment, std::optional<SegmentContents> contents,
                    bool newest) {
    const auto& [file, header] = segment;
    if (!contents) {
      replay_.damage = fmt::format("{} cannot be read", file);
      replay_.abandoned.push_back(file);
      return;
    }
    WalEnd& end = replay_.end;
    end.segments.push_back({.file = file, .number = header.number});
    end.link = header.previous;
    for (std::uint64_t offset = kHeaderBytes; Frame & frame : contents->frames) {
      const nopaxos::Slot keep = frame.head.keep;
      WalIndex::Extent place{
          keep, keep + frame.entries.size(), file, offset, frame.size, header.salt, end.link};
      offset += frame.size;
      take(std::move(frame), std::move(place));
    }
    end.tail = std::move(contents->tail);
    end.segments.back().size = end.tail->offset();
    // A frame is begun only once the one before is durable, so only the very last can be torn.
    // Older segments are checked by the link in the header of the next.
    if (newest && contents->has_later_frame) {
      replay_.damage = fmt::format("{} is corrupt at byte {}", file, end.tail->offset());
    }
  }

  void take(Frame frame, WalIndex::Extent place) {
    WalEnd& end = replay_.end;
    if (frame.head.write != end.write) unfinished_.clear();  // A crash cut that write short.
    end.write = frame.head.write;
    end.link = frame.link;
    if (!frame.entries.empty()) {
      nopaxos::Slot& highest = end.segments.back().highest;
      highest = std::max(highest, frame.entries.back().prefix.mark.slot);
    }
    compare_with_marker(frame);

    unfinished_.emplace_back(std::move(frame), std::move(place));
    if (!unfinished_.back().first.head.completes_write) return;
    for (auto& [part, its_place] : unfinished_) {
      apply(part);
      replay_.frames.push_back(std::move(its_place));
    }
    unfinished_.clear();
    if (resident_bytes_) archive_down_to(*resident_bytes_);
  }

  // A verified run that has this marker moves it after its first frame, before it writes another.
  void compare_with_marker(const Frame& frame) {
    const Run run = frame.head.run;
    if (marker_ && marker_->link == frame.link) {
      replay_.has_marked_write = true;
      marked_run_ = run;
    }
    if (replay_.has_marked_write && run != marked_run_ && run == last_run_) {
      replay_.has_unmarked_run = true;
    }
    last_run_ = run;
  }

  void apply(Frame& frame) {
    const nopaxos::Slot keep = frame.head.keep;
    for (; !entries_.empty() && last() != keep; entries_.pop_back()) {
      bytes_ -= memory_of(entries_.back());
    }
    std::deque<nopaxos::ArchivedEntry>& archived = replay_.state.archived;
    while (!archived.empty() && last() != keep) archived.pop_back();
    if (last() != keep) replay_.base = keep;  // No entry that it had leads up to these.
    for (nopaxos::LoggedEntry& logged : frame.entries) {
      bytes_ += memory_of(entries_.emplace_back(std::move(logged)));
    }
    replay_.state.hard_state = frame.head.hard_state;
    replay_.snapshot = frame.head.snapshot;
    replay_.state.vouchers = frame.head.vouchers;
  }

  [[nodiscard]] nopaxos::Slot last() const { return replay_.last_archived() + entries_.size(); }

  void archive_down_to(std::uint64_t bytes) {
    for (; bytes_ > bytes && entries_.size() > 1; entries_.pop_front()) {
      if (replay_.last_archived() >= replay_.state.hard_state.sync_point) return;
      bytes_ -= memory_of(entries_.front());
      replay_.state.archived.push_back(as_archived(entries_.front()));
    }
  }

  Disk& disk_;
  std::optional<Marker> marker_;
  std::optional<std::uint64_t> resident_bytes_;
  std::deque<nopaxos::LoggedEntry> entries_;  // After the archived ones.
  std::uint64_t bytes_ = 0;                   // Of those.
  Run marked_run_;
  Run last_run_;
  Replay replay_;
  std::vector<std::pair<Frame, WalIndex::Extent>> unfinished_;
  std::deque<std::future<std::optional<SegmentContents>>> reading_;
};

}  // namespace

Replay replay_wal(Disk& disk, const Shelf<SegmentHeader>& shelf,
                  const std::optional<Marker>& marker,
                  std::optional<std::uint64_t> resident_bytes) {
  return Replayer(disk, marker, resident_bytes).run(shelf);
}

}  // namespace tidelock::storage
