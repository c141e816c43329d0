// What a cluster owes its users when it comes back from an outage of the whole service.
#include "sim/holders.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

TEST(WholeOutage, UsesUpNoGrace) {
  const auto old_key_works_after = [](Duration outage) {
    Cluster cluster;
    ClientHost& runner = cluster.add_client({.retry_for = 1h});
    runner.use_key(add_principal(cluster, {}));
    ClientHost& admin = cluster.add_client();
    admin.use_key(leases::kOperator);
    const leases::Administer::Rotate rotate{.grace = 5s};
    EXPECT_TRUE(
        cluster.await(admin.write(leases::Administer{"runners", rotate}))->as<leases::Principal>());
    for (ReplicaHost& replica : cluster.replicas()) replica.pause();
    cluster.run_for(outage);
    for (ReplicaHost& replica : cluster.replicas()) replica.resume();
    cluster.run_for(3s);
    return cluster.await(runner.read(leases::Get{"printer"}))->as<leases::Lease>() != nullptr;
  };
  ASSERT_TRUE(old_key_works_after(0s));
  EXPECT_TRUE(old_key_works_after(4s));
}

TEST(WholeOutage, TheMajorityThatStoppedFirstResumesAfterASlowShutdown) {
  const auto resumes_after = [](auto stop) {
    Cluster cluster;
    EXPECT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
    for (ReplicaHost& replica : cluster.replicas()) {
      stop(replica);
      cluster.run_for(1s);
      EXPECT_FALSE(replica.up());
    }
    for (const int index : {0, 1, 2}) cluster.replicas()[index].start();
    const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("scanner", {.ttl = 1h});
    cluster.run_for(15s);
    return call->granted();
  };
  const auto stop_cleanly = [](ReplicaHost& replica) {
    replica.hand_over();
    replica.stop_cleanly();
  };
  ASSERT_TRUE(resumes_after([](ReplicaHost& replica) { replica.crash(); }));
  KNOWN_ISSUE(resumes_after(stop_cleanly));
}

// Every server dies when 100 leases have 350 ms left, and their holders ask to renew during the
// outage. The replicas start again, and then `start_frontends` runs.
std::ptrdiff_t late_renewals_lost(const std::function<void(Cluster&)>& start_frontends) {
  Cluster cluster({.proxies = 8});
  cluster.run_for(10s);
  std::vector<std::pair<ClientHost*, CallPtr>> holders;
  for (int i = 0; i < 100; ++i) {
    ClientHost& host = cluster.add_client({.retry_for = 1h});
    holders.emplace_back(&host, host.acquire(fmt::format("job/{}", i), {.ttl = 3s}));
  }
  cluster.run_for(3s - 350ms);
  for (ProxyHost& proxy : cluster.proxies()) proxy.crash();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  std::vector<CallPtr> renewals;
  for (const auto& [host, call] : holders) {
    renewals.push_back(host->renew(call->holding()));
    cluster.run_for(20ms);
  }
  cluster.run_for(5s);
  for (ReplicaHost& replica : cluster.replicas()) replica.start();
  cluster.run_for(1s);
  start_frontends(cluster);
  return std::ranges::count_if(renewals, [&](const CallPtr& renewal) {
    return cluster.await(renewal)->as<leases::Renewed>() == nullptr;
  });
}

TEST(WholeOutage, ALateRenewalKeepsItsLeaseThoughHalfOfTheProxiesStayDown) {
  const auto lost_with = [](std::size_t proxies) {
    return late_renewals_lost([&](Cluster& cluster) {
      for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
      for (std::size_t i = 0; i < proxies; ++i) cluster.proxies()[i].start();
    });
  };
  ASSERT_EQ(lost_with(8), 0);
  EXPECT_EQ(lost_with(4), 0);
}

// The second sequencer finds the proxies in service, as it would after a restart of its own.
TEST(WholeOutage, ALateRenewalKeepsItsLeaseThoughASequencerStartsLateAndTakesOver) {
  for (const Duration late : {30ms, 100ms, 250ms, 500ms}) {
    const std::ptrdiff_t lost = late_renewals_lost([&](Cluster& cluster) {
      SequencerHost& first = cluster.sequencers()[0];
      SequencerHost& second = cluster.sequencers()[1];
      first.start();
      for (std::size_t i = 0; i < 4; ++i) cluster.proxies()[i].start();
      while (!first.status().active) cluster.run_for(1ms);
      cluster.run_for(late);
      second.start();
      cluster.run_for(5ms);
      second.take_over(first.status().session.number);
      cluster.run_for(100ms);
      EXPECT_TRUE(second.status().active);
    });
    EXPECT_EQ(lost, 0) << late / 1ms;
  }
}

// This lease ends long after the holders' search.
TEST(WholeOutage, OfTheFrontendsDelaysAHandoverOnlyByItsLength) {
  Cluster cluster;
  const Handover handover(cluster, 10s);
  cluster.run_for(1s);
  const TrueTime began = cluster.world().now();
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  cluster.run_for(2s);
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
  cluster.await(cluster.add_client().read(leases::Get{"printer"}));
  const Duration outage = cluster.world().now() - began;
  EXPECT_TRUE(handover.is_done_within(outage + 100ms));
}

TEST(WholeOutage, StatusShowsThatLeaseTimeAwaitsTheSearch) {
  late_renewals_lost([](Cluster& cluster) {
    for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
    for (ProxyHost& proxy : cluster.proxies()) proxy.start();
    cluster.run_for(600ms);
    EXPECT_TRUE(cluster.sequencer().status().slows_lease_time);
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.sequencer().status().slows_lease_time);
  });
}

// The holders are in the zone of one proxy of three, and each has a second of its leases left when
// the servers fail. Their renewals then need over 2 s to pass that proxy, while the others are
// idle.
std::ptrdiff_t lost_behind_a_backlog(
    std::uint64_t seed, bool frontends_die_too,
    const std::function<void(Cluster&)>& after_the_start = [](Cluster&) {}) {
  Cluster cluster({.seed = seed, .settings = {.flow = {.window = {16, 16}}}, .proxies = 3});
  cluster.trap(with_clients() && !touching(cluster.proxies()[0]));
  std::vector<ClientHost*> hosts;
  while (hosts.size() < 200) {
    hosts.push_back(&cluster.add_client({.retry_for = 1h}));
    hosts.back()->acquire(fmt::format("host/{}", hosts.size()), {.ttl = 1h});
  }
  cluster.run_for(2s);
  std::vector<std::pair<ClientHost*, CallPtr>> held;
  for (std::size_t i = 0; i < 1200; ++i) {
    ClientHost* host = hosts[i % hosts.size()];
    const bool by_the_library = i % 10 == 0;
    held.emplace_back(
        host, host->acquire(fmt::format("job/{}", i), {.ttl = 3s, .auto_renew = by_the_library}));
  }
  cluster.run_for(2s);
  std::vector<Server*> servers;
  for (ReplicaHost& replica : cluster.replicas()) servers.push_back(&replica);
  if (frontends_die_too) {
    for (SequencerHost& sequencer : cluster.sequencers()) servers.push_back(&sequencer);
    for (ProxyHost& proxy : cluster.proxies()) servers.push_back(&proxy);
  }
  for (Server* server : servers) server->crash();
  std::vector<CallPtr> renewals;
  for (std::size_t i = 0; i < held.size(); ++i) {
    if (i % 10 != 0) renewals.push_back(held[i].first->renew(held[i].second->holding()));
  }
  cluster.run_for(3s);
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(20ms);
  for (Server* server : servers) server->start();
  after_the_start(cluster);
  const auto by_hand = std::ranges::count_if(renewals, [&](const CallPtr& renewal) {
    return cluster.await(renewal)->as<leases::Renewed>() == nullptr;
  });
  return std::max(by_hand, std::ranges::count_if(held, [](const auto& each) {
                    return each.second->worst_standing == client::Standing::kLost;
                  }));
}

TEST(WholeOutage, TwentyPowerCutsLoseNoLeaseBehindOneProxysBacklog) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(lost_behind_a_backlog(seed, /*frontends_die_too=*/true), 0) << seed;
  }
}

TEST(WholeOutage, ASequencerThatStartsAfterTheSearchStillAwaitsOneProxysBacklog) {
  const auto replace_the_sequencer = [](Cluster& cluster) {
    cluster.run_for(800ms);
    SequencerHost& late = cluster.standby();
    late.crash();
    late.start();
    cluster.run_for(5ms);
    late.take_over(cluster.sequencer().status().session.number);
    cluster.run_for(300ms);
    EXPECT_TRUE(late.status().active);
  };
  EXPECT_EQ(lost_behind_a_backlog(1, /*frontends_die_too=*/true, replace_the_sequencer), 0);
}

TEST(WholeOutage, OfTheReplicasLosesNoLeaseBehindOneProxysBacklog) {
  EXPECT_EQ(lost_behind_a_backlog(1, /*frontends_die_too=*/false), 0);
}

}  // namespace
}  // namespace tidelock::sim
