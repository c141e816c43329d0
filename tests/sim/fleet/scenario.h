#pragma once

#include <span>
#include <string_view>

#include "sim/plan.h"

namespace tidelock::sim {

class FleetRun;

// Something that a fleet must live through. docs/internals/simulator.md lists them.
struct Scenario {
  std::string_view name;
  void (*run)(FleetRun&);
  void (*prepare)(Plan&) = [](Plan&) {};  // Changes the world, if the scenario needs that.
};

[[nodiscard]] std::span<const Scenario> scenarios();

// These three are its parts.
[[nodiscard]] std::span<const Scenario> faults_of_one_machine();
[[nodiscard]] std::span<const Scenario> outages();
[[nodiscard]] std::span<const Scenario> overloads();

// The least scale at which a keeper has all its 1,000 leases.
inline constexpr double kScaleOfTests = 1000.0 / FleetPlan::kRealRunners;

// The world of bench/workloads/narrow-peak.toml, with that share of its clients and of its speed.
[[nodiscard]] Plan peak_plan(const Scenario& scenario, double scale, std::uint64_t seed);
// A small fleet in a world that the seed describes. Successive seeds take the scenarios in turn.
[[nodiscard]] Plan draw_fleet_plan(std::uint64_t seed);
[[nodiscard]] Plan draw_fleet_plan(std::uint64_t seed, const Scenario& scenario);

}  // namespace tidelock::sim
