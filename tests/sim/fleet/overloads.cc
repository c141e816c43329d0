// Scenarios in which more is asked of the service than it can do. None may cause a failover.
#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"
#include "sim/flooder.h"

namespace tidelock::sim {
namespace {

constexpr Duration kAfterLastingOverload = 2s;

void thin_frontends(Plan& plan) { plan.fleet->frontend_utilization = 0.8; }

void raise_load(FleetRun& run, double factor, Duration length) {
  run.fleet().set_load(factor);
  run.cluster().run_for(length);
  run.fleet().set_load(1);
}

template <int Factor>
void burst(FleetRun& run) {
  raise_load(run, Factor, Factor == 3 ? 5s : 2s);
  run.expect_normal_within(kAfterOverload);
}

void overload_for_long(FleetRun& run) {
  raise_load(run, 6, 12s);
  run.expect_normal_within(kAfterLastingOverload);
}

// The group then executes two thirds of the peak, which is far more than the renewals that are due.
void starve_the_replicas(FleetRun& run) {
  constexpr Duration kLength = 8s;
  // A tiny group's few unanswered slots then take so long to execute that lease time slows down.
  if (run.cluster().world().plan.fleet->scale() < kScaleOfTests) run.allow().passing_on += kLength;
  for (ReplicaHost& replica : run.cluster().replicas()) replica.starve(0.2);
  run.cluster().run_for(kLength);
  run.cluster().calm();
  // Calls may time out, and then as many have piled up as the timeout allows.
  run.allow().timeouts = true;
  run.expect_normal_within(5s);
}

void cold_start(FleetRun& run) {
  run.fleet().start(run.random().one_of<Duration>({0ms, 100ms}));
  run.expect_normal_within(kAfterOverload, 2s);
}

// The WALs hold about 24 s of the peak. So once they are half full, the sequencer allows about the
// peak's rate, and 5 s later about half of it.
void small_wals(Plan& plan) {
  constexpr std::size_t kBytesPerRunner = 24 * 600;
  const std::size_t bytes = kBytesPerRunner * plan.fleet->runners;
  plan.layout.max_segments = 16;
  plan.layout.segment_bytes = std::max<std::size_t>(bytes / 16 >> 12 << 12, 4 << 10);
  plan.settings.snapshot_after_bytes = bytes / 4;
  plan.settings.log_tail_bytes = 0;
}

void hold_snapshots_up(FleetRun& run) {
  Cluster& cluster = run.cluster();
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_snapshots(1h);
  run.fleet().set_load(2);
  cluster.eventually(
      "the sequencer slows down", [&] { return cluster.count(nopaxos::Event::kStampSlowed) > 0; },
      30s);
  raise_load(run, 2, 5s);
  cluster.calm();
  run.expect_normal_within(kAfterLastingOverload);
}

// With a real host's share of each window, a flooder would get more than a small group can execute.
void hosts_to_scale(Plan& plan) { plan.fleet->hosts_to_scale = true; }

// Nothing can help a machine whose own network queue is flooded. A flood's deferrals, answers and
// Forwards use the budget too, so brief trials lower its rate until no machine uses over 95%.
void fit_to_the_machines(Flood& flood, FleetRun& run) {
  constexpr Duration kTrial = 300ms;
  for (int trial = 0; trial < 20; ++trial) {
    std::optional<Flooder> flooder(std::in_place, run.cluster(), flood);
    const double utilization = run.measure_utilization(kTrial);
    flooder.reset();
    run.cluster().run_for(kTrial);
    if (utilization <= 0.95) return;
    flood.datagrams_per_second *= 0.8;
  }
  run.expect(false, "some flood fits the machines");
}

template <Flood::Kind Kind>
void flood(FleetRun& run) {
  Flood flood{.datagrams_per_second = run.spare_datagrams() / 3,
              .targets = {run.fleet().keeper().frontend()},
              .kind = Kind};
  if (run.random().chance(0.5)) {
    flood.targets.clear();
    for (const Server* frontend : run.frontends()) flood.targets.push_back(frontend->address());
  }
  fit_to_the_machines(flood, run);
  const Flooder flooder(run.cluster(), flood);
  const TrueTime began = run.now();
  run.expect_normal_within(kAfterAFault, 4s);
  // Each frontend also answers the flooder's share of new calls, once for each round of stamps.
  const std::uint64_t rounds = (run.now() - began) / run.cluster().world().plan.settings.linger;
  const std::uint64_t shares = Kind == Flood::Kind::kCopies ? 0 : flood.targets.size() * rounds;
  run.expect(flooder.datagrams_received() <= 1.5 * flooder.datagrams_sent() + 2 * shares,
             "a flooder's datagram draws about one in reply", flooder.datagrams_received(),
             flooder.datagrams_sent());
}

}  // namespace

std::span<const Scenario> overloads() {
  static constexpr auto kScenarios = std::to_array<Scenario>({
      {"burst-3", burst<3>},
      {"burst-6", burst<6>},
      {"burst-3-thin", burst<3>, thin_frontends},
      {"burst-6-thin", burst<6>, thin_frontends},
      {"lasting-overload", overload_for_long},
      {"starved-replicas", starve_the_replicas},
      {"back-pressure", hold_snapshots_up, small_wals},
      {"cold-start", cold_start},
      {"flood-of-calls", flood<Flood::Kind::kNewCalls>, hosts_to_scale},
      {"flood-of-urgent-calls", flood<Flood::Kind::kFalselyUrgent>, hosts_to_scale},
      {"flood-of-copies", flood<Flood::Kind::kCopies>},
  });
  return kScenarios;
}

}  // namespace tidelock::sim
