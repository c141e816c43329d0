#include "storage/salvage.h"

#include <algorithm>
#include <deque>

#include "storage/frame.h"
#include "storage/verdict.h"
#include "wire/codec.h"

namespace tidelock::storage {
namespace {

using nopaxos::Slot;
using nopaxos::Trust;

struct FileBytes {
  Bytes bytes;
  std::size_t readable_from = 0;  // Every page from here on could be read.
};

// A page that cannot be read is filled with bytes that are no frame.
FileBytes read_what_is_left(Disk& disk, const std::string& file) {
  const std::uint64_t size = disk.size(file);
  if (std::optional<Bytes> whole = disk.read(file, 0, size)) return {std::move(*whole)};
  FileBytes left;
  for (std::uint64_t offset = 0; offset < size; offset += kPage) {
    const std::optional<Bytes> page = disk.read(file, offset, kPage);
    left.bytes += page.value_or(Bytes(kPage, '\xff'));
    if (!page) left.readable_from = left.bytes.size();
  }
  return left;
}

ByteView after_header(const Bytes& bytes) {
  return ByteView(bytes).substr(std::min(bytes.size(), kHeaderBytes));
}

bool is_blank(ByteView bytes) { return bytes.find_first_not_of('\0') == ByteView::npos; }

// Visits each whole frame, with the link that it follows. A damaged frame still tells its own link,
// unless that is what the damage has hit, and then the next frame is lost too. Returns what is
// after the last whole frame.
ByteView scan(ByteView bytes, Salt salt, Link link, const auto& visit) {
  ByteView rest = bytes;
  while (!bytes.empty()) {
    if (std::optional<Frame> frame = get_frame(bytes, salt, link)) {
      bytes.remove_prefix(frame->size);
      rest = bytes;
      const Link previous = std::exchange(link, frame->link);
      visit(std::move(*frame), previous);
    } else {
      link = peek_frame(bytes).link;
      bytes.remove_prefix(std::min(bytes.find(wire::encode(salt), 1), bytes.size()));
    }
  }
  return rest;
}

struct Placement {
  std::deque<Found<SegmentHeader>> segments;  // Oldest first.
  bool has_strays = false;                    // Some file may be a later segment than those.
};

// The frames of a file with a damaged header still show its place: another segment goes on from its
// last frame, or it goes on from the newest segment's.
class Placer {
 public:
  Placer(Disk& disk, const Shelf<SegmentHeader>& shelf) : disk_(disk), shelf_(shelf) {
    for (const Found<SegmentHeader>& segment : shelf.found) {
      if (segment.header.number >= shelf.found.back().header.oldest) segments_.push_back(segment);
    }
  }

  Placement run() && {
    std::vector<std::string> strays = shelf_.damaged;
    while (std::erase_if(strays, [&](const std::string& file) { return place(file); }) > 0) {
    }
    return {std::move(segments_), !strays.empty()};
  }

 private:
  bool place(const std::string& file) {
    const Bytes bytes = read_what_is_left(disk_, file).bytes;
    const ByteView frames = after_header(bytes);
    if (is_blank(frames)) return !frames.empty();
    const auto [salt, first] = peek_frame(frames);
    const Link end = segments_.empty() ? Link{} : last_link(segments_.back());
    if (get_frame(frames, salt, end)) {
      segments_.push_back({file, {.previous = end, .salt = salt}});
      return true;
    }
    const Link last = last_link(frames, salt, first);
    const auto follows = [&](const auto& segment) { return segment.header.previous == last; };
    if (last == Link{}) return false;
    const auto next = std::ranges::find_if(segments_, follows);
    if (next == segments_.end()) return std::ranges::any_of(shelf_.found, follows);
    const Link previous = next != segments_.begin() ? last_link(*std::prev(next)) : Link{};
    segments_.insert(next, {file, {.previous = previous, .salt = salt}});
    return true;
  }

  Link last_link(const Found<SegmentHeader>& segment) {
    const Bytes bytes = read_what_is_left(disk_, segment.file).bytes;
    return last_link(after_header(bytes), segment.header.salt, segment.header.previous);
  }

  static Link last_link(ByteView frames, Salt salt, Link link) {
    scan(frames, salt, link, [&](const Frame& frame, Link) { link = frame.link; });
    return link;
  }

  Disk& disk_;
  const Shelf<SegmentHeader>& shelf_;
  std::deque<Found<SegmentHeader>> segments_;
};

class Salvager {
 public:
  Salvager(Disk& disk, const EarlierFiles& earlier, Slot covered)
      : disk_(disk), earlier_(earlier), covered_(covered) {}

  Salvage run() && {
    const Placement placement = Placer(disk_, earlier_.inventory.segments).run();
    for (const Found<SegmentHeader>& segment : placement.segments) take_segment(segment);
    conclude(placement.has_strays);
    return std::move(salvage_);
  }

 private:
  enum class End : std::uint8_t { kClean, kTornOrDamaged, kDamaged };

  void take_segment(const Found<SegmentHeader>& segment) {
    const auto [bytes, readable_from] = read_what_is_left(disk_, segment.file);
    const Salt salt = segment.header.salt;
    if (segment.header.previous != link_) note_hole();
    link_ = segment.header.previous;
    const ByteView rest = scan(after_header(bytes), salt, link_, [&](Frame frame, Link previous) {
      if (previous != link_) note_hole();
      take(std::move(frame));
    });
    // A write fills the rest of its last page with zeros.
    const std::size_t offset = bytes.size() - rest.size();
    const bool is_clean = offset > kHeaderBytes && !rest.starts_with(wire::encode(salt)) &&
                          is_blank(rest.substr(0, whole_pages(offset) - offset));
    end_ = is_clean ? End::kClean : End::kTornOrDamaged;
    if (readable_from > offset || holds_later_frame(rest, salt)) end_ = End::kDamaged;
  }

  // The frames in a hole may have done anything, so what came before it only suggests entries.
  void note_hole() {
    for (Frame& part : std::exchange(unfinished_, {})) apply(part);
    head_.reset();
    written_since_hole_ = {UINT64_MAX};
    has_unmarked_run_ = has_marked_write_;
  }

  void take(Frame frame) {
    link_ = frame.link;
    const Run run = frame.head.run;
    if (earlier_.marker && earlier_.marker->link == frame.link) {
      has_marked_write_ = true;
      marked_run_ = run;
    }
    has_unmarked_run_ |= has_marked_write_ && run != marked_run_ && run == last_run_;
    last_run_ = run;

    if (!unfinished_.empty() && unfinished_.back().head.write != frame.head.write) {
      unfinished_.clear();
    }
    if (!unfinished_.emplace_back(std::move(frame)).head.completes_write) return;
    for (Frame& part : std::exchange(unfinished_, {})) apply(part);
  }

  void apply(Frame& frame) {
    auto& entries = salvage_.entries;
    const Slot keep = frame.head.keep;
    entries.erase(entries.upper_bound(keep), entries.end());
    if (first_session_ && first_session_->slot > keep) first_session_.reset();
    head_ = frame.head;
    last_ = keep + frame.entries.size();
    written_since_hole_ = std::min(written_since_hole_, keep.next());
    for (nopaxos::LoggedEntry& logged : frame.entries) {
      const nopaxos::Mark mark = logged.prefix.mark;
      if (!first_session_ && std::holds_alternative<nopaxos::Session>(logged.entry)) {
        first_session_ = mark;
      }
      if (mark.slot >= covered_) entries.emplace_hint(entries.end(), mark.slot, std::move(logged));
    }
  }

  void conclude(bool has_strays) {
    if (!head_ || end_ == End::kDamaged) {
      salvage_.obstacle = "the end of the journal is damaged";
      return;
    }
    const std::optional<Marker>& noted = earlier_.marker;
    const bool is_behind = noted && !has_marked_write_ && noted->is_behind(head_->hard_state);
    const Verdict verdict = judge({.on_disk = head_->hard_state.trust,
                                   .marker = noted,
                                   .has_marked_write = has_marked_write_,
                                   .has_unmarked_run = has_unmarked_run_ || is_behind});
    if (verdict.trust == Trust::kLost) {
      salvage_.obstacle = verdict.doubt;
      return;
    }
    // Only a marker can show that no vote followed from what cannot be read.
    if (verdict.trust != Trust::kVerified && (end_ != End::kClean || has_strays)) {
      salvage_.obstacle = "the end of the journal may be damaged";
      return;
    }
    // A reboot since the incident has erased the marker, and the disk may have been changed then.
    const std::optional<Marker> marker = disk_.marker();
    const bool owns_marker = has_marked_write_ && marker && marker->link == noted->link;
    nopaxos::HardState hard_state = head_->hard_state;
    hard_state.trust = owns_marker && !has_strays ? verdict.trust : Trust::kUnproven;
    salvage_.last_write = {hard_state, head_->vouchers, ending(*head_), owns_marker,
                           earlier_.inventory.version};
  }

  [[nodiscard]] nopaxos::LogEnding ending(const FrameHead& head) const {
    nopaxos::LogEnding log{.last = std::max(last_, head.snapshot),
                           .committed = head.hard_state.sync_point,
                           .origin = head.hard_state.origin,
                           .birth = first_session_.value_or(nopaxos::Mark{}).digest};
    for (const auto& [file, header] : earlier_.inventory.snapshots.found) {
      const nopaxos::Prefix& prefix = header.prefix;
      if (prefix.origin == log.origin && prefix.birth != nopaxos::Digest{})
        log.birth = prefix.birth;
    }
    // The WAL's own entries up to its snapshot may be from a log that the snapshot replaced.
    const auto found = salvage_.entries.find(last_);
    if (last_ > head.snapshot && last_ >= written_since_hole_ && found != salvage_.entries.end()) {
      log.digest = found->second.prefix.mark.digest;
    }
    if (log.last == Slot{}) log.digest = nopaxos::Digest{};
    return log;
  }

  Disk& disk_;
  const EarlierFiles& earlier_;
  Slot covered_;
  Salvage salvage_;

  Link link_;
  End end_ = End::kDamaged;  // Of the last segment so far.
  std::vector<Frame> unfinished_;
  std::optional<FrameHead> head_;  // Of the last whole write, unless a hole follows it.
  Slot last_;
  Slot written_since_hole_;  // The entries from this slot on are certainly the log's.
  std::optional<nopaxos::Mark> first_session_;

  bool has_marked_write_ = false;
  bool has_unmarked_run_ = false;  // Or a hole that may hide one.
  Run marked_run_;
  Run last_run_;
};

}  // namespace

Salvage salvage(Disk& disk, const EarlierFiles& earlier, Slot covered) {
  return Salvager(disk, earlier, covered).run();
}

}  // namespace tidelock::storage
