#pragma once

#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

// A replica's part in the sequencer's latest RelayPlan (sequencer/relay_planner.h). A wrong or lost
// plan only causes gaps, or needless copies.
class Relay {
 public:
  explicit Relay(Context& context) : context_(context) {}

  void receive(const RelayPlan& plan);
  // For each stamp that comes from the sequencer unasked.
  void pass_on(const Stamp& stamp) const;
  // Whether that session's stamps come by way of a peer, and so later than the news of them.
  [[nodiscard]] bool is_relayed(SessionNumber session) const {
    return holds(session) && plan_.relays[context_.self];
  }

 private:
  [[nodiscard]] bool holds(SessionNumber session) const {
    return session == plan_.heartbeat.session && context_.now() < holds_until_;
  }

  Context& context_;
  RelayPlan plan_;
  Instant holds_until_;
};

}  // namespace tidelock::nopaxos
