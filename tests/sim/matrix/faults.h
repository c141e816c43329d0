// Random faults that never heal. They spare a core: a majority of replicas, one sequencer and one
// proxy, with the links among those and to the clients. So P5 promises service throughout.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sim/cluster.h"

namespace tidelock::sim {

struct TimedFault {
  std::string name;
  Duration at;
  std::function<void()> inject;
};

struct FaultMix {
  bool slow_core = false;     // One disk of the core takes up to 300 ms for a write.
  bool client_links = false;  // The other frontends' links to the clients are struck too.
  bool one_server = false;    // All servers but one are in the core.
  bool long_run = false;      // Faults come over 15 s, so that some follow a write of 10 s.
};

[[nodiscard]] std::vector<TimedFault> draw_faults(Cluster& cluster, Random& random, FaultMix mix);

// Stops a server now, starts it after `down`, stops it after `up`, and so on for ever.
void keep_interrupting(World& world, Duration up, Duration down, const std::function<void()>& stop,
                       const std::function<void()>& start);

}  // namespace tidelock::sim
