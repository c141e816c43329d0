#include "sim/fleet_run.h"

#include <cmath>

namespace tidelock::sim {
namespace {

// The fleet is normal if, over this long,
constexpr Duration kObservation = 500ms;
// 99% of its calls take at most this long,
constexpr Duration kNormalLatency = 50ms;
// and it sends at most this many datagrams for each call.
constexpr double kNormalDatagramsPerCall = 1.15;

// A runner sends about this many in a second while it searches for a working frontend, however
// seldom it calls.
constexpr std::uint64_t kDatagramsOfASearch = 11;

}  // namespace

FleetRun::FleetRun(Cluster& cluster)
    : cluster_(cluster), fleet_(cluster, *cluster.world().plan.fleet) {
  const Duration renewal_interval = cluster.world().plan.fleet->ttl / 3;
  fleet_.start(0s);
  cluster.run_for(renewal_interval);
  size_machines();
  cluster.eventually("every runner holds its lease", [&] { return fleet_.all_hold_leases(); });
  began_at_ = cluster.world().now();
  expect_normal_within(0s);
}

std::vector<FrontendHost*> FleetRun::frontends() {
  std::vector<FrontendHost*> all;
  for (ProxyHost& proxy : cluster_.proxies()) all.push_back(&proxy);
  if (!all.empty()) return all;
  for (SequencerHost& sequencer : cluster_.sequencers()) all.push_back(&sequencer);
  return all;
}

// This measures the traffic, and gives the machines a budget of which it uses the plan's share once
// one frontend is lost. The proxies are sized apart from the rest, so that both are that busy.
void FleetRun::size_machines() {
  constexpr Duration kMeasurement = 250ms;
  Network& network = cluster_.world().network;
  network.reset_loads();
  cluster_.run_for(kMeasurement);

  double clients = 0;
  double busiest_proxy = 0;
  double busiest_other = 0;
  for (const Server* server : cluster_.servers()) {
    const Network::Load load = network.load(server->address());
    clients += load.with_clients;
    double& busiest =
        server->address().kind == Address::Kind::kProxy ? busiest_proxy : busiest_other;
    busiest = std::max<double>(busiest, load.with_servers);
  }
  const double utilization = cluster_.world().plan.fleet->utilization;
  const double scale = (1s / kMeasurement) / utilization;
  // A few hundred runners do not spread evenly. This is the mean, and two standard deviations.
  const auto survivors = static_cast<double>(frontends().size() - 1);
  const auto runners = static_cast<double>(cluster_.world().plan.fleet->runners);
  const double share = clients / survivors * (1 + 2 * std::sqrt((survivors - 1) / runners));
  const bool has_proxies = !cluster_.proxies().empty();
  const double frontend = scale * (share + (has_proxies ? busiest_proxy : busiest_other));
  const double other = std::max(frontend, scale * busiest_other);
  for (const Server* server : cluster_.servers()) {
    const bool is_proxy = server->address().kind == Address::Kind::kProxy;
    network.set_budget(server->address(), is_proxy ? frontend : other);
  }
  spare_datagrams_ = frontend * (1 - utilization);
  cluster_.world().trace("budgets", static_cast<unsigned>(frontend), static_cast<unsigned>(other));
}

void FleetRun::expect_normal_within(Duration bound) {
  const TrueTime from = cluster_.world().now() + bound;
  const TrueTime to = from + kObservation;
  cluster_.run_for(bound + kObservation + kNormalLatency);

  const Duration latency = fleet_.latency(0.99, from, to);
  require(latency <= kNormalLatency, "latency returns to normal", from, latency);
  const Fleet::Traffic sent = fleet_.traffic(from, to);
  require(sent.datagrams <= kNormalDatagramsPerCall * sent.calls, "load returns to normal", from,
          sent.datagrams, sent.calls);
}

void FleetRun::finish(const Disturbance& disturbance) {
  require(fleet_.worst_standing() <= disturbance.worst_standing, "a running holder keeps its lease",
          fleet_.worst_standing());
  require(fleet_.all_hold_leases(), "every runner holds its lease at the end");
  const World& world = cluster_.world();
  for (TrueTime from = began_at_; from + 1s <= world.now(); from += 10ms) {
    const Fleet::Traffic sent = fleet_.traffic(from, from + 1s);
    require(sent.datagrams <= disturbance.most_datagrams_per_call * sent.calls ||
                sent.datagrams <= kDatagramsOfASearch * world.plan.fleet->runners,
            "the fleet sends little more than it offers", from, sent.datagrams, sent.calls);
  }

  fleet_.stop();
  cluster_.eventually("every call ends", [&] { return fleet_.all_calls_ended(); });
  require(fleet_.failed_calls() == 0, "every call is answered", fleet_.failed_calls());
}

void run_fleet(Cluster& cluster) {
  // In turn, so that a short sweep has them all.
  const std::uint64_t turn = cluster.world().plan.seed / Plan::kFleetSeeds;
  const Disturbance& disturbance = disturbances()[turn % disturbances().size()];
  FleetRun run(cluster);
  cluster.world().trace(disturbance.name);
  cluster.world().probes.hit(disturbance.name);
  try {
    disturbance.run(run);
    run.finish(disturbance);
  } catch (const Violation& violation) {
    violated(fmt::format("{}: {}", disturbance.name, violation.what()));
  }
}

}  // namespace tidelock::sim
