#pragma once

#include <deque>

#include "sim/sequencer_host.h"

namespace tidelock::sim {

// Stands in for the controller: when no sequencer is seen at work, it kills the last one and tells
// a standby to take over. It acts a little after it looked, so two of them get in each other's way.
class Controller {
 public:
  Controller(World& world, std::deque<SequencerHost>& sequencers);
  Controller(const Controller&) = delete;

 private:
  void look();
  void replace(const nopaxos::Session& session);

  World& world_;
  std::deque<SequencerHost>& sequencers_;
  nopaxos::Session latest_;
  TrueTime seen_at_{};
};

}  // namespace tidelock::sim
