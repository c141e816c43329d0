#pragma once

#include <array>
#include <optional>

#include "nopaxos/state/context.h"
#include "nopaxos/state/ledger.h"
#include "nopaxos/views/clock_check.h"

namespace tidelock::nopaxos {

// A replica's opinion of its session's sequencer, and of the standbys that offer to replace it.
class SequencerWatch {
 public:
  SequencerWatch(Context& context, const Ledger& ledger);

  void heard(const Heartbeat& heartbeat);
  void offered(std::uint8_t sequencer_index, const SessionRequest& request);
  void ending(SessionNumber session);
  void unreachable(std::uint8_t sequencer_index);
  // The sequencer deserves time to collect a new view's votes.
  void view_started();
  // If nothing has been saved until now, that was not this replica's doing as leader.
  void excuse_stall() { excused_at_ = context_.now(); }
  void advance();

  [[nodiscard]] Slot saved() const { return present_.saved; }
  [[nodiscard]] bool doubts_clock() const { return present_.clock.disagrees(); }
  [[nodiscard]] bool failing() const;  // Silent, deaf or condemned.
  // It is to be replaced, whatever it does from now on.
  void condemn() { present_.condemned = true; }

  // The session to open after the log, if the present one should end and a standby is at hand.
  // If any sequencers are known to be `usable`, only one of those will do.
  [[nodiscard]] std::optional<Session> successor(const Sequencers& usable) const;
  // Whether some sequencer, of any session or of none, can be heard.
  [[nodiscard]] bool hears_any() const { return fresh(any_heard_at_); }
  // Just now, no sequencer is heard to get stamps saved.
  [[nodiscard]] bool held_up() const;
  // For long, and through any changes of session, no sequencer has been heard to get stamps saved.
  [[nodiscard]] bool stalled() const;
  // Stamps take so long to be saved that, with a shorter timeout, it could pass for a stall.
  [[nodiscard]] bool saves_slowly() const;

 private:
  struct Present {
    Present(const Session& opened, Instant now)
        : session(opened), heard_at(now), level_at(now), most_saved(opened.opened_at) {}

    Session session;
    Instant heard_at;
    Instant level_at;  // It last progressed, or knew of everything that we know to be saved.
    Slot saved;
    Slot most_saved;
    ClockCheck clock;
    bool unreachable = false;
    bool condemned = false;
  };
  struct Standby {
    SessionRequest request;
    Instant heard_at;
  };

  [[nodiscard]] bool fresh(Instant heard_at) const;

  Context& context_;
  const Ledger& ledger_;
  Present present_;
  Instant any_heard_at_;
  Instant progressed_at_;  // Some sequencer last saw a new quorum, or had nothing to wait for.
  Instant excused_at_;
  std::array<Standby, kMaxSequencers> standbys_{};
};

}  // namespace tidelock::nopaxos
