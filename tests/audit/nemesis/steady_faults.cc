// The faults of P7 and P8.
#include <fmt/core.h>

#include "audit/nemesis/steady.h"
#include "bench/run/starver.h"
#include "leases/operations/operations.h"
#include "net/clock.h"
#include "wire/codec.h"

namespace tidelock::audit {
namespace {

using Role = server::Member::Role;

constexpr Duration kFaultLasts = 3500ms;  // Longer than a TTL, so that its end saves no lease.
constexpr Duration kAttackLasts = 6s;
constexpr Duration kOutageLasts = 10s;
constexpr Duration kFlappingLasts = 20s;  // The moments between outages add up to over a TTL.
constexpr bench::FloodPlan kFlood{
    .datagrams_per_second = 5'000, .calls_per_datagram = 20, .connections = 20};
constexpr std::string_view kHoldersAddress = "127.0.0.1:0";

}  // namespace

std::vector<Steady::Fault> Steady::failures() {
  std::vector<Fault> faults;
  const auto add = [&](std::string_view verb, Harm harm, std::string_view victim, Role role) {
    if (all(role).empty()) return;
    faults.push_back({fmt::format("{} {}", verb, victim), Kind::kFailure,
                      [=, this] { (this->*harm)(machine_of_one(role), kFaultLasts); }});
  };
  for (const auto& [victim, role] :
       {std::pair{"the leader", Role::kReplica}, std::pair{"the sequencer", Role::kSequencer},
        std::pair{"a proxy", Role::kProxy}}) {
    add("kill", &Steady::kill, victim, role);
    add("pause", &Steady::pause, victim, role);
    add("starve", &Steady::starve, victim, role);
    add("isolate", &Steady::isolate, victim, role);
    if (role == Role::kReplica) continue;
    add("cut the clients off from", &Steady::cut_off_clients, victim, role);
  }
  if (!all(Role::kProxy).empty()) {
    faults.push_back({"kill a crowded proxy", Kind::kAttack, [this] { kill_a_crowded_proxy(); }});
    faults.push_back({"make a proxy lossy", Kind::kAttack, [this] { make_a_proxy_lossy(); }});
  } else {
    faults.push_back({"starve the standby", Kind::kAttack, [this] { starve_the_standby(); }});
  }
  return faults;
}

std::vector<Steady::Fault> Steady::floods() {
  bench::FloodPlan beside_holders = kFlood;
  beside_holders.source = kHoldersAddress;
  // An empty request is malformed, and is charged as the costliest. Sixteen hosts fill a window.
  HostileRunner::Plan many_addresses = urgent_flood(kFlood.source);
  for (int i = 1; i < 32; ++i) {
    many_addresses.sources.push_back(net::Address::resolve(fmt::format("127.66.7.{}:0", i)));
  }
  many_addresses.request = {};
  many_addresses.connections = 96;
  many_addresses.calls_per_datagram = 5;

  const auto crowd = [this](std::string_view source) {
    HostileRunner::Plan plan = urgent_flood(source);
    plan.connections = 600;
    return plan;
  };
  // Three such threads send more than a frontend can read, in under 500 Mbit/s.
  HostileRunner::Plan saturating = crowd(kFlood.source);
  saturating.frontends.resize(1);
  saturating.priority = nopaxos::Priority::kOrdinary;
  saturating.calls_per_datagram = 8;
  saturating.datagrams_per_second = 100'000;
  saturating.connections = 200;

  const auto attacking = [this](const HostileRunner::Plan& plan) {
    return [=, this] { attack(plan); };
  };
  return {
      {"flood", Kind::kFlood, [this] { flood(kFlood); }},
      {"flood from the holders' address", Kind::kFlood, [=, this] { flood(beside_holders); }},
      {"flood of one frontend's socket", Kind::kFlood, [=, this] { attack(saturating, 3); }, false},
      {"urgent flood", Kind::kFlood, attacking(urgent_flood(kFlood.source))},
      {"urgent flood from the holders' address", Kind::kFlood,
       attacking(urgent_flood(kHoldersAddress))},
      {"urgent flood of 600 connections", Kind::kFlood, attacking(crowd(kFlood.source))},
      {"urgent flood of 600 connections from the holders' address", Kind::kFlood,
       attacking(crowd(kHoldersAddress)), false},
      {"urgent flood from 32 addresses", Kind::kFlood, attacking(many_addresses)}};
}

std::vector<Steady::Fault> Steady::outages() {
  std::vector<Fault> faults;
  const auto add = [&](const char* name, Harm harm, Members victims, Duration length) {
    if (victims.empty()) return;
    faults.push_back({name, Kind::kOutage, [=, this] { (this->*harm)(victims, length); }});
  };
  Members sequencers = all(Role::kController);
  std::ranges::copy(all(Role::kSequencer), std::back_inserter(sequencers));
  add("pause all replicas", &Steady::pause, all(Role::kReplica), 5s + dice_.below(5'000) * 1ms);
  add("kill all replicas", &Steady::kill, all(Role::kReplica), 5s);
  add("starve all replicas", &Steady::starve, all(Role::kReplica), 5s);
  add("slow all disks", &Steady::slow_disks, all(Role::kReplica), kOutageLasts);
  add("slow the network", &Steady::slow_network, all(Role::kReplica), kOutageLasts);
  add("pause all sequencers", &Steady::pause, sequencers, 5s);
  add("flap the links of all frontends", &Steady::flap, frontends(), kFlappingLasts);
  add("pause all proxies", &Steady::pause, all(Role::kProxy), kOutageLasts);
  add("kill all proxies", &Steady::kill, all(Role::kProxy), kOutageLasts);
  if (Members proxies = all(Role::kProxy); !proxies.empty()) {
    proxies.resize(proxies.size() / 2 + 1);
    add("kill most proxies", &Steady::kill, proxies, kOutageLasts);
    const auto strand = [&](const char* name, Harm harm, bool promised = true) {
      faults.push_back({name, Kind::kOutage, [=, this] { with_no_way_round(harm); }, promised});
    };
    strand("pause all proxies with no way round", &Steady::pause);
    strand("deafen all proxies with no way round", &Steady::deafen_to_sequencers);
    strand("drain all proxies with no way round", &Steady::drain);
    strand("restart the sequencers before the proxies", &Steady::restart_sequencers_first);
    strand("restart the sequencers beside deaf proxies", &Steady::restart_sequencers_unheard);
  }
  faults.push_back({"cut the clients off from all frontends", Kind::kOutage,
                    [this] { cut_off_clients(frontends(), kOutageLasts); }, false});
  return faults;
}

Steady::Members Steady::frontends() const {
  Members members = all(Role::kSequencer);
  std::ranges::copy(all(Role::kProxy), std::back_inserter(members));
  return members;
}

Steady::Members Steady::all(Role role) const {
  Members members = server::members_of(cluster_.config());
  std::erase_if(members, [&](Member member) { return member.role != role; });
  return members;
}

// The leader, the sequencer that stamps, or any proxy. With its machine, a sequencer loses the
// controller that would restart or kill it.
Steady::Members Steady::machine_of_one(Role role) {
  if (role == Role::kProxy) return {server::proxy_member(dice_.below(all(role).size()))};
  const server::ClusterStatus status = await_health();
  if (role == Role::kReplica) return {server::replica_member(status.leader().value_or(0))};
  const std::uint8_t index = status.active_sequencer().value_or(0);
  return {server::controller_member(index % all(Role::kController).size()),
          server::sequencer_member(index)};
}

HostileRunner::Plan Steady::urgent_flood(std::string_view source) const {
  HostileRunner::Plan plan{.sources = {net::Address::resolve(source)},
                           .connections = kFlood.connections,
                           .request = wire::encode<leases::Request>(leases::Get{"flood"}),
                           .calls_per_datagram = kFlood.calls_per_datagram,
                           .datagrams_per_second = kFlood.datagrams_per_second};
  for (const Member member : all(all(Role::kProxy).empty() ? Role::kSequencer : Role::kProxy)) {
    plan.frontends.push_back(server::client_address_of(member, cluster_.config()));
  }
  return plan;
}

void Steady::flood(const bench::FloodPlan& plan) {
  const bench::Flood flooder(cluster_.config(), plan, dice_.roll());
  std::this_thread::sleep_for(kFaultLasts);
}

void Steady::attack(const HostileRunner::Plan& plan, std::size_t threads) {
  std::list<HostileRunner> runners;
  while (runners.size() < threads) runners.emplace_back(cluster_.config(), plan);
  std::this_thread::sleep_for(kAttackLasts);
}

// The proxy dies with 200 connections of one runner, which find no other frontend.
void Steady::kill_a_crowded_proxy() {
  HostileRunner::Plan plan = urgent_flood(kFlood.source);
  plan.frontends.resize(1);
  plan.connections = 200;
  plan.priority = nopaxos::Priority::kOrdinary;
  plan.calls_per_datagram = 1;
  plan.datagrams_per_second = 2'000;
  {
    const HostileRunner crowd(cluster_.config(), plan);
    std::this_thread::sleep_for(200ms);
  }
  kill({server::proxy_member(0)}, kOutageLasts);
}

// Its link to the sequencers loses 70% in each direction. The board can only block a link, so the
// dice are thrown for each moment, and not for each datagram.
void Steady::make_a_proxy_lossy() {
  const Member proxy = machine_of_one(Role::kProxy).front();
  const Members sequencers = all(Role::kSequencer);
  const auto block = [&](bool inward, bool outward, bool on) {
    for (const Member sequencer : sequencers) {
      if (inward) cluster_.block(sequencer, proxy, on);
      if (outward) cluster_.block(proxy, sequencer, on);
    }
  };
  Dice dice(weather_.seed);  // The number of throws varies, and must not change the later faults.
  for (const Instant end = net::now() + kOutageLasts; net::now() < end;) {
    const bool inward = dice.below(100) < 70;
    const bool outward = dice.below(100) < 70;
    block(inward, outward, true);
    std::this_thread::sleep_for(200us);
    block(inward, outward, false);
  }
}

// Without proxies, the standby's frontends are half of all frontends.
void Steady::starve_the_standby() {
  const std::uint8_t active = await_health().active_sequencer().value_or(0);
  starve({server::sequencer_member(1 - active)}, kAttackLasts);
}

void Steady::kill(const Members& victims, Duration length) {
  for (const Member member : victims) cluster_.kill(member);
  std::this_thread::sleep_for(length);
  for (const Member member : victims) cluster_.start(member);
}

void Steady::drain(const Members& proxies, Duration length) {
  for (const Member member : proxies) cluster_.terminate(member);
  std::this_thread::sleep_for(length);
  kill(proxies, 0s);
}

void Steady::pause(const Members& victims, Duration length) {
  for (const Member member : victims) cluster_.pause(member);
  std::this_thread::sleep_for(length);
  for (const Member member : victims) cluster_.resume(member);
}

void Steady::starve(const Members& victims, Duration length) {
  std::list<bench::Starver> starvers;
  for (const Member member : victims) {
    starvers.emplace_back(server::Process::adopt(cluster_.pid(member)).value());
  }
  std::this_thread::sleep_for(length);
}

// Saves go on, so lease time does not simply stop.
void Steady::slow_disks(const Members& replicas, Duration length) {
  const Duration delay = 50ms + dice_.below(100) * 1ms;
  fmt::print("  a sync takes {} ms\n", delay / 1ms);
  for (const Member member : replicas) cluster_.delay_syncs(member.index, delay);
  std::this_thread::sleep_for(length);
  for (const Member member : replicas) cluster_.delay_syncs(member.index, kSyncTime);
}

void Steady::slow_network(const Members& /*victims*/, Duration length) {
  net::Weather slow = weather_;
  slow.delay = 20ms + dice_.below(60) * 1ms;
  fmt::print("  a hop takes {} ms\n", slow.delay / 1ms);
  cluster_.set_weather(slow);
  std::this_thread::sleep_for(length);
  cluster_.set_weather(weather_);
}

void Steady::isolate(const Members& victims, Duration length) {
  for (const Member member : victims) cluster_.isolate(member, true);
  std::this_thread::sleep_for(length);
  for (const Member member : victims) cluster_.isolate(member, false);
}

// Whenever the service works at all, every client can reach it.
void Steady::flap(const Members& victims, Duration length) {
  Dice dice(weather_.seed);
  for (const Instant end = net::now() + length; net::now() < end;) {
    isolate(victims, dice.between(150ms, 450ms));
    std::this_thread::sleep_for(30ms);
  }
}

void Steady::cut_off_clients(const Members& victims, Duration length) {
  for (const Member member : victims) cluster_.cut_off_clients(member, true);
  std::this_thread::sleep_for(length);
  for (const Member member : victims) cluster_.cut_off_clients(member, false);
}

// The proxies' heartbeats still arrive, and say that they are out of service.
void Steady::deafen_to_sequencers(const Members& proxies, Duration length) {
  block_from_sequencers(proxies, true);
  std::this_thread::sleep_for(length);
  block_from_sequencers(proxies, false);
}

void Steady::block_from_sequencers(const Members& proxies, bool on) {
  for (const Member sequencer : all(Role::kSequencer)) {
    for (const Member proxy : proxies) cluster_.block(sequencer, proxy, on);
  }
}

// As after a power cut. The controller starts the sequencers again at once.
void Steady::restart_sequencers_first(const Members& proxies, Duration length) {
  for (const Member member : frontends()) cluster_.kill(member);
  kill(proxies, length);
}

// The new sequencers hear the proxies, but have never seen them in service.
void Steady::restart_sequencers_unheard(const Members& proxies, Duration length) {
  block_from_sequencers(proxies, true);
  std::this_thread::sleep_for(500ms);
  for (const Member member : all(Role::kSequencer)) cluster_.kill(member);
  std::this_thread::sleep_for(length);
  block_from_sequencers(proxies, false);
}

// The clients cannot fall back on the sequencers, and the group goes on saving. So the leases
// survive harm to all proxies only if lease time slows down.
void Steady::with_no_way_round(Harm harm) {
  for (const Member member : all(Role::kSequencer)) cluster_.cut_off_clients(member, true);
  (this->*harm)(all(Role::kProxy), kOutageLasts);
  for (const Member member : all(Role::kSequencer)) cluster_.cut_off_clients(member, false);
}

}  // namespace tidelock::audit
