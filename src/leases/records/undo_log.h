// What the records were before the slots that are not yet committed. See
// journal/bugs/a-refused-commit-stayed-applied.md.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "leases/records/rows.h"

namespace tidelock::leases {

// A leader executes a slot before it is committed, and `accept-loss` must not keep its changes. The
// history has most of what they replaced; this has the rest. It is no part of the replicated state,
// and stays empty on a follower.
class UndoLog {
 public:
  // A version that has left the history.
  struct Replaced {
    Bytes space;
    Bytes key;
    RecordRevision until;
    Version row;  // Its `key` is null.
  };
  // How the store differed at the end of one slot. It points into the log.
  struct Past {
    RecordRevision revision{UINT64_MAX};                       // No change was above this.
    std::map<ByteView, const SpaceRow*> spaces;                // Null for one that did not exist.
    std::map<ByteView, std::vector<const Replaced*>> records;  // By space. These were live.
    std::vector<RecordWrite> parts;                            // That have been removed since.
  };

  // What is noted from now on belongs to `slot`. It forgets the slots up to `committed`.
  void begin_slot(std::uint64_t slot, std::uint64_t committed) {
    uncommitted_slot_ = slot > committed ? slot : 0;
    while (!steps_.empty() && steps_.front().slot <= committed) steps_.pop_front();
  }

  // Call each of these before the change.
  void note_change(RecordRevision revision);
  void note_space(ByteView name, const SpaceRow* before);
  void note_removal(ByteView space, const PartRow& part);
  // Whether a version that was replaced at this revision may be needed.
  [[nodiscard]] bool wants(RecordRevision until) const;
  void keep(Replaced version) { step().versions.push_back(std::move(version)); }

  [[nodiscard]] Past past(std::uint64_t slot) const;

 private:
  struct Step {
    std::uint64_t slot = 0;
    std::optional<RecordRevision> first_change;
    std::map<Bytes, std::optional<SpaceRow>, std::less<>> spaces;
    std::vector<Replaced> versions;
    std::vector<RecordWrite> parts;
  };

  Step& step();

  std::uint64_t uncommitted_slot_ = 0;  // The present slot, or zero if that is committed.
  std::deque<Step> steps_;
};

}  // namespace tidelock::leases
