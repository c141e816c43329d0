#pragma once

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
  Context& context_;
  const Ledger& ledger_;
  View view_;
  Mark voted_;
  Instant voted_at_;  // For the first time. Counting suspension.
  Heartbeat heard_;   // The latest, of any session that the log has ended in.
  bool repeat_ = false;
};

}  // namespace tidelock::nopaxos
