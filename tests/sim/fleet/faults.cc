// Scenarios in which one machine, or one site, fails. No local validity may lapse in any of them.
#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"

namespace tidelock::sim {
namespace {

// One to replace a server, and one more in case that election fails or the server rejoins.
constexpr std::uint64_t kViewsOfAFailover = 2;
// Long enough for every kept lease to expire, and to see whether lease time has stopped.
constexpr Duration kLasting = 4s;

Server& leader(FleetRun& run) { return run.cluster().leader(); }
Server& sequencer(FleetRun& run) { return run.cluster().sequencer(); }
// The one with the most to lose.
Server& keepers_frontend(FleetRun& run) {
  for (FrontendHost* frontend : run.frontends()) {
    if (frontend->address() == run.fleet().keeper().frontend()) return *frontend;
  }
  return *run.frontends().front();
}
Server& any_frontend(FleetRun& run) {
  const std::vector<FrontendHost*> frontends = run.frontends();
  return run.random().chance(0.5) ? keepers_frontend(run) : *run.random().pick(frontends);
}
Server& any_server(FleetRun& run) {
  if (run.random().chance(0.7)) return run.random().one_of({leader, sequencer, any_frontend})(run);
  const std::vector<Server*> servers = run.cluster().servers();
  return *run.random().pick(servers);
}

void allow_failover_of(const Server& server, FleetRun& run) {
  if (&server == &leader(run) || &server == &sequencer(run)) run.allow().views += kViewsOfAFailover;
}

// Most of the proxies are sound, and they have room for the others' clients.
void eight_proxies(Plan& plan) {
  plan.proxies = 8;
  plan.fleet->frontend_utilization = std::min(plan.fleet->frontend_utilization, 0.5);
}

void no_proxies(Plan& plan) {
  plan.proxies = 0;
  plan.fleet->frontend_utilization = std::min(plan.fleet->frontend_utilization, 0.5);
}

// Its frontends are late with every renewal, but must not slow lease time. Latency is not checked:
// a runner that loses three datagrams in a row comes back to the standby for a second.
void slow_down_the_standby(FleetRun& run) {
  const Duration delay = run.random().one_of<Duration>({200ms, 280ms});
  run.cluster().world().network.delay(from(run.cluster().standby()) && !with_clients(), delay);
  run.cluster().run_for(1500ms);
  // The keeper loses three datagrams in a row, and so moves to the standby.
  Trap& loss = run.cluster().trap(from(run.fleet().keeper()) && !to(run.cluster().standby()));
  run.cluster().run_for(150ms);
  loss.lift();
  run.cluster().run_for(6s);
}

// Short round trips make the clients' timeouts short, as in peak-loss.toml. And a loopback
// interface is never the bottleneck.
void loopback(Plan& plan) {
  plan.proxies = 0;
  plan.weather.delay = 20us;
  plan.sync_time = 300us;
  plan.fleet->frontend_utilization = plan.fleet->server_utilization = 0.1;
}

void calm(FleetRun& run) {
  run.allow().passing_on = 100ms;
  run.expect_normal_within(0s, 2s);
}

// A call that meets a hiccup waits for it, and a little longer while the queues drain. A
// hiccup is no reason to change frontends, though a few runners do so after a run of losses.
template <Server& (*Victim)(FleetRun&)>
void hiccups(FleetRun& run) {
  const TrueTime began = run.now();
  std::map<const ClientHost*, Address> homes;
  for (const ClientHost* runner : run.fleet().runners()) homes[runner] = runner->frontend();
  for (int i = 0; i < 10; ++i) {
    Server& server = Victim(run);
    server.pause();
    run.cluster().run_for(i % 2 == 0 ? 10ms : 15ms);
    server.resume();
    run.cluster().run_for(200ms);
  }
  const TrueTime ended = run.now();
  const std::size_t moved = std::ranges::count_if(
      homes, [](const auto& home) { return home.first->frontend() != home.second; });
  run.expect(moved <= homes.size() / 50, "runners keep their frontends through a hiccup", moved);
  run.expect_normal_within(0s);
  const Duration p99 = run.fleet().tally().latency(0.99, began, ended);
  run.expect(p99 <= run.calm_p99() + 20ms, "a hiccup costs little more than its length", p99);
}

void pause_a_machine(FleetRun& run) {
  Server& server = any_server(run);
  allow_failover_of(server, run);
  server.pause();
  run.cluster().run_for(run.random().one_of<Duration>({30ms, 100ms, 400ms, 1500ms}));
  server.resume();
  run.expect_normal_within(kAfterAFault);
}

// Nothing tells the others. The machine comes back as it was, or restarted.
template <Server& (*Victim)(FleetRun&)>
void lose(FleetRun& run) {
  Server& server = Victim(run);
  allow_failover_of(server, run);
  Trap& silence = run.cluster().trap(touching(server));
  run.expect_normal_within(kAfterAFault, 2s);
  if (run.random().chance(0.5)) server.crash();
  silence.lift();
  server.start();
  run.expect_normal_within(kAfterAFault);
}

template <Server& (*Victim)(FleetRun&)>
void starve(FleetRun& run) {
  Server& server = Victim(run);
  allow_failover_of(server, run);
  server.starve(0.2);
  run.cluster().run_for(6s);
  server.starve(1);
  run.expect_normal_within(kAfterOverload);
}

// Half a second of the lost frontend's calls reach the others at once. Frontends that are busier
// than this need over a second for them: see journal/simulated-fleet.md.
void room_for_a_backlog(Plan& plan) {
  plan.fleet->frontend_utilization = std::min(plan.fleet->frontend_utilization, 0.6);
}

void cut_a_frontend_off(FleetRun& run) {
  const Filter links = run.random().chance(0.5) ? with_clients() : !with_clients();
  const Server& server = any_frontend(run);
  allow_failover_of(server, run);
  run.cluster().trap(links && run.random().one_of({to(server), from(server), touching(server)}));
  run.expect_normal_within(kAfterOverload, 2s);
}

void restart_a_frontend(FleetRun& run) {
  Server& server = any_frontend(run);
  allow_failover_of(server, run);
  server.crash();
  run.cluster().run_for(run.random().spread(1ms, 500ms));
  server.start();
  run.expect_normal_within(kAfterAFault);
}

// The frontend is drained, stays away, and then joins as a new one would.
void replace_a_frontend(FleetRun& run) {
  const std::vector<FrontendHost*> frontends = run.frontends();
  FrontendHost& frontend = *run.random().pick(frontends);
  if (&frontend == &sequencer(run)) run.allow().views = 1;
  frontend.drain();
  run.expect_normal_within(0s, 1s);
  frontend.crash();
  run.expect_normal_within(0s);
  frontend.start();
  run.expect_normal_within(0s);
}

void restart_the_proxies_in_turn(FleetRun& run) {
  for (ProxyHost& proxy : run.cluster().proxies()) {
    proxy.drain();
    run.expect_normal_within(0s);
    proxy.crash();
    proxy.start();
  }
  run.expect_normal_within(0s);
}

// Two complaints may be worth one try of another sequencer, but not one every few seconds.
void deafen_two_proxies(FleetRun& run) {
  run.allow().views = 1;
  run.cluster().trap(to(run.cluster().proxies()[0], run.cluster().proxies()[1]));
  run.expect_normal_within(kAfterAFault, 2 * kLasting);
}

// Small calls and answers pass. A keeper's renewals make large datagrams.
void drop_large_datagrams(FleetRun& run) {
  const Server& proxy = keepers_frontend(run);
  const Filter large{[](const Packet& packet) { return packet.bytes->size() > 300; }};
  const Filter links = run.random().chance(0.5) ? with_clients() : !with_clients();
  run.cluster().trap(large && links && touching(proxy));
  run.expect_normal_within(kAfterAFault, kLasting);
}

// It takes a while to tell a slow proxy from a passing queue.
void slow_down_a_proxy(FleetRun& run) {
  const Duration delay = run.random().one_of<Duration>({50ms, 200ms});
  run.cluster().world().network.delay(from(keepers_frontend(run)) && !with_clients(), delay);
  run.expect_normal_within(kAfterOverload, 2 * kLasting);
}

// The sites are 5 ms apart, there and back.
void three_sites(Plan& plan) {
  eight_proxies(plan);
  plan.weather.between_sites = 2500us;
}

// The site's clients still reach the other sites.
void lose_the_leaders_site(FleetRun& run) {
  const auto is_lost = [lost = leader(run).address().site()](Address address) {
    return address.is_server() && address.site() == lost;
  };
  run.allow().views = 2 * kViewsOfAFailover;
  run.cluster().trap(
      {[=](const Packet& packet) { return is_lost(packet.from) != is_lost(packet.to); }});
  run.expect_normal_within(1s, 2s);
}

}  // namespace

std::span<const Scenario> faults_of_one_machine() {
  static constexpr auto kScenarios = std::to_array<Scenario>({
      {"calm", calm},
      {"hiccups", hiccups<any_server>},
      {"hiccups-on-loopback", hiccups<sequencer>, loopback},
      {"pause", pause_a_machine},
      {"lost-leader", lose<leader>},
      {"lost-sequencer", lose<sequencer>},
      {"lost-frontend", lose<any_frontend>},
      {"starved-leader", starve<leader>},
      {"starved-sequencer", starve<sequencer>},
      {"starved-frontend", starve<keepers_frontend>},
      {"frontend-half-cut-off", cut_a_frontend_off, room_for_a_backlog},
      {"frontend-restarted", restart_a_frontend},
      {"frontend-replaced", replace_a_frontend},
      {"proxies-restarted", restart_the_proxies_in_turn, eight_proxies},
      {"two-deaf-proxies", deafen_two_proxies, eight_proxies},
      {"large-datagrams-lost", drop_large_datagrams, eight_proxies},
      {"slow-proxy", slow_down_a_proxy, eight_proxies},
      {"slow-standby", slow_down_the_standby, no_proxies},
      {"lost-site", lose_the_leaders_site, three_sites},
  });
  return kScenarios;
}

}  // namespace tidelock::sim
