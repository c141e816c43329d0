#pragma once

#include <optional>

#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// A standby's part in failure detection. Calls that are lost between the frontends and the
// sequencer never reach a slot, so no replica can miss them. Frontends report that to every
// sequencer. One server's report may be that server's own fault, but two blame the sequencer.
// The standby says so in its offers, and the leader decides.
class FrontendComplaints {
 public:
  explicit FrontendComplaints(const Settings& settings) : settings_(settings) {}

  // For a moment after a new session, frontends still report the last sequencer's fault.
  void begin_session(Instant now) {
    counts_from_ = now + settings_.frontend_timeout();
    last_.reset();
    confirmed_at_.reset();
  }

  void record(Node from, Instant now) {
    if (now < counts_from_) return;
    if (last_ && last_ != from && now - last_at_ < settings_.timing().probation)
      confirmed_at_ = now;
    last_ = from;
    last_at_ = now;
  }

  [[nodiscard]] bool blame_sequencer(Instant now) const {
    return confirmed_at_ && now - *confirmed_at_ < settings_.failure_timeout;
  }

 private:
  const Settings& settings_;
  Instant counts_from_ = kNever;
  std::optional<Node> last_;
  Instant last_at_;
  std::optional<Instant> confirmed_at_;
};

}  // namespace tidelock::nopaxos
