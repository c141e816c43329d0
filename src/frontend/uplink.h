#pragma once

#include <deque>
#include <optional>

#include "frontend/backlog.h"
#include "frontend/call_table.h"
#include "frontend/outlet.h"
#include "nopaxos/agenda.h"
#include "nopaxos/settings.h"

namespace tidelock::frontend {

// A frontend's link to the sequencer that stamps. It packs calls into Forwards, and forwards a call
// again when the sequencer reports it lost or the session changes. No timeout ever resends a call,
// so a slow group is sent no more than the window.
class Uplink {
 public:
  Uplink(const nopaxos::Settings& settings, nopaxos::FrontendId self,
         nopaxos::Incarnation incarnation, Outlet& outlet);

  void on_grant(std::uint8_t from, nopaxos::SessionNumber session, const nopaxos::Grant& grant,
                Instant now);
  // Whether a message belongs to the session that the calls are being forwarded to.
  [[nodiscard]] bool is_current(std::uint8_t from, nopaxos::SessionNumber session) const;
  void on_missing(const nopaxos::Missing& missing);
  void on_finished(nopaxos::ForwardNumber finished);
  void on_answered(const Call& call, Pressure pressure, Instant now);

  // Forwards the lost calls, and as much of the backlog as the window allows.
  void advance(Backlog& backlog, CallTable& calls, nopaxos::Agenda& agenda);

  [[nodiscard]] Window window() const;
  // How long the oldest call in flight has waited, or how long no sequencer has granted anything.
  [[nodiscard]] Duration delay(Instant now) const;
  [[nodiscard]] bool stalled(Instant now) const;
  // Whether it is stalled because messages to or from the sequencer keep being lost.
  [[nodiscard]] bool cut_off(Instant now) const;
  [[nodiscard]] bool is_local() const {  // The sequencer is in this process.
    return session_ && nopaxos::sequencer_node(session_->sequencer) == self_.node();
  }
  [[nodiscard]] std::uint64_t resent() const { return resent_; }

 private:
  struct Session {
    std::uint8_t sequencer = 0;
    nopaxos::SessionNumber number;
    Instant granted_at;
    std::uint32_t rate = 0;
    Duration linger{};
  };
  // These records outlast their calls. `current()` says whether one still means its call.
  struct Sent {
    Call* call;
    nopaxos::ForwardNumber forward;

    [[nodiscard]] bool current() const {
      return call->stage == Call::Stage::kForwarded && call->forward == forward;
    }
  };
  struct Waiting {
    Call* call;
    Instant since;

    [[nodiscard]] bool current() const {
      return call->stage == Call::Stage::kForwarded && call->forwarded_at == since;
    }
  };

  void mark_lost(const Sent& sent);
  void resend_lost(Backlog& backlog, CallTable& calls, Instant now);
  void pack(Call& call);
  void send_forward();

  const nopaxos::Settings& settings_;
  nopaxos::FrontendId self_;
  nopaxos::Incarnation incarnation_;
  Outlet& outlet_;
  std::optional<Session> session_;

  Bytes requests_;  // For the next Forward.
  nopaxos::ForwardNumber last_forward_;
  Instant forwarded_at_ = Instant::min();
  Instant probe_at_;
  Duration probe_interval_{};

  std::deque<Sent> sent_;        // In the order of their Forwards.
  std::vector<Sent> lost_;       // To be forwarded again.
  std::deque<Waiting> waiting_;  // In the order in which they were first forwarded.
  std::uint64_t resent_ = 0;
  Instant resent_at_ = Instant::min();
  Instant session_began_at_;
  Instant steady_loss_at_ = Instant::min();  // When a call that keeps being lost was last resent.

  WindowControl control_;
};

}  // namespace tidelock::frontend
