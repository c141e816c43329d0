#pragma once

#include <deque>
#include <optional>

#include "storage/posix/ring_writer.h"
#include "storage/posix/write_thread.h"

namespace tidelock::storage {

// The lane that every request waits for. Each write goes through the ring if it can, and through
// the thread if not.
class WalLane {
 public:
  WalLane(RingWriter& ring, WriteThread& thread) : ring_(ring), thread_(thread) {}

  Ticket submit(DiskWrite write, bool needs_thread);
  [[nodiscard]] Ticket finished();
  [[nodiscard]] Ticket next_ticket() const { return finished_ + (queue_.size() + 1); }

 private:
  struct Queued {
    DiskWrite write;
    bool needs_thread = false;
  };

  void start_first();
  [[nodiscard]] bool first_is_done();

  RingWriter& ring_;
  WriteThread& thread_;
  std::deque<Queued> queue_;         // The first is under way.
  std::optional<Ticket> in_thread_;  // Of the first, unless it is in the ring.
  Ticket finished_;
};

}  // namespace tidelock::storage
