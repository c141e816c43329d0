#pragma once

#include <vector>

#include "nopaxos/health/watchdog.h"
#include "sim/process.h"

namespace tidelock::sim {

class Cluster;

// A controller that runs the real Watchdog. Its probes and orders are delayed and lost like other
// datagrams, but no trap catches them. It restarts only the sequencers that it has killed itself,
// so that a test can keep a sequencer dead.
class Controller final : private nopaxos::Watchdog::Actions {
 public:
  Controller(Cluster& cluster, std::uint8_t index);
  Controller(const Controller&) = delete;

 private:
  void run_round();
  void after_delivery(std::function<void()> action);

  void probe(nopaxos::Node node) override;
  void order_take_over(std::uint8_t standby, nopaxos::SessionNumber replaces,
                       nopaxos::Reason reason) override;
  void kill(std::uint8_t sequencer) override;

  Cluster& cluster_;
  World& world_;
  std::vector<std::uint8_t> ours_;
  nopaxos::Watchdog watchdog_;
};

}  // namespace tidelock::sim
