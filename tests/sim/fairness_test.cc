// What one host or principal that sends too much can do to the others.
#include "sim/flooder.h"
#include "sim/holders.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// The flood is of 20,000 calls a second, and the group is sent a tenth of that.
struct Flooded : testing::Test {
  static constexpr std::uint32_t kMaxBacklog = 3000;

  Duration time_to_answer(ClientHost& client) {
    const TrueTime began = cluster.world().now();
    EXPECT_TRUE(cluster.await(client.read(leases::Get{"printer"}))->as<leases::Lease>());
    return cluster.world().now() - began;
  }

  Cluster cluster{{.settings = {.flow = {.window = {8, 16}, .max_backlog = kMaxBacklog}}}};
  NoFailover no_failover{cluster};
  SequencerHost& frontend = cluster.sequencer();
  Flooder flooder{cluster, {.targets = {frontend.address()}}};
};

TEST_F(Flooded, AnotherHostWithTheSameKeyIsAnsweredPromptlyAndKeepsItsLease) {
  ClientHost& ada = cluster.add_client();
  const CallPtr held = ada.acquire("job", {.ttl = 3s, .auto_renew = true});
  for (int i = 0; i < 200; ++i, cluster.run_for(20ms)) ASSERT_LT(time_to_answer(ada), 10ms);

  EXPECT_GT(frontend.stats().refused_overloaded, 0);
  EXPECT_TRUE(ada.is_valid(*held));
  EXPECT_EQ(held->worst_standing, client::Standing::kHeld);
}

TEST_F(Flooded, AnotherConnectionOnTheFloodingHostKeepsItsLease) {
  cluster.run_for(1s);
  ClientHost& ada = cluster.clients()[flooder.address().index];
  const CallPtr held = ada.acquire("job", {.ttl = 3s, .auto_renew = true});
  // A turn for each of the flooder's 20 connections takes about 80 ms.
  for (int i = 0; i < 50; ++i, cluster.run_for(100ms)) ASSERT_LT(time_to_answer(ada), 300ms);

  EXPECT_GT(frontend.stats().refused_overloaded, 0);
  EXPECT_TRUE(ada.is_valid(*held));
  EXPECT_EQ(held->worst_standing, client::Standing::kHeld);
}

TEST_F(Flooded, TheOperatorGetsThroughFromTheFloodingHost) {
  cluster.run_for(1s);
  ClientHost& admin = cluster.clients()[flooder.address().index];
  admin.use_key(leases::kOperator);
  EXPECT_LT(time_to_answer(admin), 10ms);
}

TEST_F(Flooded, NoQueueGrowsBeyondItsBoundEvenWhileTheGroupIsStopped) {
  const auto run_within_bounds = [&] {
    for (int i = 0; i < 200; ++i, cluster.run_for(10ms)) {
      const frontend::Stats stats = frontend.stats();
      ASSERT_LE(stats.backlog, kMaxBacklog);
      ASSERT_LE(frontend.status().requests_in_flight, 100);
    }
  };
  run_within_bounds();
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  run_within_bounds();
  cluster.calm();
  run_within_bounds();
}

TEST(Fairness, APrincipalsRateHoldsAcrossAllFrontends) {
  constexpr std::uint32_t kRate = 3000;
  Cluster cluster({.proxies = 4});
  const NoFailover no_failover(cluster);
  ClientHost& admin = cluster.add_client();
  admin.use_key(leases::kOperator);
  const leases::Policy policy{.permits = {{leases::Right::kHold}}, .quota = {.rate = kRate}};
  const CallPtr added =
      cluster.await(admin.write(leases::Administer{"runners", leases::Administer::Add{policy}}));
  Flood flood{.credential = added->as<leases::Principal>()->credential};
  for (const ProxyHost& proxy : cluster.proxies()) flood.targets.push_back(proxy.address());
  const Flooder flooder(cluster, flood);
  cluster.run_for(2s);

  const std::uint64_t before = requests_run(cluster);
  cluster.run_for(3s);
  // Half of the calls are renewals, and half are Gets, which cost 2.
  const double cost = 1.5 * (requests_run(cluster) - before);
  EXPECT_NEAR(cost / 3, kRate, kRate / 10);
}

TEST(Fairness, AClientWhoseReadsAreBeyondItsRateKeepsItsLease) {
  for (const leases::Quota quota : {leases::Quota{.rate = 50}, {.connection_rate = 50}}) {
    Cluster cluster;
    const NoFailover no_failover(cluster);
    ClientHost& admin = cluster.add_client();
    admin.use_key(leases::kOperator);
    const leases::Policy policy{.permits = {{leases::Right::kHold}}, .quota = quota};
    const CallPtr added =
        cluster.await(admin.write(leases::Administer{"runners", leases::Administer::Add{policy}}));
    ClientHost& ada = cluster.add_client();
    ada.use_key(added->as<leases::Principal>()->credential);
    const CallPtr held = cluster.await(ada.acquire("job", {.ttl = 3s, .auto_renew = true}));
    for (int i = 0; i < 2000; ++i, cluster.run_for(10ms)) ada.read(leases::Get{"job"});

    EXPECT_EQ(held->worst_standing, client::Standing::kHeld) << quota.rate;
  }
}

// At a rate of 20, a backlog takes minutes. The adopter has two adoptions, so no poll is urgent.
bool adopter_keeps_rival_out(int own_backlog, int other_clients) {
  Cluster cluster;
  const Credential key = add_principal(cluster, {.rate = 20});
  const auto add_runner = [&] {
    ClientHost& runner = cluster.add_client({.retry_for = 1h});
    runner.use_key(key);
    cluster.await(runner.write(leases::Release{}));
    return &runner;
  };
  std::vector<ClientHost*> crowd(other_clients);
  std::ranges::generate(crowd, add_runner);
  ClientHost& ada = *add_runner();
  ClientHost& bob = *add_runner();
  ada.adopt(cluster.await(bob.acquire("long", {.ttl = 1min}))->holding().handle(), {});
  const leases::Handle lease = cluster.await(bob.acquire("short", {.ttl = 3s}))->holding().handle();
  const CallPtr adoption = ada.adopt(lease, {});
  const CallPtr rival = cluster.add_client().acquire("short", {.wait = 1min});
  cluster.run_for(500ms);
  for (int i = 0; i < own_backlog; ++i) ada.write(leases::Acquire{std::to_string(i), {1}, {1min}});
  for (ClientHost* runner : crowd) {
    for (int i = 0; i < 100; ++i) runner->read(leases::Get{"other"});
  }
  cluster.run_until("one has the name", [&] { return adoption->ended() || rival->granted(); });
  return adoption->granted() && !rival->granted();
}

TEST(Fairness, OverATinyRateOneOfTwoAdoptersKeepsItsTicket) {
  EXPECT_TRUE(adopter_keeps_rival_out(/*own_backlog=*/3000, /*other_clients=*/0));
  EXPECT_TRUE(adopter_keeps_rival_out(/*own_backlog=*/0, /*other_clients=*/50));
}

}  // namespace
}  // namespace tidelock::sim
