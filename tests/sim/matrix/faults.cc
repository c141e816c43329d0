#include "sim/matrix/faults.h"

#include <set>

#include "sim/describe.h"

namespace tidelock::sim {
namespace {

void draw_local(Cluster& cluster, Random& random, Server& server, FaultMix mix,
                std::vector<TimedFault>& faults) {
  World& world = cluster.world();
  const std::string who = describe(server.address());
  const auto add = [&](const std::string& what, std::function<void()> inject) {
    faults.push_back({who + " " + what, {}, std::move(inject)});
  };
  const Duration up = random.spread(5ms, 3s);
  const Duration down = random.spread(1ms, 1s);
  const std::string rhythm = fmt::format("(up {}, down {})", describe(up), describe(down));
  auto* replica = dynamic_cast<ReplicaHost*>(&server);
  const auto start = [&server] { server.start(); };
  switch (random.below(replica ? 13 : 6)) {
    case 0:
      return add("dead", [&] { server.crash(); });
    case 1:
      return add("paused", [&] { server.pause(); });
    case 2:
      return add("crash loop " + rhythm, [=, &world, &server] {
        keep_interrupting(
            world, up, down, [&server] { server.crash(); }, start);
      });
    case 3:
      return add("pause loop " + rhythm, [=, &world, &server] {
        keep_interrupting(
            world, up, down, [&server] { server.pause(); }, [&server] { server.resume(); });
      });
    case 4: {
      const double share = random.one_of({0.5, 0.2, 0.05});
      return add(fmt::format("starved to {}", share), [=, &server] { server.starve(share); });
    }
    case 5:
      return add("restarted", [&] {
        server.crash();
        server.start();
      });
    case 6:
      return add("reboot loop " + rhythm, [=, &world] {
        keep_interrupting(
            world, up, down, [=] { replica->cut_power(); }, start);
      });
    case 7:
      return add("wiped", [=] {
        replica->wipe();
        replica->start();
      });
    case 8:
      return add("executor stuck", [=] { replica->block_executor(true); });
    case 9:
      return add("snapshots hang", [=] { replica->slow_snapshots(1h); });
    case 10:
      return add("disk hangs", [=] { replica->slow_disk(1h); });
    default: {
      const Duration write = random.spread(mix.long_run ? 2s : 20ms, 10s);
      return add("disk takes " + describe(write), [=] { replica->slow_disk(write); });
    }
  }
}

TimedFault draw_link(Cluster& cluster, Random& random, const Filter& link,
                     const std::string& where) {
  World& world = cluster.world();
  const auto trap = [&](const std::string& what, const Filter& packets) {
    return TimedFault{
        where + " " + what, {}, [&cluster, lost = link && packets] { cluster.trap(lost); }};
  };
  switch (random.below(9)) {
    case 0: {
      const double loss = random.one_of({0.1, 0.3, 0.5, 0.7, 0.9});
      return trap(fmt::format("loses {}", loss),
                  {[=, &world](const Packet&) { return world.random.chance(loss); }});
    }
    case 1: {
      const Duration up = random.spread(2ms, 2s);
      const Duration down = random.spread(2ms, 2s);
      return trap(fmt::format("flaps (up {}, down {})", describe(up), describe(down)),
                  {[=, &world](const Packet&) { return world.now() % (up + down) >= up; }});
    }
    case 2: {
      const std::size_t bytes = random.one_of({100, 400, 900});
      return trap(fmt::format("loses over {} bytes", bytes), larger_than(bytes));
    }
    case 3: {
      const std::size_t kind = random.below(std::variant_size_v<nopaxos::Message>);
      return trap(fmt::format("loses kind {}", kind), carrying(kind));
    }
    case 4: {
      const Duration delay = random.spread(5ms, 500ms);
      return {where + " delays " + describe(delay), {}, [=, &world] {
                world.network.delay(link, delay);
              }};
    }
    default:
      return trap("cut", {[](const Packet&) { return true; }});
  }
}

// One way, the other, or both.
TimedFault draw_either_way(Cluster& cluster, Random& random, const Filter& out, const Filter& in,
                           const std::string& here, const std::string& there) {
  const std::uint64_t way = random.below(3);
  return draw_link(cluster, random, std::array{out, in, out || in}[way],
                   here + std::array{">", "<", "<>"}[way] + there);
}

void draw_links(Cluster& cluster, Random& random, const Server& one, FaultMix mix, double share,
                std::vector<TimedFault>& faults) {
  const std::string who = describe(one.address());
  const auto perhaps = [&](double odds, const Filter& link, const std::string& where) {
    if (!random.chance(odds)) return;
    faults.push_back(
        draw_link(cluster, random, mix.client_links ? link : link && !with_clients(), where));
  };
  perhaps(0.25, from(one), who + ">*");
  perhaps(0.25, to(one), who + "<*");
  perhaps(0.15, touching(one), who + "<>*");
  for (const Server* other : cluster.servers()) {
    if (other == &one || !random.chance(share)) continue;
    faults.push_back(draw_either_way(cluster, random, from(one) && to(*other),
                                     from(*other) && to(one), who, describe(other->address())));
  }
  if (mix.client_links && one.address().kind != Address::Kind::kReplica && random.chance(0.5)) {
    faults.push_back(draw_either_way(cluster, random, from(one) && with_clients(),
                                     to(one) && with_clients(), who, "clients"));
  }
}

std::set<Address> draw_core(Cluster& cluster, Random& random, FaultMix mix) {
  std::set<Address> core;
  const Address leader = cluster.leader().address();
  if (mix.one_server) {
    const Address sequencer = cluster.sequencer().address();
    for (const Server* server : cluster.servers()) core.insert(server->address());
    core.erase(random.one_of({leader, leader, sequencer, sequencer, cluster.standby().address(),
                              random.pick(cluster.replicas()).address()}));
    return core;
  }
  std::vector<Address> replicas;
  for (const ReplicaHost& replica : cluster.replicas()) replicas.push_back(replica.address());
  random.shuffle(replicas);
  if (random.chance(0.7)) std::erase(replicas, leader);
  replicas.resize(cluster.world().plan.settings.group.majority());
  core.insert(replicas.begin(), replicas.end());
  core.insert(random.pick(cluster.sequencers()).address());
  if (!cluster.proxies().empty()) core.insert(cluster.proxies()[0].address());
  return core;
}

}  // namespace

std::vector<TimedFault> draw_faults(Cluster& cluster, Random& random, FaultMix mix) {
  const std::set<Address> core = draw_core(cluster, random, mix);
  const double share = random.one_of({0.1, 0.25, 0.5});
  std::vector<TimedFault> faults;
  for (Server* server : cluster.servers()) {
    if (core.contains(server->address())) continue;
    for (std::uint64_t left = random.below(3); left > 0; --left) {
      draw_local(cluster, random, *server, mix, faults);
    }
    draw_links(cluster, random, *server, mix, share, faults);
  }
  if (mix.slow_core) {
    ReplicaHost& slow = cluster.replicas()[core.begin()->index];
    const Duration write = random.spread(20ms, 300ms);
    faults.push_back({describe(slow.address()) + " of the core: disk takes " + describe(write),
                      {},
                      [&slow, write] { slow.slow_disk(write); }});
  }
  const Duration over = mix.long_run ? 15s : random.one_of<Duration>({0s, 200ms, 1s});
  for (TimedFault& fault : faults) fault.at = random.between(0s, over);
  return faults;
}

void keep_interrupting(World& world, Duration up, Duration down, const std::function<void()>& stop,
                       const std::function<void()>& start) {
  stop();
  world.timeline.after(down, [=, &world] {
    start();
    world.timeline.after(up, [=, &world] { keep_interrupting(world, up, down, stop, start); });
  });
}

}  // namespace tidelock::sim
