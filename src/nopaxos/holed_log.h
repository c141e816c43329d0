#pragma once

#include <map>
#include <optional>
#include <vector>

#include "nopaxos/lack.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// What the last write to a damaged disk says of its log.
struct LogEnding {
  Slot last;
  std::optional<Digest> digest;  // Without it, only a snapshot that reaches `last` will do.
  Slot committed;
  Slot origin;
  Digest birth;  // Zero if the damage has hidden it.
};

// A peer's snapshot, in memory, since the replica's own store has only one draft.
struct FetchedSnapshot {
  Prefix prefix;
  Bytes bytes;
};

// A log with holes, which is proved from its end downwards. A digest covers all the entries before
// it, so an entry that leads to a proved digest is the disk's own, whoever has supplied it.
class HoledLog {
 public:
  // The `readable` entries have only their marks, and some may be of a log that was replaced.
  // Without an `ending` nothing can be proved, but peers may still need those entries.
  HoledLog(std::map<Slot, LoggedEntry> readable, const std::optional<LogEnding>& ending);

  [[nodiscard]] const LoggedEntry* find(Slot slot) const;
  [[nodiscard]] const std::map<Slot, LoggedEntry>& entries() const { return entries_; }
  [[nodiscard]] bool has_ending() const { return ending_.has_value(); }
  // Every later entry is proved.
  [[nodiscard]] Slot unproved() const { return unproved_; }
  [[nodiscard]] Lack lack(Slot snapshot) const;

  // It keeps a peer's entry only while that is at most kWindow slots from being tried.
  void offer(const Mark& mark, const Entry& entry);
  static constexpr std::uint64_t kWindow = 128;

  // Whether the snapshot and the proved entries together make up for the whole log.
  [[nodiscard]] bool is_completed_by(const Prefix& snapshot) const;
  // The entries that follow such a snapshot, or none if it supersedes them.
  [[nodiscard]] std::vector<const LoggedEntry*> entries_after(const Prefix& snapshot) const;

 private:
  void prove();
  [[nodiscard]] bool leads_to_the_end(const Mark& mark) const;

  std::map<Slot, LoggedEntry> entries_;
  std::multimap<Slot, LoggedEntry> offered_;
  std::optional<LogEnding> ending_;
  Slot unproved_;
};

}  // namespace tidelock::nopaxos
