#include "leases/tables/history.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/short_bytes.h"
#include "leases/containers/pool.h"
#include "leases/operations/events.h"
#include "wire/nib.h"

namespace tidelock::leases {
namespace {

// For one Watch, whether or not they match: this many changes, and this many bytes of their names.
constexpr std::size_t kMaxScanned = 1024;
constexpr std::size_t kMaxScannedBytes = 32 << 10;
// From cluster version 2 on, a name whose first eight bytes rule it out counts only against this.
constexpr std::size_t kMaxPassedOver = 16 << 10;
constexpr std::size_t kRoom = nopaxos::kMaxOutputBody - 16;

constexpr Duration kMarkInterval = 1s;
constexpr std::size_t kMostMarks = History::kKeptFor / kMarkInterval + 1;

constexpr std::uint64_t kChangesPerRun = 8192;
constexpr std::size_t kMissesWorthAnIndex = 4 * kChangesPerRun;
constexpr std::size_t kMostIndexedRuns = 512;
constexpr std::size_t kMostFoundByIndex = 64;

std::uint64_t mask_for(ByteView prefix) {
  return first_word(Bytes(std::min(prefix.size(), sizeof(std::uint64_t)), '\xff'));
}

ByteView name_in(ByteView change) {
  wire::Cursor in(change);
  in.varint();  // Its revision,
  in.varint();  // and its kind.
  return in.take(in.varint());
}

}  // namespace

// Only ever appended to, which is what lets copies of a History share it.
struct History::Chunk {
  // Texts packed into blocks of the pool.
  class Column {
   public:
    void set(std::size_t row, std::size_t most, const auto& write) {
      if (blocks_.empty() || used_ + most > sizeof(Block)) {
        blocks_.push_back(std::make_unique_for_overwrite<Block>());
        prefetch_aligned_row(blocks_.back().get());  // It was last used millions of changes ago.
        used_ = 0;
      }
      char* const start = blocks_.back()->bytes.data() + used_;
      const auto size = static_cast<std::uint32_t>(write(start) - start);
      places_[row] = {static_cast<std::uint8_t>(blocks_.size() - 1), used_ & 0xfff, size & 0xfff};
      used_ += size;
    }
    ByteView operator[](std::size_t row) const {
      const Place place = places_[row];
      return {blocks_[place.block]->bytes.data() + place.offset, place.size};
    }

   private:
    struct Block : Pooled {
      std::array<char, 2048> bytes;
    };
    static_assert(kMaxChangeFraming + kMaxName + kMaxValue + 2 * kMaxActor <= sizeof(Block));
    struct Place {
      std::uint32_t block : 8;
      std::uint32_t offset : 12;
      std::uint32_t size : 12;
    };

    std::vector<std::unique_ptr<Block>, PoolAllocator<std::unique_ptr<Block>>> blocks_;
    std::uint32_t used_ = 0;  // Of the last block.
    std::array<Place, kChangesPerChunk> places_{};
  };

  Column changes;  // Encoded.
  // Of their names, so that a reader passes over most other names without decoding them.
  std::array<std::uint64_t, kChangesPerChunk> starts{};
};

// Their memory is freed a chunk at a time, as later changes come.
void History::set_capacity(std::uint32_t capacity) {
  capacity_ = capacity;
  if (lead(newest_, forgotten_) > capacity_) forgotten_ = {newest_.value - capacity_};
}

void History::note_time(LeaseTime now) {
  if (marks_.empty() ? lead(newest_, forgotten_) < kKeptAnyway
                     : now - marks_.back().time < kMarkInterval) {
    return;
  }
  if (marks_.size() == kMostMarks) marks_.erase(marks_.begin());
  marks_.push_back({now, newest_});
  if (marks_.size() == kMostMarks) old_through_ = marks_.front().newest;
}

void History::append(ByteView name, std::size_t most, const auto& write) {
  const std::size_t index = lead(newest_, chunks_after_) % kChangesPerChunk;
  if (index == 0) chunks_.push_back(std::allocate_shared<Chunk>(PoolAllocator<Chunk>()));
  Chunk& chunk = *chunks_.back();
  chunk.changes.set(index, most, write);
  chunk.starts[index] = first_word(name);
  ++newest_;

  if (lead(newest_, forgotten_) > capacity_) ++forgotten_;
  if (lead(forgotten_, chunks_after_) < kChangesPerChunk) return;
  chunks_.pop_front();
  chunks_after_ = chunks_after_ + kChangesPerChunk;
}

void History::append(const ChangeRecord& record, bool is_of_version_1) {
  append(record.change.name, room_for(record), [&](char* next) {
    return is_of_version_1 ? wire::put_in_place(next, record.change)
                           : wire::put_in_place(next, record);
  });
  if (is_of_version_1) version_1_end_ = newest_;
}

// Two go for each that comes, so the history shrinks again after a burst. A restore forgets none.
void History::forget_some() {
  forgotten_ =
      forgotten_ + std::min<std::uint64_t>({2, lead(old_through_, forgotten_),
                                            lead(newest_.next(), forgotten_ + kKeptAnyway)});
}

[[gnu::flatten]] void History::add(ChangeRecord& record) {
  forget_some();
  record.change.revision = newest_.next();
  append(record, version_ == nopaxos::kVersion1);
}

[[gnu::flatten]] void History::add(ByteView encoded) {
  constexpr std::size_t kLongestRevision = 10;
  forget_some();
  append(name_in(encoded), kLongestRevision + encoded.size(), [&](char* next) {
    return copy_short(encoded.substr(1), wire::put_in_place(next, newest_.next()));
  });
}

ByteView History::encoded(Revision revision) const {
  const std::size_t offset = lead(revision, chunks_after_) - 1;
  return chunks_[offset / kChangesPerChunk]->changes[offset % kChangesPerChunk];
}

Result History::read(const Watch& watch, nopaxos::ClusterVersion version) const {
  const Revision after = watch.after.value_or(newest_);
  if (after < forgotten_ || after > newest_) return HistoryGone{forgotten_, newest_};

  const bool passes_over = version >= nopaxos::kVersion2;
  const std::uint64_t wanted = first_word(watch.prefix);
  const std::uint64_t mask = mask_for(watch.prefix);
  Changes page{.through = after};
  const Revision last = std::min(newest_, Revision{after.value + kMaxPassedOver});
  const Chunk* chunk = nullptr;
  std::size_t row = kChangesPerChunk;
  std::size_t scanned = 0;
  std::size_t scanned_bytes = 0;
  std::size_t used = 0;
  for (; page.through < last && scanned < kMaxScanned && scanned_bytes < kMaxScannedBytes;
       ++page.through, ++row) {
    if (row == kChangesPerChunk) {
      const std::size_t offset = lead(page.through, chunks_after_);
      chunk = chunks_[offset / kChangesPerChunk].get();
      row = offset % kChangesPerChunk;
    }
    if (passes_over && (chunk->starts[row] & mask) != wanted) continue;
    ++scanned;
    const ByteView change = chunk->changes[row];
    const ByteView name = name_in(change);
    scanned_bytes += std::min(name.size(), watch.prefix.size());
    if (!name.starts_with(watch.prefix)) continue;
    used += change.size();
    if (used > kRoom) break;
    wire::Cursor in(change);
    wire::get(in, page.changes.emplace_back());
  }
  page.more = page.through < newest_;
  return page;
}

// One call of read(). Its functions return false once `out` is full.
class History::Reading {
 public:
  Reading(const History& history, std::span<const Bytes> prefixes, PieceWriter& out)
      : history_(history), prefixes_(prefixes), out_(out) {
    for (const Bytes& prefix : prefixes) filters_.push_back({first_word(prefix), mask_for(prefix)});
  }

  void run(Revision after, Revision through) {
    // A call may be logged, and so its one piece must be the same on every replica.
    const bool is_narrow =
        out_.most_pieces() > 1 && prefixes_.size() == 1 && prefixes_.front().size() > kRootSize;
    for (at_ = after; at_ < through && work_ < most_work_;) {
      const std::uint64_t run = at_.value / kChangesPerRun;
      const Revision end{(run + 1) * kChangesPerRun};
      const bool is_whole = at_.value % kChangesPerRun == 0 && end <= through;
      if (!(is_narrow && is_whole ? search(run) : scan(std::min(end, through)))) return out_.stop();
    }
    out_.finish(position_of(at_), at_ < through);
  }

 private:
  struct Filter {
    std::uint64_t wanted = 0;
    std::uint64_t mask = 0;
  };
  // In units of passing over one change by its start.
  static constexpr std::size_t kWorkOfDecoding = kMaxPassedOver / kMaxScanned;

  // Where it stops must not depend on where the chunks begin, which a restore changes.
  bool scan(Revision end) {
    while (at_ < end && work_ < most_work_) {
      const std::size_t offset = lead(at_, history_.chunks_after_);
      const Chunk& chunk = *history_.chunks_[offset / kChangesPerChunk];
      for (std::size_t row = offset % kChangesPerChunk;
           row < kChangesPerChunk && at_ < end && work_ < most_work_; ++row, ++at_, ++work_) {
        const auto passes = [&](Filter by) { return (chunk.starts[row] & by.mask) == by.wanted; };
        if (std::ranges::none_of(filters_, passes)) continue;
        const ByteView name = name_in(chunk.changes[row]);
        work_ += kWorkOfDecoding + name.size() / 8;
        const auto covers = [&](const Bytes& prefix) { return name.starts_with(prefix); };
        if (std::ranges::none_of(prefixes_, covers)) continue;
        if (!out_.add(position_of(at_.next()), chunk.changes[row])) return false;
        ++found_;
      }
    }
    return true;
  }

  // `at_` is just before the run.
  bool search(std::uint64_t run) {
    auto& runs = history_.runs_;
    if (runs.size() >= kMostIndexedRuns && !runs.contains(run)) runs.erase(runs.begin());
    RunIndex& index = runs[run];
    const Revision first = at_.next();
    const Revision end = at_ + kChangesPerRun;
    if (index.by_name.empty() && (index.misses < kMissesWorthAnIndex || !may_index_)) {
      const std::size_t work = work_;
      const std::size_t found = found_;
      const bool has_room = scan(end);
      if (found_ - found < kMostFoundByIndex) index.misses += (work_ - work) / kWorkOfDecoding;
      return has_room;
    }
    if (index.by_name.empty()) sort(index, first);
    const ByteView prefix = prefixes_.front();
    const auto name_at = [&](std::uint16_t row) { return name_in(history_.encoded(first + row)); };
    absl::InlinedVector<std::uint16_t, kMostFoundByIndex> rows;
    for (auto row = std::ranges::lower_bound(index.by_name, prefix, {}, name_at);
         row != index.by_name.end() && name_at(*row).starts_with(prefix); ++row) {
      if (rows.size() == kMostFoundByIndex) return scan(end);
      rows.push_back(*row);
    }
    std::ranges::sort(rows);
    at_ = end;
    work_ += 16 * kWorkOfDecoding;
    return std::ranges::all_of(rows, [&](std::uint16_t row) {
      return out_.add(position_of(first + row), history_.encoded(first + row));
    });
  }

  void sort(RunIndex& index, Revision first) {
    std::vector<ByteView> names;
    for (std::uint16_t row = 0; row < kChangesPerRun; ++row) {
      names.push_back(name_in(history_.encoded(first + row)));
      index.by_name.push_back(row);
    }
    std::ranges::sort(index.by_name, {}, [&](std::uint16_t row) { return names[row]; });
    may_index_ = false;  // It takes a millisecond.
  }

  const History& history_;
  std::span<const Bytes> prefixes_;
  PieceWriter& out_;
  absl::InlinedVector<Filter, kMaxRoots> filters_;
  std::size_t most_work_ = kMaxPassedOver * std::min<std::size_t>(out_.most_pieces(), 32);
  bool may_index_ = true;
  Revision at_;
  std::size_t work_ = 0;
  std::size_t found_ = 0;
};

void History::read(std::span<const Bytes> prefixes, Revision after, Revision through,
                   PieceWriter& out) const {
  Reading(*this, prefixes, out).run(after, through);
}

void History::start_after(Revision revision) {
  chunks_.clear();
  runs_.clear();
  chunks_after_ = forgotten_ = newest_ = version_1_end_ = revision;
}

bool History::may_follow(const ChangeView& change) const {
  return change.name.size() <= kMaxName && change.value.size() <= kMaxValue &&
         change.revision == newest_.next();
}

bool History::restore(const ChangeView& change) {
  if (!may_follow(change) || version_1_end_ != newest_) return false;
  append({change}, /*is_of_version_1=*/true);
  return true;
}

bool History::restore(const ChangeRecord& record) {
  if (!may_follow(record.change) || record.who.size() > kMaxActor) return false;
  append(record, /*is_of_version_1=*/false);
  return version_ >= nopaxos::kVersion2;
}

// `whole` begins with `record`.
bool History::restore_longer(const ChangeRecord& record, const auto& whole) {
  if (!may_follow(record.change) || record.who.size() > kMaxActor) return false;
  append(record.change.name, room_for(record) + sizeof(Circumstances),
         [&](char* next) { return wire::put_in_place(next, whole); });
  return true;
}

bool History::restore(const ExplainedChange& change) {
  return restore_longer(change.record, change) && version_ >= nopaxos::kVersion4 &&
         circumstances_in(encoded(newest_));
}

bool History::restore(const RevokedEnd& end) {
  return restore_longer(end.change.record, end) && version_ >= nopaxos::kVersion5 &&
         is_revoked_end(encoded(newest_));
}

bool History::restore(std::vector<TimeMark> marks) {
  marks_ = std::move(marks);
  if (marks_.size() == kMostMarks) old_through_ = marks_.front().newest;
  return marks_.size() <= kMostMarks && version_ >= nopaxos::kVersion2;
}

}  // namespace tidelock::leases
