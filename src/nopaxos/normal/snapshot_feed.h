#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "nopaxos/execution_stage.h"

namespace tidelock::nopaxos {

// Draws the pieces of one snapshot from the execution stage, a few ahead of the disk.
class SnapshotFeed {
 public:
  struct Piece {
    std::vector<Bytes> parts;
    bool last = false;
  };

  explicit SnapshotFeed(JobRing<Job>& jobs) : jobs_(jobs) {}

  // Of the state after the slots that have been submitted. The ring must have room.
  // For `scale`, see SnapshotStore::scale_for().
  void begin(double scale = 1);
  void abandon();
  [[nodiscard]] std::optional<Piece> take();

  // Submits at most one job. Returns whether it has more to do at once.
  [[nodiscard]] bool advance(std::size_t slots_waiting);
  void collect(Job& job);

 private:
  enum class State : std::uint8_t { kIdle, kDrafting, kAbandoning };

  [[nodiscard]] bool wants_piece() const;

  JobRing<Job>& jobs_;
  State state_ = State::kIdle;
  std::uint64_t epoch_ = 0;
  std::size_t least_parts_ = 1;
  std::size_t asked_ = 0;  // Pieces that have yet to be collected.
  std::deque<Piece> pieces_;
};

}  // namespace tidelock::nopaxos
