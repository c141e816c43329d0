#include "sim/fleet/scenario.h"

#include <boost/pfr/core.hpp>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/overloaded.h"
#include "sim/random.h"

namespace tidelock::sim {
namespace {

// Measured on real machines. A replica executes about 3.3 times the peak, and the peak takes a
// fifth of each of eight proxies.
constexpr Costs kRealCosts{.execute = 1250ns, .receive = 2us, .send = 5us};
constexpr unsigned kRealProxies = 8;
constexpr unsigned kThreadsOfASequencer = 6;  // For its frontends, if there are no proxies.

constexpr int kRequestsInABatch = 32;  // If it is full.

// The timeouts stay real, so a longer linger than this would distort them.
constexpr Duration kLongestLinger = 2ms;

Duration times(Duration duration, double factor) {
  return std::chrono::ceil<Duration>(duration * factor);
}

// Makes the machines as much slower as the fleet is smaller, and shrinks the queues so that each
// holds as much time as a real one.
void scale_to_the_fleet(Plan& plan) {
  const double scale = plan.fleet->scale();
  const double threads =
      plan.proxies == 0 ? kThreadsOfASequencer : std::max(1.0, 1.0 * kRealProxies / plan.proxies);
  plan.costs.execute = times(kRealCosts.execute, 1 / scale);
  plan.costs.receive = times(kRealCosts.receive, 1 / scale / threads);
  plan.costs.send = times(kRealCosts.send, 1 / scale / threads);

  nopaxos::Settings& settings = plan.settings;
  const Duration linger = std::min(times(settings.linger, 1 / scale), kLongestLinger);
  const double slot_rate = 1.0 * std::exchange(settings.linger, linger) / linger;
  // The sequencer asks again for results that are two retries late. A batch must take less.
  settings.min_retry = std::max(settings.min_retry, plan.costs.execute * kRequestsInABatch * 2 / 3);
  const auto shrink = [](auto& value, double factor) { value = std::llround(value * factor); };
  // These take as long to execute as the real ones, unless a lost stamp's repair needs more.
  shrink(settings.min_unanswered_slots, scale);
  const std::size_t repair = 8 + 8 * plan.weather.between_sites / linger;
  settings.min_unanswered_slots = std::max(settings.min_unanswered_slots, repair);
  settings.max_unanswered_slots = nopaxos::kMaxWindowFactor * settings.min_unanswered_slots;
  shrink(settings.repair_window_slots, slot_rate);
  shrink(settings.fetch_window, slot_rate);
  shrink(settings.catch_up_bytes_per_second, scale);

  nopaxos::FlowSettings& flow = settings.flow;
  shrink(flow.max_backlog, scale * threads);
  shrink(flow.window.ordinary, scale * threads);
  std::uint32_t urgent_share = flow.window.urgent / flow.urgent_shares;
  shrink(flow.window.urgent, scale * threads);
  // There are fewer hosts, and usually each is as busy as a real one and has a real one's shares.
  plan.fleet->hosts_to_scale ? shrink(urgent_share, scale)
                             : shrink(flow.ordinary_shares, scale * threads);
  flow.ordinary_shares = std::max(flow.ordinary_shares, 2U);
  flow.urgent_shares = std::max(flow.window.urgent / urgent_share, 2U);
  flow.window.urgent = urgent_share * flow.urgent_shares;
}

// No bound may depend on the exact value of a constant, so each is moved by up to a fifth. The
// seeds without a fleet draw extreme values, since they check no latencies.
nopaxos::FlowSettings draw_flow(Random& random) {
  nopaxos::FlowSettings flow;
  const auto move = [&]<class T>(T& value) { value = T(value * (80 + random.below(41)) / 100); };
  const auto move_both = [&](nopaxos::ByPriority<std::uint32_t>& values) {
    move(values.ordinary);
    move(values.urgent);
  };
  boost::pfr::for_each_field(flow, Overloaded{move, move_both});
  return flow;
}

Plan completed(Plan plan) {
  plan.settings.sequencer_hosts = plan.sequencers;
  // A keeper renews hundreds of leases at once. A tiny group would need 30 ms or more for those.
  FleetPlan& fleet = *plan.fleet;
  if (fleet.runners < fleet.leases_per_keeper) fleet.leases_per_keeper = fleet.runners / 4;
  fleet.scenario->prepare(plan);
  if (fleet.hosts_to_scale) fleet.leases_per_keeper = fleet.scaled(FleetPlan::kRealLeasesPerKeeper);
  scale_to_the_fleet(plan);
  return plan;
}

}  // namespace

std::span<const Scenario> scenarios() {
  static const std::vector<Scenario> all = [] {
    std::vector<Scenario> joined;
    for (const std::span part : {faults_of_one_machine(), outages(), overloads()}) {
      joined.insert(joined.end(), part.begin(), part.end());
    }
    return joined;
  }();
  return all;
}

Plan peak_plan(const Scenario& scenario, double scale, std::uint64_t seed) {
  const auto runners = static_cast<std::size_t>(std::llround(scale * FleetPlan::kRealRunners));
  return completed({.seed = seed,
                    .settings = {.group = {5}},
                    .proxies = kRealProxies,
                    .weather = {.delay = 350us, .jitter = 20us, .loss = 0.01},
                    .sync_time = 1ms,
                    .fleet = FleetPlan{.scenario = &scenario, .runners = runners}});
}

Plan draw_fleet_plan(std::uint64_t seed) {
  return with_drawn_relays(
      draw_fleet_plan(seed, scenarios()[seed / Plan::kFleetSeeds % scenarios().size()]));
}

Plan draw_fleet_plan(std::uint64_t seed, const Scenario& scenario) {
  Random random(~seed);
  const double utilization = random.one_of({0.5, 0.7, 0.8});
  const FleetPlan fleet{.scenario = &scenario,
                        .runners = 200 + random.below(200),
                        .calls_per_runner = random.one_of({4.0, 7.0, 7.0, 11.0}),
                        .frontend_utilization = utilization,
                        .server_utilization = utilization};
  return completed(
      {.seed = seed,
       .settings = {.group = {random.one_of<std::uint8_t>({3, 5})}, .flow = draw_flow(random)},
       .sequencers = random.one_of<std::uint8_t>({2, 3}),
       .proxies = random.one_of<std::uint8_t>({0, 0, 2, 4}),
       .controllers = random.one_of<std::uint8_t>({0, 1}),
       .weather = {.delay = random.spread(50us, 1ms), .jitter = 100us, .loss = 0.01},
       .sync_time = random.spread(100us, 2ms),
       .wake_time = random.spread(5us, 100us),
       .drift = random.one_of({0.0, 0.001}),
       .icmp = random.one_of({0.0, 1.0}),
       .fleet = fleet});
}

}  // namespace tidelock::sim
