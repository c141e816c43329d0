#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "nopaxos/sequencer/sequencer.h"
#include "server/sequencer/throttle.h"

namespace tidelock::server {

// Keeps a Throttle informed. A sequencer has no state of its own, so it lists the principals
// through the log, as an operator would.
class QuotaReader {
 public:
  explicit QuotaReader(Throttle& throttle) : throttle_(throttle) {}

  // A sequencer's heartbeats call this often enough.
  void ask_if_due(nopaxos::Sequencer& sequencer, Instant now);
  // Only a call can change a quota. With none, it stops asking.
  void note_calls() { outdated_ = true; }
  void on_answer(const nopaxos::Output& output);
  void start_over();  // For a new session: a standby has heard of no change.

 private:
  static constexpr Duration kInterval = 250ms;  // Between rounds, and before asking again.

  Throttle& throttle_;
  Bytes after_;  // The last name that this round has reached.
  nopaxos::CallId call_{1};
  Instant ask_at_;
  bool in_round_ = false;
  bool outdated_ = true;  // Something may have changed since the last round began.
};

}  // namespace tidelock::server
