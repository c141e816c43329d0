#pragma once

#include <optional>
#include <utility>

#include "nopaxos/state/context.h"
#include "nopaxos/state/ledger.h"

namespace tidelock::nopaxos {

// Tells the sequencer what has reached the disk.
class Voter {
 public:
  Voter(Context& context, const Ledger& ledger) : context_(context), ledger_(ledger) {}

  // Votes for what is new. The sequencer needs no more votes up to `saved`.
  void advance(Slot saved);
  void note(const Heartbeat& heartbeat);
  // The sequencer is still waiting, so the last votes may have been lost.
  void repeat() { repeat_ = true; }

 private:
  Instant date_write(Instant now);
  void vote(Slot saved);
  void report_slow_disk();

  Context& context_;
  const Ledger& ledger_;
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
