// tidelock-fleet: runs the fleet at its peak through some scenarios, and prints a line for each
// run.
#include <CLI/CLI.hpp>

#include <atomic>
#include <thread>

#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"

namespace tidelock::sim {
namespace {

std::string describe_world(const Plan& plan) {
  std::string text = fmt::format(
      "runners={} calls={} proxies={} sequencers={} replicas={} busy={} delay={}us",
      plan.fleet->runners, plan.fleet->calls_per_runner, plan.proxies, plan.sequencers,
      plan.settings.group.replicas, plan.fleet->frontend_utilization, plan.weather.delay / 1us);
  if (const auto room = plan.fleet->room_at_sequencers) text += fmt::format(" room={}", *room);
  if (const unsigned cost = plan.costs.beside_a_sequencer; cost > 1) {
    text += fmt::format(" slower={}", cost);
  }
  return text;
}

// Returns whether it met every bound.
bool run_and_print(const Plan& plan, bool timeline) {
  FleetReport report;
  try {
    Cluster cluster(plan);
    report = run_fleet(cluster);
  } catch (const std::exception& violation) {
    report.misses = {violation.what()};
  }
  std::string text = fmt::format("{}{:26} seed={} {}\n", timeline ? report.timeline : "",
                                 plan.fleet->scenario->name, plan.seed, report.figures);
  if (timeline || !report.misses.empty()) text += fmt::format("    {}\n", describe_world(plan));
  for (const std::string& miss : report.misses) text += fmt::format("    MISSED {}\n", miss);
  fmt::print("{}", text);
  std::fflush(stdout);
  return report.misses.empty();
}

int run_all(const std::vector<Plan>& plans, unsigned threads, bool timeline) {
  std::atomic<std::size_t> taken = 0;
  std::atomic<std::size_t> failed = 0;
  const auto work = [&] {
    for (std::size_t i = taken++; i < plans.size(); i = taken++) {
      if (!run_and_print(plans[i], timeline)) ++failed;
    }
  };
  std::vector<std::jthread> workers;
  while (workers.size() < threads) workers.emplace_back(work);
  workers.clear();
  fmt::print("{} runs, {} failed\n", plans.size(), failed.load());
  return failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tidelock::sim

int main(int argc, char** argv) {
  using namespace tidelock::sim;
  std::vector<std::string> known;
  for (const Scenario& scenario : scenarios()) known.emplace_back(scenario.name);
  std::vector<std::string> names = known;
  double scale = kScaleOfTests;
  std::vector<std::uint64_t> seeds{1};
  std::optional<std::uint64_t> drawn;
  std::size_t count = 1;
  unsigned threads = 1;
  bool timeline = false;
  bool trace = false;

  CLI::App app("Runs a simulated fleet at its peak through faults and overloads.");
  app.add_option("scenarios", names, "By default, all")->check(CLI::IsMember(known));
  auto* scaled = app.add_option("--scale", scale, "1 is 28,000 runners. By default there are 1,000")
                     ->check(CLI::Range(0.005, 1.0));
  auto* seeded = app.add_option("--seeds", seeds, "Such as 1,2,3")->delimiter(',');
  auto* small = app.add_option("--drawn", drawn,
                               "Instead, run the small fleet that this seed of a sweep draws")
                    ->excludes(scaled, seeded);
  app.add_option("--count", count, "Run this many of the fleets from that seed on")->needs(small);
  app.add_option("--threads", threads, "Runs at once")->check(CLI::Range(1, 1024));
  app.add_flag("--timeline", timeline, "Print the latency and the traffic of each 100 ms");
  app.add_flag("--trace", trace, "Print every packet, write and fault");
  CLI11_PARSE(app, argc, argv);

  const auto is_named = [&](const Scenario& scenario) {
    return std::ranges::count(names, scenario.name) > 0;
  };
  std::vector<Plan> plans;
  if (drawn) {
    for (std::uint64_t seed = *drawn; plans.size() < count; seed += Plan::kFleetSeeds) {
      const Plan plan = draw_fleet_plan(seed);
      if (is_named(*plan.fleet->scenario)) plans.push_back(plan);
    }
  } else {
    for (const Scenario& scenario : scenarios()) {
      if (!is_named(scenario)) continue;
      for (const std::uint64_t seed : seeds) plans.push_back(peak_plan(scenario, scale, seed));
    }
  }
  for (Plan& plan : plans) plan.trace = trace;
  return run_all(plans, threads, timeline);
}
