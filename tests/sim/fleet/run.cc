#include "sim/fleet/run.h"

#include <cmath>

#include "sim/fleet/scenario.h"

namespace tidelock::sim {
namespace {

// The fleet is normal if, over this long,
constexpr Duration kObservation = 500ms;
// 99% of its calls take at most this long, or at most twice as long as in the calm,
constexpr Duration kNormalLatency = 50ms;
// and it sends at most this many datagrams for each call.
constexpr double kNormalDatagramsPerCall = 1.15;

constexpr int kCalmP99InP50s = 4;  // At 1% loss, p99 is a call that was sent twice: 2.2 to 3.4.
constexpr double kMostSentPerCall = 1.5;  // In any second.
// However seldom it calls, a runner that hears nothing sends this many in the first second: three
// copies, and eight tries at other frontends.
constexpr std::uint64_t kDatagramsOfASearch = 11;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

FleetRun::FleetRun(Cluster& cluster)
    : cluster_(cluster), fleet_(cluster, *cluster.world().plan.fleet), dead_holders_(cluster) {
  fleet_.start(0s);
  cluster.run_for(Fleet::kTtl / 3 + 100ms);
  size_machines();
  began_at_ = now();
  probes_before_ = cluster.world().probes;
  measure_calm();
}

std::vector<FrontendHost*> FleetRun::frontends() {
  std::vector<FrontendHost*> all;
  for (ProxyHost& proxy : cluster_.proxies()) all.push_back(&proxy);
  if (!all.empty()) return all;
  for (SequencerHost& sequencer : cluster_.sequencers()) all.push_back(&sequencer);
  return all;
}

// This measures the traffic, and gives the machines a budget of which it uses the plan's share once
// one frontend is lost. The proxies are sized apart from the rest.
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
  const FleetPlan& plan = *cluster_.world().plan.fleet;
  // A few hundred runners do not spread evenly. This is the mean, and two standard deviations.
  const auto survivors = static_cast<double>(frontends().size() - 1);
  const auto runners = static_cast<double>(plan.runners);
  const double share = clients / survivors * (1 + 2 * std::sqrt((survivors - 1) / runners));
  const bool has_proxies = !cluster_.proxies().empty();
  const double frontend = (1s / kMeasurement) / plan.frontend_utilization *
                          (share + (has_proxies ? busiest_proxy : busiest_other));
  const double other =
      std::max(frontend, (1s / kMeasurement) / plan.server_utilization * busiest_other);
  for (const Server* server : cluster_.servers()) {
    const bool is_proxy = server->address().kind == Address::Kind::kProxy;
    budgets_[server->address()] = is_proxy ? frontend : other;
    network.set_budget(server->address(), budgets_[server->address()]);
  }
  if (plan.room_at_sequencers) {
    const double room = *plan.room_at_sequencers * clients / cluster_.sequencers().size();
    for (const SequencerHost& sequencer : cluster_.sequencers()) {
      network.set_budget_for_clients(sequencer.address(), (1s / kMeasurement) * room);
    }
  }
  spare_datagrams_ = frontend * (1 - plan.frontend_utilization);
  cluster_.world().trace("budgets", static_cast<unsigned>(frontend), static_cast<unsigned>(other));
}

double FleetRun::measure_utilization(Duration time) {
  Network& network = cluster_.world().network;
  network.reset_loads();
  cluster_.run_for(time);
  double most = 0;
  for (const auto& [machine, budget] : budgets_) {
    const Network::Load load = network.load(machine);
    most = std::max(most, (load.with_clients + load.with_servers) / seconds(time) / budget);
  }
  return most;
}

void FleetRun::measure_calm() {
  const TrueTime from = now();
  cluster_.run_for(1s + 2 * kNormalLatency);
  calm_p50_ = fleet_.tally().latency(0.5, from, from + 1s);
  calm_p99_ = fleet_.tally().latency(0.99, from, from + 1s);
  // A small fleet repairs a lost stamp later than the real one.
  const Duration later = cluster_.world().plan.settings.min_retry - nopaxos::Settings().min_retry;
  expect(calm_p99_ <= kCalmP99InP50s * calm_p50_ + later, "a calm fleet's p99 is close to its p50",
         calm_p99_, calm_p50_);
  const auto [sent, received] = fleet_.tally().datagrams_per_call(from, from + 1s);
  expect(std::max(sent, received) <= kNormalDatagramsPerCall,
         "a calm call takes about one datagram each way");
}

bool FleetRun::is_normal(TrueTime from) const {
  const Tally& tally = fleet_.tally();
  const TrueTime to = from + kObservation;
  const Traffic traffic = tally.traffic(from, to);
  const double sent = traffic.sent - Fleet::kCopiesBeforeMoving * 1.0 * traffic.moves;
  return tally.latency(0.99, from, to) <= std::max(kNormalLatency, 2 * calm_p99_) &&
         sent <= kNormalDatagramsPerCall * tally.calls(from, to);
}

void FleetRun::expect_normal_within(Duration bound, Duration watched) {
  constexpr Duration kStep = 50ms;
  const TrueTime began = now();
  const Duration timeout = bound + watched + kProgressBound;
  Duration normal_after{};
  for (Duration at{}; at + kObservation <= std::max(bound, normal_after) + watched && at < timeout;
       at += kStep) {
    const TrueTime judged_at = began + at + kObservation + std::max(kNormalLatency, 2 * calm_p99_);
    cluster_.run_for(judged_at - now());
    if (!is_normal(began + at)) normal_after = at + kStep;
  }
  slowest_return_ = std::max(slowest_return_, normal_after);
  expect(normal_after <= bound, "the fleet is normal again in time", normal_after, bound);
}

Tally::Ratios FleetRun::check_worst_second(TrueTime end) {
  const std::uint64_t runners = cluster_.world().plan.fleet->runners;
  const Tally& tally = fleet_.tally();
  Tally::Ratios worst;
  bool sent_too_much = false;
  bool received_too_much = false;
  for (TrueTime from = began_at_; from + 1s <= end; from += Tally::kInterval) {
    const Tally::Ratios ratios = tally.datagrams_per_call(from, from + 1s);
    worst = {std::max(worst.sent, ratios.sent), std::max(worst.received, ratios.received)};
    const double most_sent = std::max<double>(kMostSentPerCall * tally.calls(from, from + 1s),
                                              kDatagramsOfASearch * runners) +
                             allowed_.frontends_tried * runners;
    sent_too_much |= tally.traffic(from, from + 1s).sent > most_sent;
    // While calls wait, each datagram may draw a deferral, and each call has an answer.
    received_too_much |= ratios.received > std::max(ratios.sent, kMostSentPerCall) + 1;
  }
  expect(!sent_too_much, "the fleet sends little more than it offers");
  expect(!received_too_much || allowed_.late_answers,
         "the fleet is sent little more than it offers");
  return worst;
}

std::string FleetRun::check_views() {
  std::uint64_t views = 0;
  std::string reasons;
  for (const std::string_view reason : nopaxos::kReasonNames) {
    const std::uint64_t count = cluster_.world().probes[reason] - probes_before_[reason];
    if (count > 0) reasons += fmt::format(" {}*{}", reason, count);
    views += count;
  }
  expect(views <= allowed_.views, "no needless view or session begins", views, allowed_.views);
  return fmt::format("{}{}", views, reasons);
}

std::string FleetRun::timeline(TrueTime end) const {
  constexpr Duration kLine = 100ms;
  const Tally& tally = fleet_.tally();
  std::string lines;
  for (TrueTime from = began_at_; from + kLine <= end; from += kLine) {
    const Tally::Ratios ratios = tally.datagrams_per_call(from, from + kLine);
    lines +=
        fmt::format("{:6.2f} s  p50 {:9.1f} ms  p99 {:9.1f} ms  sent {:.2f}  received {:.2f}\n",
                    seconds(from), tally.latency(0.5, from, from + kLine) / 1.0ms,
                    tally.latency(0.99, from, from + kLine) / 1.0ms, ratios.sent, ratios.received);
  }
  return lines;
}

FleetReport FleetRun::finish() {
  const TrueTime end = now();
  fleet_.stop();
  dead_holders_.stop();
  const auto settled = [&] {
    return fleet_.open_calls() == 0 && fleet_.no_lease_is_in_doubt() &&
           dead_holders_.all_passed_on();
  };
  while (!settled() && now() < end + kProgressBound) cluster_.run_for(100ms);
  expect(settled(), "every call ends, and every lease is renewed or passed on");

  const Fleet::Validities validities = fleet_.validities();
  const std::uint64_t incomplete = fleet_.failed_calls() + fleet_.open_calls();
  const Duration passing_on = dead_holders_.longest_delay();
  Duration beyond_outages{};
  for (const auto& [taken_at, passed_at, delay] : dead_holders_.handovers()) {
    beyond_outages = std::max(beyond_outages, delay - fleet_.tally().outage(taken_at, passed_at));
  }
  expect(validities.expired == 0, "no running holder's lease expires", validities.expired);
  expect(validities.lapsed == 0 || allowed_.lapses, "a running holder stays safe",
         validities.lapsed);
  expect(incomplete == 0 || allowed_.timeouts, "every call is completed", incomplete);
  expect(passing_on <= allowed_.passing_on, "a dead holder's lease passes on in time", passing_on,
         allowed_.passing_on);
  const Tally::Ratios worst = check_worst_second(end);
  const std::string views = check_views();
  return {fmt::format("p50={:.1f}ms p99={:.1f}ms lapsed={} expired={} of={} margin={:.2f}s "
                      "incomplete={} normal={:.2f}s sent={:.2f} received={:.2f} passed_on={:.2f}s "
                      "beyond_outages={:.2f}s views={}",
                      calm_p50_ / 1.0ms, calm_p99_ / 1.0ms, validities.lapsed, validities.expired,
                      validities.watched, seconds(validities.least_margin), incomplete,
                      seconds(slowest_return_), worst.sent, worst.received, seconds(passing_on),
                      seconds(beyond_outages), views),
          misses_, timeline(end), beyond_outages};
}

FleetReport run_fleet(Cluster& cluster) {
  const Scenario& scenario = *cluster.world().plan.fleet->scenario;
  FleetRun run(cluster);
  cluster.world().trace(scenario.name);
  cluster.world().probes.hit(scenario.name);
  scenario.run(run);
  return run.finish();
}

}  // namespace tidelock::sim
