#include "storage/wal_writer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "protocol/parsed_batch.h"
#include "storage/incidents.h"
#include "storage/salvage.h"

namespace tidelock::storage {

using nopaxos::HardState;
using nopaxos::Slot;
using nopaxos::Trust;

WalWriter::WalWriter(Disk& disk, const Owner& owner, const Layout& layout, Entropy entropy,
                     WalEnd end, std::vector<std::string> files)
    : disk_(disk),
      owner_(owner),
      layout_(layout),
      entropy_(std::move(entropy)),
      run_{entropy_()},
      end_(std::move(end)),
      pool_(disk, layout, std::move(files)),
      index_(disk, layout),
      log_(disk.marker().value_or(Marker{}).log) {}

void WalWriter::open(const HardState& hard_state, Slot last, Slot snapshot) {
  trimmed_ = snapshot;
  set_trust(hard_state.trust);
  FrameHead head{.run = run_, .write = ++end_.write, .hard_state = hard_state, .keep = last};
  Entries none;
  disk_.write_now(next_frame(head, none));
  synced_ = end_.write;
  marked_segment_ = end_.segments.back().number;
  last_ = last;
  note_synced_end();
  if (trust_ == Trust::kVerified) disk_.set_marker(marker_for(hard_state));
}

// Until the one frame that gives the trust is durable, the disk is lost and can be repaired again.
// The marker names a write that this WAL no longer has, so it is cleared meanwhile, as by a reboot.
// The incident is closed only afterwards, which is still before any vote.
void WalWriter::restore(const LastWrite& write, Slot snapshot, Entries entries) {
  check(is_lost() && ready(), "only an idle, lost disk is restored");
  raise_version(write.version);
  raise_version_for(entries);
  trimmed_ = snapshot;
  vouchers_ = {};
  FrameHead head{
      .run = run_, .write = ++end_.write, .hard_state = write.hard_state, .keep = snapshot};
  head.hard_state.trust = Trust::kLost;
  while (!head.completes_write) write_segment_now(head, entries);

  if (write.owns_marker) {
    log_ = disk_.marker().value_or(Marker{}).log;
    disk_.set_marker(std::nullopt);
  }
  vouchers_ = write.vouchers;
  head.write = ++end_.write;
  head.hard_state = write.hard_state;
  disk_.write_now(next_frame(head, entries));
  if (write.owns_marker) disk_.set_marker(marker_for(write.hard_state));
  set_trust(write.hard_state.trust);
}

// Each entry gets a frame, so that later damage costs no more than it would have before. The frames
// share one sync, and a tear among them would pass for damage. So the header, without which a file
// holds nothing, is written once they are durable.
void WalWriter::write_segment_now(FrameHead& head, Entries& entries) {
  start_segment();
  DiskWrite frames{.file = end_.segments.back().file, .sync = Sync::kThisWrite};
  while (!head.completes_write && has_room(0)) {
    const DiskWrite frame = append_frame(head, entries, /*most=*/1, /*compress=*/false);
    frames.bytes.replace(frame.offset, Bytes::npos, frame.bytes);
  }
  const DiskWrite first_page{frames.file, 0, frames.bytes.substr(0, kPage), Sync::kThisWrite};
  std::fill_n(frames.bytes.begin(), kHeaderBytes, '\0');
  disk_.write_now(frames);
  disk_.write_now(first_page);
}

void WalWriter::raise_version_for(Entries entries) {
  for (const nopaxos::LoggedEntry* logged : entries) {
    const auto* config = config_in(logged->entry);
    if (config != nullptr) raise_version(config->version);
    // A replica that has missed the change of view logs these without the configuration.
    const auto* stamped = std::get_if<nopaxos::Stamped>(&logged->entry);
    if (stamped && nopaxos::encoding_of(stamped->batch) == nopaxos::BatchEncoding::kCompact) {
      raise_version(nopaxos::kVersion4);
    }
  }
}

// Once this disk's word counts, there is no way back to its earlier files.
void WalWriter::set_trust(Trust trust) {
  if (trust_ == Trust::kLost && trust != Trust::kLost) {
    follows_damage_ = Incidents::close_all(disk_);
    pool_.release();
  }
  trust_ = trust;
}

Marker WalWriter::marker_for(const HardState& hard_state) const {
  return {end_.write, end_.link, hard_state.promised.number, hard_state.generation, log_};
}

// A history that has committed no session of its own has granted nothing, and may yet be abandoned.
void WalWriter::note_log(const nopaxos::Prefix& tip, Slot committed) {
  log_.resumed = std::max(log_.resumed, tip.session.resumed);
  const bool has_served = tip.origin < tip.session.opened_at && tip.session.opened_at <= committed;
  if (has_served || tip.birth == log_.birth) {
    log_ = {tip.birth, committed, tip.session.number, log_.resumed};
  }
}

void WalWriter::prepare(const std::vector<std::string>& unused,
                        std::vector<std::string> before_incident) {
  if (trust_ == Trust::kLost) pool_.protect(std::move(before_incident));
  for (const std::string& file : unused) pool_.offer(file);
  pool_.fill_now(end_.segments.back().file);
}

void WalWriter::poll(double scale) {
  scale_ = scale;
  index_.set_scale(scale);
  pool_.poll(scale);
  const Ticket finished = disk_.finished(Lane::kWal);
  if (in_flight_.empty() || in_flight_.front().ticket > finished) return;
  for (; !in_flight_.empty() && in_flight_.front().ticket <= finished; in_flight_.pop_front()) {
    const InFlight& done = in_flight_.front();
    if (done.verified)
      disk_.set_marker(done.marker);  // First, since a vote may follow from synced().
    synced_ = done.marker.write;
    marked_segment_ = done.segment;
    replaced_through_ = std::min(replaced_through_, done.keep);
  }
  for (; !unsynced_.empty() && unsynced_.front().write <= synced_; unsynced_.pop_front()) {
    index_.note_synced(std::move(unsynced_.front().frame));
  }
  if (in_flight_.empty()) note_synced_end();
}

// Entries that a view change has dropped need no snapshot. Otherwise a WAL full of them could
// neither take the entries that replace them nor be trimmed.
void WalWriter::note_synced_end() {
  synced_oldest_ = end_.segments.front().number;
  if (std::exchange(highest_, last_) > last_) {
    for (Segment& segment : end_.segments) segment.highest = std::min(segment.highest, last_);
  }
  count_trimmed_segments();
}

void WalWriter::trim(Slot slot) {
  trimmed_ = slot;
  count_trimmed_segments();
}

void WalWriter::count_trimmed_segments() {
  for (; trimmed_segments_ < end_.segments.size(); ++trimmed_segments_) {
    const Segment& segment = end_.segments[trimmed_segments_];
    const bool is_superseded = segment.number <= replaced_ && replaced_through_ <= trimmed_;
    if (segment.number >= marked_segment_ || (segment.highest > trimmed_ && !is_superseded)) return;
  }
}

nopaxos::WalSpace WalWriter::space() const {
  const std::size_t closed = end_.segments.size() - trimmed_segments_ - 1;
  return {.used = closed * layout_.segment_bytes + end_.tail->offset(),
          .bound = layout_.wal_bound(scale_)};
}

nopaxos::WriteNumber WalWriter::write(const HardState& hard_state, Slot keep, Entries entries) {
  check(entries.empty() || entries.back()->prefix.mark.slot == keep + entries.size(),
        "a write's entries follow the slot that it keeps");
  // Only verification makes up for having forgotten something.
  if (trust_ != Trust::kLost || hard_state.trust == Trust::kVerified) set_trust(hard_state.trust);
  FrameHead head{.run = run_, .write = ++end_.write, .hard_state = hard_state, .keep = keep};
  head.hard_state.trust = trust_;
  last_ = keep + entries.size();
  if (!entries.empty()) note_log(entries.back()->prefix, hard_state.sync_point);
  raise_version_for(entries);

  Ticket ticket;
  while (!head.completes_write) ticket = disk_.submit(Lane::kWal, next_frame(head, entries));
  in_flight_.push_back({ticket, marker_for(hard_state), keep, end_.segments.back().number,
                        trust_ == Trust::kVerified});
  return end_.write;
}

DiskWrite WalWriter::next_frame(FrameHead& head, Entries& entries) {
  // Compact batches shrink too little to be worth the time.
  const bool compress =
      version_ >= nopaxos::kVersion2 && version_ < nopaxos::kVersion4 && scale_ > 1;
  // Entries are taken by their plain size. So they would fill a segment's end with ever smaller
  // compressed frames, each of which takes a sync.
  const std::size_t least_room =
      compress ? std::min(entries.size() * kMaxSmallFrame, layout_.segment_bytes / 8) : 0;
  if (!has_room(least_room) || follows_damage_ || replacement_needs_segment()) start_segment();
  return append_frame(head, entries, entries.size(), compress);
}

DiskWrite WalWriter::append_frame(FrameHead& head, Entries& entries, std::size_t most,
                                  bool compress) {
  Segment& segment = end_.segments.back();
  encoded_.clear();
  std::size_t taken = 0;
  for (; taken < std::min(most, entries.size()) && has_room(encoded_.size()); ++taken) {
    put_entry(encoded_, *entries[taken]);
  }
  if (taken > 0) segment.highest = std::max(segment.highest, head.keep + taken);
  highest_ = std::max(highest_, segment.highest);
  entries = entries.subspan(taken);
  head.completes_write = entries.empty();
  head.snapshot = trimmed_;
  head.vouchers = vouchers_;

  // Frames are packed, or a quiet replica would spend a page on every tick. Writing the last page
  // again cannot harm the frames in it, whose bytes stay the same.
  Tail& tail = *end_.tail;
  WalIndex::Extent frame{head.keep, head.keep + taken, segment.file, tail.offset(),
                         0,         tail.salt,         end_.link};
  DiskWrite write{segment.file, tail.page_offset, std::move(tail.page), Sync::kThisWrite};
  end_.link = put_frame(write.bytes, tail.salt, end_.link, head, encoded_, compress);
  const std::size_t filled = write.bytes.size() / kPage * kPage;
  tail.page_offset += filled;
  tail.page = write.bytes.substr(filled);
  segment.size = tail.offset();
  frame.size = tail.offset() - frame.offset;
  unsynced_.push_back({head.write, std::move(frame)});
  head.keep = head.keep + taken;
  return write;
}

void WalWriter::start_segment() {
  follows_damage_ = false;
  std::deque<Segment>& segments = end_.segments;
  // Take a file before giving any back: those are free only once this header is on the disk.
  segments.push_back({.file = pool_.take(), .number = ++end_.segment});
  count_trimmed_segments();
  for (; trimmed_segments_ > 0 && !snapshot_is_damaged_; --trimmed_segments_) {
    retired_.push_back(std::move(segments.front()));
    segments.pop_front();
  }
  while (!retired_.empty() && !index_.needs_segment(retired_.front().highest)) {
    pool_.give_back(std::move(retired_.front().file));
    retired_.pop_front();
  }

  const SegmentHeader header{.number = end_.segment,
                             .oldest = segments.front().number,
                             .previous = end_.link,
                             .salt = {entropy_()}};
  end_.tail = {
      .salt = header.salt, .page = encode_header({owner_, header, version_}), .version = version_};
}

// The lane puts this write after the header that freed the file, and before any reuse.
void WalWriter::blank_spare(const std::string& file) {
  if (std::ranges::count(spares(), file) == 0) return;
  disk_.submit(Lane::kWal, {file, 0, Bytes(kHeaderBytes, '\0'), Sync::kThisWrite});
}

void WalWriter::replace_files() {
  check(ready(), "every write that ends after this begins in a new segment");
  replaced_ = end_.segments.back().number;
  replaced_through_ = last_;
}

// Each replacement can retire two more segments, which space() leaves out. Once there are many, a
// replacement lasts until they are spares.
bool WalWriter::is_replacing_files() const {
  const bool many = retired_.size() * layout_.segment_bytes > layout_.wal_bound(scale_) / 2;
  const Segment& oldest = many ? retired_.front() : end_.segments.front();
  return oldest.number <= replaced_;
}

std::optional<Slot> WalWriter::damaged_through() const {
  // The header that drops the last of them counts only once it is synced.
  return synced_oldest_ <= replaced_ ? std::optional(replaced_through_) : std::nullopt;
}

// One segment ends the writes to those that are replaced, and another's header frees them.
bool WalWriter::replacement_needs_segment() const {
  return end_.segments.back().number <= replaced_ ||
         (!snapshot_is_damaged_ && end_.segments.front().number <= replaced_ &&
          end_.segments[trimmed_segments_].number > replaced_);
}

bool WalWriter::has_room(std::size_t bytes) const {
  return end_.tail && end_.tail->version >= version_ &&
         end_.tail->offset() + bytes + kMaxSmallFrame <= layout_.segment_bytes;
}

}  // namespace tidelock::storage
