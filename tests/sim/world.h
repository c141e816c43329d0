#pragma once

#include "sim/invariants.h"
#include "sim/network.h"
#include "sim/plan.h"
#include "sim/probes.h"
#include "sim/random.h"
#include "sim/timeline.h"
#include "sim/violation.h"

namespace tidelock::sim {

// What all the processes of one run share.
struct World {
  explicit World(const Plan& chosen) : plan(chosen) { network.set_weather(plan.weather); }

  [[nodiscard]] TrueTime now() const { return timeline.now(); }
  [[nodiscard]] nopaxos::Date date() const { return {(std::uint64_t{1} << 52) + now() / 100ns}; }

  // The details are anything that describe() can show.
  void trace(std::string_view what, const auto&... details) const {
    if (!plan.trace) return;
    fmt::print("{:12.6f} {}\n", std::chrono::duration<double>(now()).count(),
               (std::string(what) + ... + (" " + describe(details))));
  }

  const Plan plan;
  Random random{plan.seed};
  Timeline timeline;
  Probes probes;
  Network network{*this};
  Invariants invariants{plan, timeline, probes};
};

}  // namespace tidelock::sim
