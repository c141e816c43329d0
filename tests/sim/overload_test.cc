// What overload and a cold start do to the failure detector, and to the simulator's own bounds.
#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

TEST(Overload, ProxiesWhoseSendQueuesAreFullDoNotDeposeTheSequencer) {
  for (const bool after_a_failover : {false, true}) {
    Cluster cluster({.proxies = 2});
    if (after_a_failover) cluster.sequencer().crash();
    cluster.run_for(1s);
    cluster.heal();
    cluster.run_for(4s);
    const NoFailover no_failover(cluster);
    // Each has room for one heartbeat at a time.
    for (const ProxyHost& proxy : cluster.proxies()) {
      const Filter second{[&cluster, last = TrueTime{}](const Packet&) mutable {
        return std::exchange(last, cluster.world().now()) == cluster.world().now();
      }};
      cluster.trap(from(proxy) && larger_than(900) && second);
    }
    cluster.run_for(2s);
  }
}

TEST(Overload, SequencersWhoseNetworksAreFullCauseNoFailover) {
  Cluster cluster({.settings = {.sequencer_hosts = 2}});
  for (const SequencerHost& sequencer : cluster.sequencers()) {
    cluster.world().network.set_budget(sequencer.address(), 5000);
  }
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.count(Event::kViewStarted), views);
  for (int i = 0; i < 1500; ++i) cluster.add_client({.retry_for = 1h});
  for (int round = 0; round < 10; ++round) {
    for (ClientHost& client : cluster.clients()) client.read(leases::Get{"printer"});
    cluster.run_for(100ms);
  }
  cluster.run_for(4s);  // The queues drain.
  KNOWN_ISSUE(cluster.count(Event::kViewStarted) == views);
}

TEST(Overload, AColdStartCausesNoFailoverThoughTheLeaderReplaysMoreSlowly) {
  Cluster cluster(logging_reads({.costs = {.execute = 250us}}));
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  for (int i = 0; i < 6000; ++i) cluster.await(client.read(leases::Get{"printer"}));
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  cluster.heal();
  run_until_counted(cluster, Event::kViewStarted);
  cluster.leader().starve(0.75);
  ASSERT_TRUE(cluster.await(client.read(leases::Get{"printer"}))->ended());
  EXPECT_EQ(cluster.count(Event::kViewStarted), views + 1);
}

TEST(Overload, AColdStartHasOneElectionWhoeverReplaysFirstAndWhoeverLags) {
  for (std::size_t fast = 0; fast < 5; ++fast) {
    for (const bool power_cut : {false, true}) {
      SCOPED_TRACE(fmt::format("replica {}, power cut: {}", fast, power_cut));
      Cluster cluster(logging_reads({.costs = {.execute = 250us}}));
      ClientHost& client = cluster.add_client({.retry_for = 1h});
      ReplicaHost& laggard = cluster.replicas()[(fast + 1) % 5];
      laggard.crash();
      for (int i = 0; i < 4000; ++i) cluster.await(client.read(leases::Get{"printer"}));
      const auto elections = [&] {
        return cluster.count(Event::kStoodForElection) - cluster.count(Event::kViewRenewed);
      };
      const std::uint64_t before = elections();
      for (Server& sequencer : cluster.sequencers()) sequencer.crash();
      for (ReplicaHost& replica : cluster.replicas()) {
        power_cut ? replica.cut_power() : replica.crash();
      }
      cluster.heal();
      for (std::size_t i = 0; i < 5; ++i) {
        if (i != fast) cluster.replicas()[i].starve(0.5);
      }
      ASSERT_TRUE(cluster.await(client.read(leases::Get{"printer"}))->ended());
      EXPECT_EQ(elections(), before + 1);
    }
  }
}

// A bare majority starts, in which only replica 0 has the long log.
CallPtr cold_start_with_two_laggards(Cluster& cluster) {
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  for (const int laggard : {3, 4}) cluster.replicas()[laggard].crash();
  for (int i = 0; i < 4000; ++i) cluster.await(client.read(leases::Get{"printer"}));
  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  for (const int index : {0, 1, 2}) cluster.replicas()[index].crash();
  cluster.heal();
  for (const int index : {1, 2}) cluster.replicas()[index].crash();
  return client.read(leases::Get{"printer"});
}

TEST(Overload, AColdStartDoesNotWaitForTheReplayOfOneSlowReplica) {
  Cluster cluster(logging_reads({.costs = {.execute = 250us}}));
  const CallPtr call = cold_start_with_two_laggards(cluster);
  cluster.replicas()[0].starve(0.05);
  cluster.run_for(10s);
  EXPECT_TRUE(call->ended());
}

TEST(Overload, AColdStartHasOneElectionThoughOnlyOneReplicaHasTheLog) {
  Cluster cluster(logging_reads({.costs = {.execute = 250us}}));
  const CallPtr call = cold_start_with_two_laggards(cluster);
  const std::uint64_t step_downs = cluster.count(Event::kSteppedDown);
  for (const int laggard : {3, 4}) cluster.replicas()[laggard].starve(0.5);
  ASSERT_TRUE(cluster.await(call)->ended());
  KNOWN_ISSUE(cluster.count(Event::kSteppedDown) == step_downs);
}

TEST(Overload, ANewClientIsServedInTimeBehindASlowDiskAndTheSmallestWindow) {
  Cluster cluster(logging_reads({.settings = {.flow = {.window = {16, 16}}}}));
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(150ms);
  for (int host = 0; host < 80; ++host) {
    ClientHost& busy = cluster.add_client({.retry_for = 1h});
    for (int i = 0; i < 3; ++i) busy.read(leases::List{"job/"});
  }
  cluster.run_for(1s);
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("scanner", {});
  cluster.run_for(kProgressBound);
  const bool in_time = call->ended();
  cluster.calm();
  ASSERT_TRUE(cluster.await(call)->ended());
  KNOWN_ISSUE(in_time);
}

#ifndef __SANITIZE_ADDRESS__  // They would take minutes.
Plan drawn_fleet(std::uint64_t seed, std::string_view scenario) {
  return draw_fleet_plan(seed, *std::ranges::find(scenarios(), scenario, &Scenario::name));
}

// Whether a drawn fleet misses that bound, in any run. One in six does, or more.
bool misses(const Plan& drawn, std::string_view bound, std::uint64_t runs = 100) {
  for (std::uint64_t run = 0; run < runs; ++run) {
    Plan plan = drawn;
    plan.seed += run;
    Cluster cluster(logging_reads(plan));
    const auto is_it = [&](const std::string& miss) { return miss.starts_with(bound); };
    if (std::ranges::any_of(run_fleet(cluster).misses, is_it)) return true;
  }
  return false;
}

TEST(Overload, AFleetSendsLittleMoreInAnOutageThoughItsFrontendsWereBusy) {
  constexpr std::string_view kBound = "the fleet sends little more";
  Plan plan = drawn_fleet(81400001728, "outage-5s");
  plan.fleet->frontend_utilization = 0.6;
  ASSERT_FALSE(misses(plan, kBound, 2));
  // The busier the frontends are, the more the fleet sends. At the 80% that this seed draws, it
  // stays just within the bound.
  plan.fleet->frontend_utilization = 0.95;
  KNOWN_ISSUE(!misses(plan, kBound));
}

// Each of 64 proxies sees so few calls that its advice stays below their latency for seconds.
TEST(Overload, AFleetSendsNoNeedlessCopiesThoughItsProxiesAreNew) {
  Cluster cluster(drawn_fleet(20500972644076672, "32-of-64-proxies-die"));
  FleetRun run(cluster);
  const auto datagrams_per_call = [&] {
    return run.fleet().tally().datagrams_per_call(run.now() - 1s, run.now()).sent;
  };
  const double at_first = datagrams_per_call();
  cluster.run_for(6s);
  const double later = datagrams_per_call();
  fmt::print("{:.3f} datagrams for each call at first, and {:.3f} later\n", at_first, later);
  ASSERT_LE(later, 1.15);
  KNOWN_ISSUE(at_first <= later + 0.03);
}

TEST(Overload, AFleetStaysNormalThroughoutAFlood) {
  EXPECT_FALSE(misses(drawn_fleet(81400150176, "flood-of-calls"), "the fleet is normal again", 6));
}

// Half a second of the first proxy's calls reach the second at once.
TEST(Overload, ABusyProxyIsSoonNormalAfterItsTwinIsCutOff) {
  const auto cut_off = [](FleetRun& run) {
    run.cluster().trap(touching(run.cluster().proxies()[0]) && !with_clients());
    run.expect_normal_within(kAfterOverload, 2s);
  };
  const auto two_busy_proxies = [](Plan& plan) {
    plan.proxies = 2;
    plan.fleet->frontend_utilization = 0.8;
  };
  const Scenario scenario{"busy-proxy-cut-off", cut_off, two_busy_proxies};
  bool late = false;
  for (std::uint64_t seed = 1; seed <= 10 && !late; ++seed) {
    Cluster cluster(peak_plan(scenario, kScaleOfTests, seed));
    late = std::ranges::any_of(run_fleet(cluster).misses, [](const std::string& miss) {
      return miss.starts_with("the fleet is normal again");
    });
  }
  KNOWN_ISSUE(!late);
}

// Few runs of this fleet have such a burst. LossyProxy.ABurstThatKeepsBeingLost... forces one.
TEST(Overload, AFleetIsSoonNormalThoughAProxyKeepsLosingABurst) {
  const auto& scenario = *std::ranges::find(scenarios(), "large-datagrams-lost", &Scenario::name);
  Cluster cluster(draw_fleet_plan(930099552, scenario));
  for (const std::string& miss : run_fleet(cluster).misses) ADD_FAILURE() << miss;
}
#endif

}  // namespace
}  // namespace tidelock::sim
