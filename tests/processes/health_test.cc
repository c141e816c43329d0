// `status`, `wait-healthy` and the monitor approve only the paths that they have tried.
#include "monitor/site.h"
#include "processes/proxies.h"

namespace tidelock::server {
namespace {

class Health : public Proxies {
 protected:
  void start_watching(std::size_t proxies) {
    start_with(proxies);
    lookout.emplace(file);
  }

  // For a fault that is aimed at a role: a pause of a busy machine must not give it to another
  // server.
  void start_watching_with_lasting_roles(std::size_t proxies) {
    configure(proxies);
    start_without_failovers();
    lookout.emplace(file);
  }

  void close_sequencers_client_ports(bool closed = true) {
    for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i), closed);
  }

  [[nodiscard]] http::Status status_of(const std::string& path) {
    return monitor::answer_anybody({"GET", path}, *lookout->latest()).value().status;
  }
  [[nodiscard]] bool monitor_answers(const std::string& path, int status) {
    return eventually([&] { return status_of(path) == static_cast<http::Status>(status); });
  }

  void expect_approval() {
    EXPECT_THAT(tidelock("wait-healthy"), Exits(0, "any one server can be stopped"));
    EXPECT_TRUE(monitor_answers("/readyz/all", 200));
  }

  // `wait-healthy` names its obstacle again and again, for as long as it waits.
  void expect_objection(const std::string& words) {
    EXPECT_TRUE(status_says(words)) << tidelock("status").output;
    EXPECT_TRUE(monitor_answers("/readyz/all", 503));
    Shell waiter(
        fmt::format("exec '{}' wait-healthy --config '{}' 2>&1", TIDELOCK_PROGRAM, file.string()));
    std::string line = waiter.line();
    while (!line.empty() && line.find(words) == std::string::npos) line = waiter.line();
    EXPECT_THAT(line, HasSubstr(words));
  }

  std::optional<monitor::Lookout> lookout;
};

TEST_F(Health, AProxyThatNoClientCanReachIsNotApproved) {
  start_watching(2);
  close_sequencers_client_ports();
  expect_approval();

  cluster->cut_off_clients(proxy_member(1));
  expect_objection("no read through the client address of proxy 1 was answered");
  EXPECT_TRUE(status_says("  unreachable  "));
  EXPECT_TRUE(monitor_answers("/readyz/proxy-1", 503));
  EXPECT_TRUE(monitor_answers("/readyz/proxy-0", 200));
  EXPECT_TRUE(monitor_answers("/readyz", 200));

  cluster->cut_off_clients(proxy_member(1), false);
  expect_approval();
}

TEST_F(Health, ProxiesThatShareANameAreEachTried) {
  start_with(2);
  // The name leads to neither proxy, so only their reports can tell where each one listens.
  for (config::Proxy& proxy : config.proxies) {
    proxy.client_address =
        net::HostPort::parse(fmt::format("localhost:{}", proxy.client_address.port()));
  }
  std::ignore = save(config, "tidelock.toml");
  cluster->cut_off_clients(proxy_member(0));
  EXPECT_TRUE(status_says("no read through the client address of proxy 0 was answered"));
}

TEST_F(Health, AClusterThatNoClientCanReachIsNotServing) {
  start_watching(2);
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(proxy_member(i));
  EXPECT_TRUE(eventually([&] {
    const Ran ran = tidelock("status");
    return ran.exit == 0 && ran.output.find("clients fall back on") != std::string::npos;
  }));

  close_sequencers_client_ports();
  expect_objection("no read through any client address was answered");
  EXPECT_THAT(tidelock("status"), Exits(3, "NOT SERVING"));
  EXPECT_TRUE(monitor_answers("/readyz", 503));
}

TEST_F(Health, AStandbyWithoutALinkToEachProxyIsNotApproved) {
  start_watching_with_lasting_roles(2);
  close_sequencers_client_ports();
  const Member standby = sequencer_member(1 - *await_health().active_sequencer());

  cluster->cut(proxy_member(1), standby);
  expect_objection(standby.name() + " has no two-way link with proxy 1");

  cluster->cut(proxy_member(0), standby);
  expect_objection(standby.name() +
                   " could not take over: it has no two-way link with proxies 0, 1");
  EXPECT_TRUE(monitor_answers("/readyz/" + standby.label(), 503));
  EXPECT_THAT(tidelock("failover"), Exits(1, "no standby sequencer could take over"));

  for (const std::uint8_t i : {0, 1}) cluster->cut(proxy_member(i), standby, false);
  expect_approval();
}

TEST_F(Health, TheOnlyProxyCannotBeStoppedWhileTheSequencersAreClosedToClients) {
  start_watching(1);
  close_sequencers_client_ports();
  expect_objection("no read through the client address of sequencers 0, 1 was answered");
  close_sequencers_client_ports(false);
  expect_approval();
}

TEST_F(Health, WithoutProxiesClientsMustReachTheStandbyToo) {
  start_watching_with_lasting_roles(0);
  const Member standby = sequencer_member(1 - *await_health().active_sequencer());
  cluster->cut_off_clients(standby);
  expect_objection("no read through the client address of " + standby.name() + " was answered");
  EXPECT_TRUE(monitor_answers("/readyz/" + standby.label(), 503));
  EXPECT_TRUE(monitor_answers("/readyz", 200));
}

TEST_F(Health, FollowersWhoseDisksHangAreNotVoters) {
  configure(0);
  // After a failover these replicas could not join the new view, which has another diagnosis.
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  start();
  lookout.emplace(file);
  const std::uint8_t leader = *await_health().leader();
  const std::vector hung{replica_member((leader + 1) % 5), replica_member((leader + 2) % 5)};
  for (const Member replica : hung) cluster->delay_syncs(replica.index, 1h);

  expect_objection("gives its votes late or never");
  for (const Member replica : hung) {
    EXPECT_TRUE(status_says(replica.name() + " gives its votes late or never"));
    EXPECT_TRUE(monitor_answers("/readyz/" + replica.label(), 503));
  }
  EXPECT_TRUE(status_says("only 3 of 5 replicas vote"));
  EXPECT_TRUE(monitor_answers("/readyz", 200));
}

TEST_F(Health, ALinkBetweenFollowersThatIsBrokenOneWayIsNotApproved) {
  start_watching_with_lasting_roles(0);
  const std::uint8_t leader = *await_health().leader();
  const Member from = replica_member((leader + 1) % 5);
  const Member to = replica_member((leader + 2) % 5);
  cluster->block(from, to);
  expect_objection(to.name() + " does not hear " + from.name());
  cluster->block(from, to, false);
  expect_approval();
}

TEST_F(Health, AStandbyThatHasHadSigtermIsNotApproved) {
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;  // It stays for that long.
  const Member standby = sequencer_member(1 - *start().active_sequencer());
  const pid_t leaving = cluster->pid(standby);
  cluster->terminate(standby);
  EXPECT_NE(await_health().process(standby)->pid, leaving);
}

TEST_F(Health, TheOnlySequencerIsNotApproved) {
  config.sequencers.resize(1);
  config.controllers[0].sequencers = {0};
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  lookout.emplace(file);
  EXPECT_THAT(tidelock("wait-healthy"), Exits(1, "sequencer 0 has no standby"));
  EXPECT_TRUE(monitor_answers("/readyz", 200));
  EXPECT_EQ(status_of("/readyz/all"), http::Status::kUnavailable);
}

}  // namespace
}  // namespace tidelock::server
