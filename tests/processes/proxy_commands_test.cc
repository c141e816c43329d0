// The operator's commands, on a cluster that has proxies.
#include "processes/proxies.h"

namespace tidelock::server {
namespace {

TEST_F(Proxies, ARotationWaitsForEachOneListedOrNot) {
  configure(2);
  start_without_failovers();
  cluster->kill(proxy_member(1));
  EXPECT_THAT(tidelock("rotate-cluster-key --timeout 1s"), Exits(3, "proxy 1"));
  cluster->start(proxy_member(1));

  add_proxy();
  ASSERT_TRUE(status_says("proxy 2 is running"));
  EXPECT_THAT(tidelock("rotate-cluster-key --timeout 0"), Exits(3, "proxy 2 (which this"));
  std::ignore = save(config, "tidelock.toml");
  EXPECT_THAT(tidelock("rotate-cluster-key --timeout 60s"), Exits(0, "use the new cluster key"));
}

TEST_F(Proxies, TheOldKeyIsNotRetiredWhileTheirClientsUseIt) {
  configure(2);
  start_without_failovers();
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  const Fleet fleet(file, 2);
  EXPECT_THAT(tidelock("rotate-cluster-key --timeout 60s"), Exits(0, "use the new cluster key"));
  fleet.await_more_calls();
  EXPECT_THAT(tidelock("retire-cluster-key --unused-for 1h --timeout 60s"),
              Exits(1, "clients still use"));
  std::this_thread::sleep_for(16s);  // The rotation itself counts as a use.
  fleet.await_more_calls();
  EXPECT_THAT(tidelock("retire-cluster-key --unused-for 15s --timeout 60s"),
              Exits(1, "clients still use"));
}

// A retirement is due once the old key has been unused for a while, whoever saw its last use.
class Retirement : public Proxies {
 protected:
  void begin(std::size_t proxies = 2) {
    configure(proxies);
    start_without_failovers();
    for (const std::uint8_t i : {0, 1}) {
      if (proxies > 0) cluster->cut_off_clients(sequencer_member(i));
    }
    client.reset();
  }
  void rotate() const {
    ASSERT_THAT(tidelock("rotate-cluster-key --timeout 60s"), Exits(0, "use the new cluster key"));
  }
  // For longer than `unused_for`, so that what came before counts for nothing.
  void idle() const { std::this_thread::sleep_for(unused_for + 1s); }
  void use_old_key() {
    used_at = net::now();
    ASSERT_THAT(tidelock("get x --timeout 60s"), Exits(0, ""));
  }
  void expect_no_early_retirement() const {
    const std::string retire =
        fmt::format("retire-cluster-key --timeout 60s --unused-for {}s", unused_for.count());
    ASSERT_TRUE(eventually([&] { return tidelock(retire).exit == 0; }));
    EXPECT_GE(net::now() - used_at, unused_for);
  }

  std::chrono::seconds unused_for = 4s;
  Instant used_at;
};

TEST_F(Retirement, WaitsForAUseThatASequencerSaw) {
  begin(0);
  rotate();
  idle();
  use_old_key();
  expect_no_early_retirement();
}

TEST_F(Retirement, ASequencerReportsAUseAsSoonAsItHasAnswered) {
  begin(0);
  rotate();
  const auto both_answer = [](const ClusterStatus& now) { return now.frontends().size() == 2; };
  for (int i = 0; i < 20; ++i) {
    std::this_thread::sleep_for(30ms);
    used_at = net::now();
    Client old({.config_file = file, .retry_for = 60s});
    ASSERT_TRUE(old.get("x").wait());
    const ClusterStatus status = cluster->await(both_answer, 60s);
    const Duration reported = std::min(status.frontends()[0]->old_key_unused_for,
                                       status.frontends()[1]->old_key_unused_for);
    ASSERT_LE(reported, net::now() - used_at);
  }
}

TEST_F(Retirement, WaitsForAUseThatAProxySaw) {
  begin();
  rotate();
  idle();
  use_old_key();
  expect_no_early_retirement();
}

TEST_F(Retirement, WaitsForAUseFromBeforeTheRotation) {
  begin();
  idle();
  use_old_key();
  rotate();
  expect_no_early_retirement();
}

TEST_F(Retirement, WaitsForAUseFromBeforeARestart) {
  begin();
  rotate();
  idle();
  use_old_key();
  for (const std::uint8_t i : {0, 1}) {
    cluster->kill(proxy_member(i));
    cluster->start(proxy_member(i));
  }
  expect_no_early_retirement();
}

TEST_F(Retirement, WaitsForAUseThatARemovedProxySaw) {
  begin();
  rotate();
  unused_for = 35s;  // The servers name a proxy for 30 s after its last word.
  idle();
  use_old_key();
  for (const std::uint8_t i : {0, 1}) cluster->kill(proxy_member(i));
  config.proxies.clear();
  std::ignore = save(config, "tidelock.toml");
  expect_no_early_retirement();
}

TEST_F(Retirement, WaitsForAUseThatARemovedSequencerSaw) {
  begin(0);
  no_failover.reset();
  cluster->cut_off_clients(sequencer_member(0));
  rotate();
  unused_for = 35s;
  idle();
  use_old_key();
  cluster->kill(controller_member(0));
  cluster->kill(sequencer_member(1));
  config.sequencers.pop_back();
  config.controllers.clear();
  std::ignore = save(config, "tidelock.toml");
  expect_no_early_retirement();
}

TEST_F(Proxies, OneWithAnotherConfigurationIsNamedAndGetsNoClients) {
  configure(2);
  start_without_failovers();
  const Fleet fleet(file, 8);
  cluster->kill(proxy_member(1));
  config::Config other = config;
  other.cluster_id = "another";
  run_proxy(1, other);
  EXPECT_TRUE(status_says("proxy 1 runs with another configuration"));
  fleet.outlast_the_ttl();
  EXPECT_FALSE(stats_of(proxy_member(1)).in_service);
}

TEST_F(Proxies, TheyNeedNotKnowOfAReplacedReplicaAndABackupNeedsNoneOfThem) {
  configure(1);
  start_without_failovers();
  cluster->kill(proxy_member(0));
  EXPECT_THAT(tidelock("backup " + (folder.path() / "monday").string()), Exits(0, ""));

  config::Config stale = config;
  stale.replicas[4].address = stale.replicas[4].address.with_port(7599);
  run_proxy(0, stale);
  EXPECT_THAT(tidelock("wait-healthy"), Exits(0, "any one server"));
  EXPECT_THAT(tidelock("replace 4"), Exits(0, "replica 4 votes"));
}

}  // namespace
}  // namespace tidelock::server
