// Proxies are added, drained, killed and cut off, while clients hold leases and make calls.
#include "processes/proxies.h"

namespace tidelock::server {
namespace {

TEST_F(Proxies, TheFirstOneTakesAllClientsOfARunningClusterAndGivesThemBack) {
  configure(0);
  start_without_failovers();
  const Fleet fleet(file, kClients);
  const Process proxy = add_proxy();
  EXPECT_TRUE(gets_calls(proxy_member(0)));
  EXPECT_TRUE(sequencers_get_no_calls(fleet));
  fleet.outlast_the_ttl();

  proxy.signal(SIGTERM);
  EXPECT_TRUE(eventually([&] { return !proxy.running(); }));
  fleet.outlast_the_ttl();
}

TEST_F(Proxies, AnAddedOneTakesItsShareThoughNoClientOrServerListsIt) {
  configure(2);
  start_without_failovers();
  const Fleet fleet(file, kClients);
  add_proxy();
  for (std::uint8_t i = 0; i < 3; ++i) EXPECT_TRUE(gets_calls(proxy_member(i))) << +i;
  fleet.outlast_the_ttl();
  EXPECT_TRUE(status_says("proxy 2 is running, but not in this configuration"));
}

TEST_F(Proxies, OneThatIsDrainedExitsAndCanReturn) {
  configure(3);
  start_without_failovers();
  const Fleet fleet(file, kClients);
  ASSERT_TRUE(gets_calls(proxy_member(1)));
  cluster->terminate(proxy_member(1));
  EXPECT_TRUE(eventually([&] { return cluster->pid(proxy_member(1)) == 0; }));
  EXPECT_THAT(cluster->last_words(proxy_member(1)), HasSubstr("state=draining"));
  fleet.outlast_the_ttl();
  EXPECT_TRUE(status_says("proxy 1 at " + config.proxies[1].peer_address.text() + " is silent"));

  cluster->start(proxy_member(1));
  EXPECT_TRUE(gets_calls(proxy_member(1)));
}

TEST_F(Proxies, OneIsKilledAndThenAllAreAndTheSequencersServe) {
  start_with(3);
  const Fleet fleet(file, kClients);
  ASSERT_TRUE(gets_calls(proxy_member(0)));
  cluster->kill(proxy_member(0));
  fleet.outlast_the_ttl();

  cluster->kill(proxy_member(1));
  cluster->kill(proxy_member(2));
  fleet.outlast_the_ttl();
  EXPECT_TRUE(status_says("proxies 0, 1, 2 are silent"));
  EXPECT_TRUE(status_says("no proxy of this configuration is in service"));

  cluster->start(proxy_member(2));
  EXPECT_TRUE(sequencers_get_no_calls(fleet));
}

TEST_F(Proxies, OneThatCannotReachTheSequencersLosesItsClientsAndNoLease) {
  start_with(2);
  const Fleet fleet(file, kClients);
  ASSERT_TRUE(gets_calls(proxy_member(1)));
  for (const std::uint8_t i : {0, 1}) cluster->cut(proxy_member(1), sequencer_member(i));
  fleet.outlast_the_ttl();
  EXPECT_TRUE(status_says("proxy 1 is stalled"));
  EXPECT_FALSE(cluster->status(1s).healthy());

  for (const std::uint8_t i : {0, 1}) cluster->cut(proxy_member(1), sequencer_member(i), false);
  await_health();
  EXPECT_TRUE(gets_calls(proxy_member(1)));
}

TEST_F(Proxies, ClientsThatCannotReachThemKeepTheirLeases) {
  start_with(2);
  const Fleet fleet(file, kClients);
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(proxy_member(i));
  fleet.outlast_the_ttl();
}

TEST_F(Proxies, WithThemNoClientNeedsToReachASequencerEvenInAFailover) {
  start_with(2);
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  const Fleet fleet(file, kClients);
  cluster->kill(sequencer_member(*await_health().active_sequencer()));
  fleet.outlast_the_ttl();
}

TEST_F(Proxies, WithoutThemClientsThatCannotReachTheStampingSequencerKeepTheirLeases) {
  start_with(0);
  const Fleet fleet(file, kClients);
  cluster->cut_off_clients(sequencer_member(*await_health().active_sequencer()));
  fleet.outlast_the_ttl();
}

TEST_F(Proxies, ThirtyTwoServeAtOnce) {
  configure(32);
  start_without_failovers();
  const Fleet fleet(file, 8);
  // A client's first call goes to a proxy that it has been told of.
  for (std::size_t i = 0; i < config.proxies.size(); ++i) {
    config::Config narrow = config;
    narrow.proxies = {config.proxies[i]};
    const ClientOptions options{save(narrow, "client.toml"), {}, 60s};
    EXPECT_TRUE(eventually([&] {
      EXPECT_TRUE(Client(options).get("held/0").wait());
      return stats_of(proxy_member(i)).latencies.total_us > 0;
    })) << i;
  }
  EXPECT_EQ(await_health().proxies_in_service(), 32U);
}

TEST_F(Proxies, APrincipalsRateHoldsAcrossThemRoughly) {
  constexpr double kRate = 200;
  configure(3);
  start_without_failovers();
  const config::Path key = folder.path() / "runners.key";
  ASSERT_THAT(tidelock(fmt::format("add-principal runners {} --read '' --rate {} --timeout 60s",
                                   key.string(), kRate)),
              Exits(0, ""));
  std::atomic<int> answered = 0;
  std::list<std::jthread> runners;
  for (std::size_t i = 0; i < kClients; ++i) {
    runners.emplace_back([&](const std::stop_token& stop) {
      Client runner({file, key, 60s});
      while (!stop.stop_requested()) answered += runner.validate("x", 1).wait() ? 1 : 0;
    });
  }
  for (std::uint8_t i = 0; i < 3; ++i) {
    ASSERT_TRUE(eventually([&] { return stats_of(proxy_member(i)).delayed_over_rate > 0; })) << +i;
  }

  const Instant began = net::now();
  const int before = answered;
  EXPECT_TRUE(eventually([&] { return answered - before > 6 * kRate; }));
  // A second's worth may pass at once. If each proxy allowed the whole rate, this would take 2 s.
  EXPECT_GT(net::now() - began, 3500ms);
  EXPECT_TRUE(status_says("\nrunners "));
  for (std::jthread& runner : runners) runner.request_stop();
}

}  // namespace
}  // namespace tidelock::server
