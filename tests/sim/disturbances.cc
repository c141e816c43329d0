// What a fleet must live through. Each disturbance states how soon the fleet is normal again.
#include "sim/fleet_run.h"
#include "sim/flooder.h"

namespace tidelock::sim {
namespace {

constexpr Duration kAfterAFault = 1s;
// Calls have piled up, and as little as a fifth of the budget is left to serve them.
constexpr Duration kAfterOverload = 2s;

Server& leader(FleetRun& run) { return run.cluster().leader(); }
Server& sequencer(FleetRun& run) { return run.cluster().sequencer(); }
Server& any_frontend(FleetRun& run) {
  const std::vector<FrontendHost*> frontends = run.frontends();
  return *run.random().pick(frontends);
}
Server& any_server(FleetRun& run) {
  if (run.random().chance(0.7)) return run.random().one_of({leader, sequencer, any_frontend})(run);
  const std::vector<Server*> servers = run.cluster().servers();
  return *run.random().pick(servers);
}

void pause_a_machine(FleetRun& run) {
  Server& server = any_server(run);
  server.pause();
  run.cluster().run_for(run.random().one_of<Duration>({30ms, 100ms, 400ms, 1500ms}));
  server.resume();
  run.expect_normal_within(kAfterAFault);
}

// Nothing tells the others. The machine comes back as it was, or restarted.
template <Server& (*Victim)(FleetRun&)>
void lose(FleetRun& run) {
  Server& server = Victim(run);
  Trap& silence = run.cluster().trap(touching(server));
  run.expect_normal_within(kAfterAFault);
  if (run.random().chance(0.5)) server.crash();
  silence.lift();
  server.start();
  run.expect_normal_within(kAfterAFault);
}

void cut_a_frontend_off(FleetRun& run) {
  const Filter between_servers{[](const Packet& packet) { return packet.between_servers(); }};
  const Filter links = run.random().chance(0.5) ? between_servers : !between_servers;
  const Server& server = any_frontend(run);
  run.cluster().trap(links && run.random().one_of({to(server), from(server), touching(server)}));
  run.expect_normal_within(
      kAfterOverload);  // It may defer calls for half a second, and they then all move.
}

void burst(FleetRun& run) {
  run.fleet().set_load(3);
  run.cluster().run_for(run.random().one_of<Duration>({500ms, 2s}));
  run.fleet().set_load(1);
  run.expect_normal_within(kAfterOverload);
}

void cold_start(FleetRun& run) {
  run.fleet().start(run.random().one_of<Duration>({0ms, 100ms}));
  run.expect_normal_within(kAfterOverload);
}

// Either the replicas stop, and the frontends go on taking calls, or every server stops.
void outage(FleetRun& run) {
  Cluster& cluster = run.cluster();
  const bool everything = run.random().chance(0.5);
  for (Server* server : cluster.servers()) {
    if (everything || server->address().kind == Address::Kind::kReplica) server->crash();
  }
  const Duration length = run.random().between(300ms, 3s);
  cluster.run_for(length);
  cluster.heal();
  run.expect_normal_within(kAfterAFault + length);  // The calls that piled up must be served too.
}

// The frontend is drained, stays away, and then joins as a new one would.
void replace_a_frontend(FleetRun& run) {
  const std::vector<FrontendHost*> frontends = run.frontends();
  FrontendHost& frontend = *run.random().pick(frontends);
  frontend.drain();
  run.expect_normal_within(0s);
  run.cluster().run_for(500ms);
  frontend.crash();
  run.expect_normal_within(0s);
  frontend.start();
  run.expect_normal_within(0s);
}

void restart_a_frontend(FleetRun& run) {
  Server& server = any_frontend(run);
  server.crash();
  run.cluster().run_for(run.random().spread(1ms, 500ms));
  server.start();
  run.expect_normal_within(kAfterAFault);
}

// Nothing can help a machine whose own queue is flooded, so the flood and its replies fit what the
// fleet leaves of one machine's budget. Each of its datagrams can draw several replies.
void flood(FleetRun& run) {
  Flood flood{.datagrams_per_second = run.spare_datagrams() / 8,
              .targets = {any_frontend(run).address()}};
  if (run.random().chance(0.5)) {
    flood.targets.clear();
    for (const Server* frontend : run.frontends()) flood.targets.push_back(frontend->address());
  }
  const Flooder flooder(run.cluster(), flood);
  run.expect_normal_within(500ms);  // Until its queue is long, each of its calls is deferred often.
  run.expect_normal_within(1s);
}

}  // namespace

std::span<const Disturbance> disturbances() {
  static constexpr auto kDisturbances = std::to_array<Disturbance>({
      {"fleet: pause of a machine", pause_a_machine},
      {"fleet: loss of the leader", lose<leader>},
      {"fleet: loss of the sequencer", lose<sequencer>},
      {"fleet: loss of a frontend", lose<any_frontend>},
      // Half of the runners retry all that it had deferred, and then send it to another frontend.
      {.name = "fleet: frontend half cut off",
       .run = cut_a_frontend_off,
       .most_datagrams_per_call = 2},
      {"fleet: restart of a frontend", restart_a_frontend},
      {"fleet: frontend drained and added", replace_a_frontend},
      // The machines cannot send all the answers, and each answer that is dropped needs a retry.
      {.name = "fleet: burst", .run = burst, .most_datagrams_per_call = 2},
      {"fleet: cold start", cold_start},
      {.name = "fleet: outage",
       .run = outage,
       .worst_standing = client::Standing::kLapsed,
       .most_datagrams_per_call = 2},
      {"fleet: flood", flood},
  });
  return kDisturbances;
}

}  // namespace tidelock::sim
