#pragma once

#include <optional>
#include <utility>

#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// Tells the sequencer what has reached the disk.
class Voter {
 public:
  Voter(Context& context, const LogStore& log_store) : context_(context), log_store_(log_store) {}

  // Votes for what is new. The sequencer needs no more votes up to `committed`.
  void advance(Slot committed);
  void note(const Heartbeat& heartbeat);
  // The sequencer is still waiting, so the last votes may have been lost.
  void repeat() { repeat_ = true; }

 private:
  Instant date_write(Instant now);
  void vote(Slot committed);
  void report_slow_disk();

  Context& context_;
  const LogStore& log_store_;
  View view_;
  Mark voted_;
  Instant written_at_;  // At the earliest. Counting suspension.
  // How far real time was ahead of our own, at the last two new votes.
  std::optional<std::pair<Duration, Duration>> asleep_at_votes_;
  Heartbeat heard_;  // The latest, of any session that the log has ended in.
  bool repeat_ = false;
  Instant reported_at_;
};

}  // namespace tidelock::nopaxos
