// Scenarios in which many machines fail at once. However long that lasts, no lease may expire.
#include "nopaxos/lapse.h"
#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"

namespace tidelock::sim {
namespace {

constexpr Duration kAfterAnOutage = 5s;
constexpr std::uint64_t kFrontendsOfARoute = 3;

// Local validities run out, and calls time out. A dead holder's lease is late by the outage's
// length.
void allow_an_outage(FleetRun& run, Duration length) {
  run.allow() = {.lapses = true, .timeouts = true, .passing_on = length + 2s};
}

void patient_clients(Plan& plan) { plan.fleet->retry_for = 1h; }

// Either the replicas stop, and the frontends go on taking calls, or every server stops.
void crash_briefly(FleetRun& run) {
  Cluster& cluster = run.cluster();
  const Duration length = run.random().between(300ms, 3s);
  allow_an_outage(run, length);
  run.allow().timeouts = false;
  const TrueTime began = cluster.world().now();
  const bool everything = run.random().chance(0.5);
  // Restarted replicas tell a restarted sequencer nothing until they have a leader.
  run.allow().views = everything ? 2 : 1;
  if (everything) run.allow().frontends_tried = kFrontendsOfARoute;
  for (Server* server : cluster.servers()) {
    if (everything || server->address().kind == Address::Kind::kReplica) server->crash();
  }
  cluster.run_for(length);
  cluster.heal();
  // The replicas execute their logs again, and then the calls that piled up.
  run.expect_normal_within(kAfterAFault + kAfterOverload + length);
  // The outage lasts until a replica has executed its log again, which can take most of a second.
  const Duration outage = run.fleet().tally().outage(began, cluster.world().now());
  run.allow().passing_on = std::max<Duration>(run.allow().passing_on, outage + 1500ms);
}

template <int Seconds>
void pause_the_replicas(FleetRun& run) {
  allow_an_outage(run, Seconds * 1s);
  run.allow().views = Seconds * 1s > nopaxos::kSessionLapsesAfter ? 1 : 0;
  run.allow().late_answers = Seconds == 60;
  for (ReplicaHost& replica : run.cluster().replicas()) replica.pause();
  run.cluster().run_for(Seconds * 1s);
  run.cluster().calm();
  run.expect_normal_within(kAfterAnOutage);
}

void cut_the_replicas_power(FleetRun& run) {
  constexpr Duration kLength = 10s;
  allow_an_outage(run, kLength);
  run.allow().views = 1;
  for (ReplicaHost& replica : run.cluster().replicas()) replica.cut_power();
  run.cluster().run_for(kLength);
  run.cluster().heal();
  run.expect_normal_within(kAfterAnOutage);
}

void some_proxies(Plan& plan) { plan.proxies = std::max<std::uint8_t>(plan.proxies, 4); }

// Either the sequencers' frontends are hidden from the clients, or they get more than they can
// take.
template <bool Hidden>
void pause_the_proxies(FleetRun& run) {
  constexpr Duration kLength = 10s;
  Cluster& cluster = run.cluster();
  allow_an_outage(run, kLength);
  run.allow().frontends_tried = kFrontendsOfARoute;
  for (const SequencerHost& sequencer : cluster.sequencers()) {
    if (Hidden) cluster.trap(to(sequencer) && with_clients());
  }
  for (ProxyHost& proxy : cluster.proxies()) proxy.pause();
  cluster.run_for(kLength);
  for (ProxyHost& proxy : cluster.proxies()) proxy.resume();
  run.expect_normal_within(Hidden ? kAfterAnOutage : kAfterOverload);
}

// The load is light, so that the survivors can take it all. What counts is how soon they are found.
template <std::uint8_t Proxies>
void many_idle_proxies(Plan& plan) {
  plan.proxies = Proxies;
  plan.fleet->runners = std::max<std::size_t>(plan.fleet->runners, 1000);  // Some for each proxy.
  plan.fleet->calls_per_runner = 1;
  plan.fleet->frontend_utilization = plan.fleet->server_utilization = 0.1;
}

template <std::size_t Count>
void kill_proxies(FleetRun& run) {
  for (std::size_t i = 0; i < Count; ++i) run.cluster().proxies()[i].crash();
  // A client notices only at its next call. For the idlest runners that is their automatic renewal.
  run.fleet().wake_jobs(Fleet::kTtl / 3);
  run.expect_normal_within(Fleet::kTtl / 3 + kAfterAFault, 4s);
  if (2 * Count <= run.cluster().proxies().size()) return;
  // There is doubt until the sequencer gives the proxies up, so each waiter needs the rival's time.
  run.allow().passing_on = 5s;
  run.cluster().run_for(25s);
}

// As in bench/workloads/proxies-killed.toml. The peak takes a fifth of each proxy's thread, so it
// would take four fifths of each of two sequencers' threads, if no call were sent twice.
void eight_proxies_at_the_peak(Plan& plan) {
  plan.proxies = 8;
  plan.fleet->calls_per_runner =
      std::max(plan.fleet->calls_per_runner, FleetPlan::kRealCallsPerRunner);
}

// The sequencers' frontends cannot read what the fleet sends, and their sockets overflow.
void slow_fallback(Plan& plan) {
  eight_proxies_at_the_peak(plan);
  plan.costs.beside_a_sequencer = Random(plan.seed).one_of({1U, 2U, 3U, 4U});
}

// The excess waits in the sequencers' network queues, where no frontend can see it.
void narrow_fallback(Plan& plan) {
  eight_proxies_at_the_peak(plan);
  plan.fleet->room_at_sequencers = Random(plan.seed).one_of({0.3, 0.5, 0.7, 0.9});
}

void kill_proxies_for_a_while(FleetRun& run, std::size_t count) {
  constexpr Duration kLength = 10s;
  Cluster& cluster = run.cluster();
  allow_an_outage(run, kLength);
  run.allow().frontends_tried = cluster.proxies().size();
  if (run.random().one_of({false, true})) {  // They are stopped, and not killed.
    for (std::size_t i = 0; i < count; ++i) cluster.proxies()[i].drain();
    cluster.run_for(500ms);
  }
  for (std::size_t i = 0; i < count; ++i) cluster.proxies()[i].crash();
  cluster.run_for(kLength);
  for (ProxyHost& proxy : cluster.proxies()) proxy.start();
  run.expect_normal_within(kAfterAnOutage);
}

void kill_all_proxies(FleetRun& run) {
  kill_proxies_for_a_while(run, run.cluster().proxies().size());
}

// Every client is routed to the survivors, which cannot carry them all.
void kill_most_proxies(FleetRun& run) {
  kill_proxies_for_a_while(run, run.cluster().proxies().size() - run.random().one_of({1, 2, 3}));
}

// Some clients are served as usual, and the others cannot reach the sequencers.
void kill_all_proxies_and_strand_clients(FleetRun& run) {
  const unsigned tenths_served = run.random().one_of({3, 5, 7});
  const Filter stranded{[=](const Packet& packet) {
    return packet.from.kind == Address::Kind::kClient && packet.from.index % 10 >= tenths_served;
  }};
  for (const SequencerHost& sequencer : run.cluster().sequencers()) {
    run.cluster().trap(stranded && to(sequencer));
  }
  kill_all_proxies(run);
}

}  // namespace

std::span<const Scenario> outages() {
  static constexpr auto kScenarios = std::to_array<Scenario>({
      {"brief-outage", crash_briefly, patient_clients},
      {"outage-5s", pause_the_replicas<5>},
      {"outage-60s", pause_the_replicas<60>},
      {"power-cut", cut_the_replicas_power},
      {"proxies-paused", pause_the_proxies<false>, some_proxies},
      {"proxies-paused-no-fallback", pause_the_proxies<true>, some_proxies},
      {"16-of-16-proxies-die", kill_proxies<16>, many_idle_proxies<16>},
      {"32-of-64-proxies-die", kill_proxies<32>, many_idle_proxies<64>},
      {"proxies-killed-slow-fallback", kill_all_proxies, slow_fallback},
      {"proxies-killed-narrow-fallback", kill_all_proxies, narrow_fallback},
      {"proxies-killed-partial-fallback", kill_all_proxies_and_strand_clients,
       eight_proxies_at_the_peak},
      {"most-proxies-killed", kill_most_proxies, eight_proxies_at_the_peak},
  });
  return kScenarios;
}

}  // namespace tidelock::sim
