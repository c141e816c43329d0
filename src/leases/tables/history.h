#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "leases/streams/streams.h"
#include "leases/tables/name.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

// The latest changes, for watchers. It knows nothing of them: each asks for what came after the
// last revision that it saw. Like any read, that shows only what is committed.
//
// Within its capacity it keeps the changes of the last kKeptFor, and at least the newest
// kKeptAnyway.
//
// A copy is cheap, and can still be read as it was while the original moves on.
class History {
 public:
  static constexpr Duration kKeptFor = 15s;
  static constexpr std::uint32_t kKeptAnyway = 1'000'000;
  static constexpr std::size_t kMaxChangeFraming = 40;  // All of a ChangeRecord but its texts.
  // So a chunk just fits 4 KiB. Another thread may read all but so many of a copy's changes.
  static constexpr std::size_t kChangesPerChunk = 240;

  struct TimeMark {
    LeaseTime time;
    Revision newest;
  };

  History(std::uint32_t capacity, const nopaxos::ClusterVersion& version)
      : capacity_(capacity), version_(version) {}

  void set_capacity(std::uint32_t capacity);  // Forgets the oldest changes beyond it.
  void note_time(LeaseTime now);              // Without this, only the capacity counts.

  // These give the change the next revision. The second takes the encoding of a ChangeRecord whose
  // revision is zero, which has at most room_for() bytes.
  void add(ChangeRecord& record);
  void add(ByteView encoded);
  [[nodiscard]] static std::size_t room_for(const ChangeRecord& record) {
    return kMaxChangeFraming + record.change.name.size() + record.change.value.size() +
           record.who.size();
  }

  [[nodiscard]] Result read(const Watch& watch, nopaxos::ClusterVersion version) const;
  // Adds the changes under any of `prefixes` and finishes `out`, with work in proportion to its
  // room. The history must have the whole range.
  void read(std::span<const Bytes> prefixes, Revision after, Revision through,
            PieceWriter& out) const;

  // It has the changes after the first of these, up to the second.
  [[nodiscard]] Revision forgotten() const { return forgotten_; }
  [[nodiscard]] Revision newest() const { return newest_; }
  [[nodiscard]] ByteView encoded(Revision revision) const;  // A ChangeRecord.
  [[nodiscard]] bool is_of_version_1(Revision revision) const { return revision <= version_1_end_; }
  // One for each second. There is none until it has held kKeptAnyway changes.
  [[nodiscard]] const std::vector<TimeMark>& marks() const { return marks_; }

  // Forgets everything, and numbers the next change after `revision`.
  void start_after(Revision revision);
  // These add from a snapshot, unless no machine could have saved that next.
  [[nodiscard]] bool restore(const ChangeView& change);
  [[nodiscard]] bool restore(const ChangeRecord& record);
  [[nodiscard]] bool restore(const ExplainedChange& change);
  [[nodiscard]] bool restore(const RevokedEnd& end);
  [[nodiscard]] bool restore(std::vector<TimeMark> marks);

  bool dismantle() {
    if (!chunks_.empty()) chunks_.pop_back();
    return chunks_.empty();
  }

 private:
  struct Chunk;
  class Reading;

  void forget_some();
  // `write` is given room for `most` bytes, and returns the end of those that it wrote.
  void append(ByteView name, std::size_t most, const auto& write);
  void append(const ChangeRecord& record, bool is_of_version_1);
  [[nodiscard]] bool restore_longer(const ChangeRecord& record, const auto& whole);
  [[nodiscard]] bool may_follow(const ChangeView& change) const;

  std::uint32_t capacity_;
  const nopaxos::ClusterVersion& version_;
  Revision forgotten_;
  Revision newest_;
  Revision version_1_end_;
  std::vector<TimeMark> marks_;
  Revision old_through_;   // By the marks, the changes up to here are older than kKeptFor.
  Revision chunks_after_;  // The first chunk starts with the change after this one.
  std::deque<std::shared_ptr<Chunk>> chunks_;

  // When a frontend dies, its many watchers of narrow prefixes all read the last few seconds. So a
  // run of changes that is read in vain again and again gets an index. No snapshot has it.
  struct RunIndex {
    std::size_t misses = 0;
    std::vector<std::uint16_t> by_name;
  };
  mutable std::map<std::uint64_t, RunIndex> runs_;
};

}  // namespace tidelock::leases
