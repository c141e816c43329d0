// P7 and P8 in one run, with holders and rivals on the same names. Stories without rivals flatter a
// rule that is generous only with names that nobody wants.
#include "sim/flooder.h"
#include "sim/holders.h"

namespace tidelock::sim {
namespace {

// 30 running holders are alone, and 30 have a waiter each. Dead holders' leases end 0.3, 1, 3 and
// 6 s into the fault. Each is awaited by two waiters, tried twice a second, or only read.
class Contest {
 public:
  enum Role { kHolder, kRival, kVisitor };
  enum Want { kWaits, kTries, kReads };
  struct Outcome {
    int lost_alone = 0;
    int lost_to_rivals = 0;
    std::array<Duration, 3> late{};  // The most past a deadline, by Want.
    int passed = 0;                  // How often the second waiter won.
  };

  explicit Contest(const Plan& plan) : cluster(plan) {}

  ClientHost& add(Role role) {
    roles_.resize(cluster.clients().size(), kVisitor);
    roles_.push_back(role);
    return cluster.add_client({.retry_for = 1h});
  }
  Filter of(Role role) {
    return {[this, role](const Packet& packet) {
      const auto is = [&](Address at) {
        return at.kind == Address::Kind::kClient && at.index < roles_.size() &&
               roles_[at.index] == role;
      };
      return is(packet.from) || is(packet.to);
    }};
  }
  void hide_sequencers_from(Role role) {
    for (const SequencerHost& each : cluster.sequencers()) cluster.trap(of(role) && to(each));
  }
  void slow_disks(Duration by) {
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(by);
  }
  void trap_for(const Filter& filter, Duration length) {
    Trap& trap = cluster.trap(filter);
    pass(length);
    trap.lift();
  }

  void populate() {
    for (int i = 0; i < 60; ++i, cluster.run_for(16ms)) {
      const Bytes name = fmt::format("job/{}", i);
      held_.push_back(cluster.await(add(kHolder).acquire(name, {.ttl = 3s, .auto_renew = true})));
      if (i % 2 == 1) add(kRival).acquire(name, {.ttl = 1h, .wait = 1h});
    }
    ClientHost& departed = add(kVisitor);
    const TrueTime begins = now() + 4s;
    for (const Duration offset : {300ms, 1000ms, 3000ms, 6000ms}) {
      for (const Want want : {kWaits, kTries, kReads}) {
        const Bytes name = fmt::format("dead/{}", orphans_.size());
        const auto ttl = std::chrono::floor<leases::Millis>(begins + offset - now());
        cluster.await(departed.acquire(name, {.ttl = ttl}));
        orphans_.push_back({want, name, &add(kRival), now() + ttl, now()});
      }
    }
    pass(200ms);
    for (Orphan& each : orphans_) {
      if (each.want == kWaits)
        each.second = add(kRival).acquire(each.name, {.ttl = 1h, .wait = 1h});
    }
    pass(begins - now());
  }

  void pass(Duration length) {
    for (const TrueTime end = now() + length; now() < end;) {
      cluster.run_for(std::min<Duration>(5ms, end - now()));
      for (Orphan& each : orphans_) pursue(each);
    }
  }

  Outcome finish() {
    const auto is_free = [](const Orphan& each) { return each.late.has_value(); };
    pass(3s);
    for (int i = 0; i < 70 && !std::ranges::all_of(orphans_, is_free); ++i) pass(1s);
    for (std::size_t i = 0; i < held_.size(); ++i) {
      if (held_[i]->worst_standing == client::Standing::kLost)
        ++(i % 2 == 0 ? outcome_.lost_alone : outcome_.lost_to_rivals);
    }
    for (const Orphan& each : orphans_)
      outcome_.late[each.want] = std::max(outcome_.late[each.want], each.late.value_or(1h));
    return outcome_;
  }

  Cluster cluster;

 private:
  struct Orphan {
    Want want;
    Bytes name;
    ClientHost* rival;
    TrueTime deadline;
    TrueTime next_call;
    CallPtr call;
    CallPtr second;  // A later waiter's.
    std::optional<Duration> late;
  };

  TrueTime now() { return cluster.world().now(); }
  void pursue(Orphan& it) {
    if (it.late) return;
    const bool was_passed = it.second && it.second->granted();
    if (!was_passed && it.call && !it.call->ended()) return;
    const auto* lease = it.call ? it.call->as<leases::Lease>() : nullptr;
    outcome_.passed += was_passed ? 1 : 0;
    if (was_passed || (it.call && it.call->granted()) ||
        (lease != nullptr && lease->holders.empty())) {
      it.late = now() - it.deadline;
    } else if (now() >= it.next_call) {
      it.next_call = now() + (it.want == kReads ? 100ms : 500ms);
      it.call = it.want == kReads
                    ? it.rival->read(leases::Get{it.name})
                    : it.rival->acquire(it.name, {.ttl = 1h, .wait = it.want == kWaits ? 1h : 0h});
    }
  }

  std::vector<Role> roles_;
  std::vector<CallPtr> held_;
  std::vector<Orphan> orphans_;
  Outcome outcome_;
};

struct Trouble {
  std::string_view name;
  Plan plan;
  std::function<void(Contest&)> inflict;
  // For how long rivals are unheard, and four of their round trips.
  Duration excused{};
  std::function<void(Contest&)> prepare = [](Contest&) {};
  // Holders are unheard while their rivals are heard, which no rule can tell from their deaths.
  bool rivals_may_win = false;
  bool spares_holders_before_finalize = true;
};

auto dead_proxies(std::size_t count, Duration length) {
  return [=](Contest& run) {
    for (std::size_t i = 0; i < count; ++i) run.cluster.proxies()[i].crash();
    ClientHost& visitor = run.add(Contest::kVisitor);
    for (Duration past{}; past < length; past += 1s, run.pass(1s)) visitor.read(leases::Get{"x"});
    for (ProxyHost& proxy : run.cluster.proxies()) proxy.start();
  };
}
void strand_holders(Contest& run) { run.hide_sequencers_from(Contest::kHolder); }
void strand_all(Contest& run) {
  strand_holders(run);
  run.hide_sequencers_from(Contest::kRival);
}
auto lossy_survivor(std::uint64_t percent) {
  return [=](Contest& run) {
    const Filter unlucky{
        [&run, percent](const Packet&) { return run.cluster.world().random.below(100) < percent; }};
    Trap& loss = run.cluster.trap(to(run.cluster.proxies()[7]) && with_clients() && unlucky);
    dead_proxies(7, 10s)(run);
    loss.lift();
  };
}
auto flooded_proxies(double rate) {
  return [=](Contest& run) {
    const Flooder flooder(run.cluster, {.datagrams_per_second = rate,
                                        .targets = {run.cluster.proxies()[0].address()},
                                        .credential = {99}});
    run.pass(12s);
  };
}
void urgent_flood(Contest& run) {
  run.slow_disks(20ms);
  std::deque<Flooder> all;
  while (all.size() < 200) {
    all.emplace_back(run.cluster, Flood{.datagrams_per_second = 2,
                                        .targets = addresses_of_proxies(run.cluster),
                                        .connections = 1,
                                        .kind = Flood::Kind::kFalselyUrgent});
  }
  run.pass(12s);
}
auto syncs_of(Duration time) {
  return [=](Contest& run) {
    run.slow_disks(time);
    run.pass(15s);
    run.slow_disks(0s);
  };
}
void slow_links(Contest& run) {
  Trap& slow = run.cluster.world().network.delay({[](const Packet&) { return true; }}, 80ms);
  run.pass(15s);
  slow.lift();
}
void large_stamps_lost(Contest& run) {
  ClientHost& stubborn = run.add(Contest::kVisitor);
  run.cluster.await(stubborn.acquire("first"));
  stubborn.write(leases::Acquire{Bytes(255, 'n'), {7}, {.ttl = 1s, .value = Bytes(256, 'v')}});
  run.trap_for(carrying<nopaxos::Stamp>() && larger_than(450), 15s);
}
auto flapping(Duration down, Duration up) {
  return [=](Contest& run) {
    for (int i = 0; i < 12s / (down + up); ++i, run.pass(up))
      run.trap_for(touching(run.cluster.sequencers()[0], run.cluster.sequencers()[1]), down);
  };
}
void blinking_proxies(Contest& run) {
  const Filter link{[](const Packet& packet) {
    return packet.from.kind == Address::Kind::kProxy || packet.to.kind == Address::Kind::kProxy;
  }};
  for (int i = 0; i < 15; ++i, run.pass(650ms)) run.trap_for(link && !with_clients(), 350ms);
}
void lost_zone(Contest& run) {
  const auto is_lost = [site = run.cluster.leader().address().site(),
                        stamps = run.cluster.sequencer().address()](Address at) {
    return at == stamps ||
           (at.is_server() && at.kind != Address::Kind::kSequencer && at.site() == site);
  };
  run.cluster.trap(
      {[=](const Packet& packet) { return is_lost(packet.from) || is_lost(packet.to); }});
  run.pass(6s);
}
void power_cut_with_half_the_proxies(Contest& run) {
  for (Server* server : run.cluster.servers()) server->crash();
  run.pass(5s);
  for (ReplicaHost& each : run.cluster.replicas()) each.start();
  for (SequencerHost& each : run.cluster.sequencers()) each.start();
  for (std::size_t i = 0; i < 4; ++i) run.cluster.proxies()[i].start();
  run.pass(8s);
}

const std::vector<Trouble>& troubles() {
  const Plan three{.proxies = 3};
  const Plan eight{.proxies = 8};
  const Plan small_socket{.proxies = 1, .costs = {.receive = 200us}};
  static const std::vector<Trouble> all{
      {"lost_zone", {.proxies = 6, .weather = {.between_sites = 500us, .loss = 0.01}}, lost_zone},
      {"one_proxy_flooded", {.proxies = 3, .costs = {.receive = 200us}}, flooded_proxies(20'000)},
      {"proxies_dead", three, dead_proxies(3, 20s)},
      {"all_stranded_for_25_s", three, dead_proxies(3, 25s), 25s, strand_all},
      // A slow clock awaits the proxies for only 30 s while a visitor is served, as in 0.4.0.
      {.name = "all_stranded",
       .plan = three,
       .inflict = dead_proxies(3, 50s),
       .excused = 50s,
       .prepare = strand_all,
       .spares_holders_before_finalize = false},
      {"holders_stranded", three, dead_proxies(3, 20s), 0s, strand_holders, true},
      {"survivor_drops_30", eight, lossy_survivor(30), 10s, strand_all, true},
      {"survivor_drops_70", eight, lossy_survivor(70), 10s, strand_all, true},
      {"flood_drops_a_third", small_socket, flooded_proxies(7500)},
      {"flood_drops_three_quarters", small_socket, flooded_proxies(20'000), 12s, strand_all, true},
      {"urgent_flood",
       {.settings = {.flow = {.window = {64, 64}}}, .proxies = 1},
       urgent_flood,
       2s},
      {"syncs_of_150_ms", {}, syncs_of(150ms), 4 * 300ms},
      {"syncs_of_300_ms", {}, syncs_of(300ms), 4 * 600ms},
      {"syncs_of_1_s", {}, syncs_of(1s), 4 * 2s},
      {"links_of_80_ms", three, slow_links, 4 * 480ms},
      // Its failovers leave nothing committed for over half of the time.
      {"large_stamps_lost", {}, large_stamps_lost, 1500ms},
      {"flapping_150_150", {}, flapping(150ms, 150ms), 6s},
      {"flapping_150_70", {}, flapping(150ms, 70ms), 8s},
      {"flapping_300_250", {}, flapping(300ms, 250ms), 6500ms},
      {"flapping_400_600", {}, flapping(400ms, 600ms), 4800ms},
      {"blinking_proxies", three, blinking_proxies},
      {.name = "firewall",
       .inflict = [](Contest& run) { run.trap_for(with_clients(), 8s); },
       .excused = 8s,
       .spares_holders_before_finalize = false},
      {"power_cut", eight, power_cut_with_half_the_proxies, 5s},
  };
  return all;
}

Contest::Outcome contest(const Trouble& trouble, nopaxos::ClusterVersion version) {
  Plan plan = trouble.plan;
  plan.seed = 1;
  plan.disks_version = version;
  Contest run(plan);
  trouble.prepare(run);
  run.populate();
  trouble.inflict(run);
  const Contest::Outcome got = run.finish();
  fmt::print(
      "lost_alone={} lost_to_rivals={} waiter={:.1f}s trier={:.1f}s reader={:.1f}s passed={}\n",
      got.lost_alone, got.lost_to_rivals,
      got.late[Contest::kWaits] / std::chrono::duration<double>(1),
      got.late[Contest::kTries] / std::chrono::duration<double>(1),
      got.late[Contest::kReads] / std::chrono::duration<double>(1), got.passed);
  return got;
}

TEST(Contested, WithNothingWrongALeasePassesOnAtItsDeadline) {
  const Contest::Outcome got =
      contest({"calm", {.proxies = 3}, [](Contest& run) { run.pass(4s); }}, nopaxos::kVersion4);
  EXPECT_EQ(got.lost_alone + got.lost_to_rivals + got.passed, 0);
  EXPECT_LE(got.late[Contest::kWaits], 100ms);
}

using InTrouble = testing::TestWithParam<std::size_t>;

TEST_P(InTrouble, HoldersKeepTheirLeasesAndRivalsGetTheDeadOnes) {
  const Trouble& trouble = troubles()[GetParam()];
  const Contest::Outcome got = contest(trouble, nopaxos::kVersion4);
  EXPECT_EQ(got.lost_alone, 0);
  EXPECT_TRUE(got.lost_to_rivals == 0 || trouble.rivals_may_win);
  const Duration bound = kLateInTrouble + trouble.excused;
  EXPECT_LE(got.late[Contest::kTries], bound);
  EXPECT_LE(got.late[Contest::kReads], 60s);
  EXPECT_LE(got.late[Contest::kWaits], bound);
}

TEST_P(InTrouble, HoldersKeepTheirLeasesBeforeFinalizeToo) {
  const Trouble& trouble = troubles()[GetParam()];
  const Contest::Outcome got = contest(trouble, nopaxos::kVersion3);
  EXPECT_EQ(got.lost_alone + got.lost_to_rivals == 0, trouble.spares_holders_before_finalize);
  EXPECT_LE(got.late[Contest::kWaits], 60s);
}

INSTANTIATE_TEST_SUITE_P(Contested, InTrouble, testing::Range<std::size_t>(0, troubles().size()),
                         [](const auto& test) { return std::string(troubles()[test.param].name); });

}  // namespace
}  // namespace tidelock::sim
