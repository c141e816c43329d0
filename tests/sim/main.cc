// tidelock-sim: runs many seeds, or replays one.
#include <CLI/CLI.hpp>

#include <chrono>
#include <random>
#include <thread>

#include "sim/describe.h"
#include "sim/matrix/run.h"
#include "sim/sweep.h"

namespace tidelock::sim {
namespace {

int replay(std::uint64_t seed, bool trace, const std::string& trial) {
  Plan plan = plan_for(seed, trial);
  if (trial == kMatrixTrial) plan = shrink(plan);
  plan.trace = trace;
  const Outcome result = run(plan);
  if (result.violation) {
    fmt::print("seed {}: {}\n", seed, *result.violation);
    return 1;
  }
  fmt::print("seed {}: passed after {}, fingerprint {:016x}\n", seed, describe(result.simulated),
             result.fingerprint);
  return 0;
}

int run_many(std::uint64_t first, std::uint64_t count, unsigned threads, bool only_fleets,
             bool show_probes, const std::string& trial) {
  using Seconds = std::chrono::duration<double>;
  const auto began = std::chrono::steady_clock::now();
  const Sweep result = sweep(first, count, threads, only_fleets ? Plan::kFleetSeeds : 1, trial);
  const Seconds took = std::chrono::steady_clock::now() - began;

  if (show_probes) {
    for (const auto& [name, hits] : result.probes.counts()) fmt::print("{:>12} {}\n", hits, name);
    for (const std::string_view name : result.silent_probes()) fmt::print("silent: {}\n", name);
  }
  for (const auto& [seed, violation] : result.violations) {
    fmt::print("seed {}: {}\n", seed, violation);
  }
  fmt::print("{} seeds from {}, {} failed; {:.0f} s simulated in {:.1f} s on {} threads\n",
             result.seeds, first, result.violations.size(), Seconds(result.simulated).count(),
             took.count(), threads);
  return result.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace tidelock::sim

int main(int argc, char** argv) {
  std::uint64_t seed = 0;
  bool trace = false;
  std::string range;
  std::uint64_t count = 1000;
  unsigned threads = std::max(std::thread::hardware_concurrency(), 1U);
  bool probes = false;
  bool fleets = false;
  std::string trial;

  CLI::App app("Runs Tidelock in a simulated world. A seed and a commit replay a run exactly.");
  auto* one = app.add_option("--seed", seed, "Replay this seed");
  // Off, since it prints every event. Use it to read a failing seed. It has no measured gain, and
  // no journal entry; nor have --fleets and --probes. See docs/internals/simulator.md.
  app.add_flag("--trace", trace, "Print every packet, write and fault")->needs(one);
  auto* many = app.add_option("--seeds", range, "Run the seeds from A to B")->type_name("A..B");
  many->excludes(one);
  app.add_option("--count", count, "Run this many fresh seeds")->excludes(one, many);
  app.add_option("--threads", threads, "By default, one for each core")->check(CLI::Range(1, 1024));
  // Off, so that a sweep tries every kind of seed. Use it after a change to flow control.
  app.add_flag("--fleets", fleets, "Take only seeds that draw a fleet")->excludes(one, many);
  app.add_option("--trial", trial, "Force one trial, such as 'partial partition'");
  // Off, for a short report. Use it to see whether a sweep reaches a new path.
  app.add_flag("--probes", probes, "Print how often each rare path was reached")->excludes(one);
  CLI11_PARSE(app, argc, argv);

  if (*one) return tidelock::sim::replay(seed, trace, trial);
  std::uint64_t first = std::uint64_t{std::random_device()()} << 24;
  if (*many) {
    std::uint64_t last = 0;
    char extra = 0;
    if (std::sscanf(range.c_str(), "%lu..%lu%c", &first, &last, &extra) != 2 || last < first) {
      return app.exit(CLI::ValidationError("--seeds", "expected A..B, such as 1..1000"));
    }
    count = last - first + 1;
  }
  return tidelock::sim::run_many(first, count, threads, fleets, probes, trial);
}
