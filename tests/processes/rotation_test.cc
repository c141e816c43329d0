// Rotations of the cluster key, where a proxy has its own copy of the file, as on another machine.
#include <sstream>

#include "api/administrator.h"
#include "config/members.h"
#include "net/inbox.h"
#include "net/udp_socket.h"
#include "processes/proxies.h"
#include "seal/key_file.h"
#include "seal/peer_channel.h"
#include "server/config_fingerprint.h"
#include "server/operator_codec.h"
#include "support/admin_right.h"
#include "support/known_issue.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

class Rotation : public Proxies {
 protected:
  void SetUp() override {
    configure(1);
    start_without_failovers();
    support::give_admin_right(config);
    ASSERT_THAT(tidelock("acquire witness --ttl 30m --timeout 60s"), Exits(0, ""));
    config::Config remote = config;
    remote.cluster_key = remote_key;
    copy_to_proxy();
    cluster->kill(proxy_member(0));
    proxy = run_proxy(0, remote);
    await_health();
  }

  [[nodiscard]] seal::Keyring keyring() const { return seal::read_keyring(config.cluster_key); }
  void copy_to_proxy() const { seal::write_key_file(remote_key, to_text(keyring())); }

  // A command with a principal's key from `keys`. An operator's calls would pass no proxy.
  [[nodiscard]] std::string list_with(const seal::Keyring& keys) const {
    const config::Path key = folder.path() / fmt::format("default-{}.key", keys.current);
    seal::write_key_file(key, to_text(keys.issue(seal::kFirstCredential)));
    return "list --key " + key.string();
  }

  // For a command that stops for the proxy. A busy machine may make it stop a step earlier, so it
  // is repeated while it says that nothing was changed, which must then be true.
  [[nodiscard]] Ran step(const std::string& command) const {
    const seal::Keyring before = keyring();
    Ran ran;
    eventually([&] {
      ran = tidelock(command + " --timeout 1s");
      return ran.exit != 3 || keyring() != before;
    });
    return ran;
  }
  [[nodiscard]] Ran finish(const std::string& command) const {
    copy_to_proxy();
    return tidelock(command + " --timeout 60s");
  }
  void rotate() const {
    ASSERT_THAT(step("rotate-cluster-key"), Exits(4, "the key file has changed"));
    copy_to_proxy();
    ASSERT_THAT(step("rotate-cluster-key --resume"), Exits(4, "the key file has changed"));
    ASSERT_THAT(finish("rotate-cluster-key --resume"), Exits(0, "use the new cluster key"));
  }
  void retire() const {
    ASSERT_THAT(step("retire-cluster-key --force"), Exits(4, "proxy 0"));
    ASSERT_THAT(finish("retire-cluster-key"), Exits(0, "only the newest"));
  }
  void stop_proxy() {
    tethers.clear();
    for (const net::HostPort& at :
         {config.proxies[0].peer_address, config.proxies[0].client_address}) {
      ASSERT_TRUE(eventually([&] { return net::UdpSocket::is_free(at.resolve()); }));
    }
  }
  void restart_proxy_on(const seal::Keyring& old) {
    ASSERT_NO_FATAL_FAILURE(stop_proxy());
    seal::write_key_file(remote_key, to_text(old));
    config::Config remote = config;
    remote.cluster_key = remote_key;
    run_proxy(0, remote);
  }
  // Whether an order gets a report, and not a rejection. It asks no other server.
  [[nodiscard]] bool proxy_obeys(const seal::Keyring& keys) const {
    const net::Address address = config.proxies[0].peer_address.resolve();
    const net::UdpSocket socket(address.with_port(0));
    seal::PeerChannel tool(keys, std::nullopt);
    net::Inbox inbox;
    Bytes answer, plain;
    EXPECT_TRUE(eventually([&] {
      Bytes order;
      seal_order(tool, nopaxos::proxy_node(0), {{}, Inquire{}}, order);
      socket.send(address, order);
      for (const net::Datagram& datagram : inbox.receive(socket)) answer = datagram.bytes;
      return !answer.empty();
    }));
    return std::holds_alternative<seal::FromPeer>(tool.open(answer, net::now(), plain));
  }

  const config::Path remote_key = folder.path() / "remote.key";
  std::optional<Process> proxy;
};

TEST_F(Rotation, NeverSucceedsWithoutANewKeyUnlessItIsToldToResume) {
  EXPECT_THAT(finish("rotate-cluster-key --resume"), Exits(1, "NO NEW KEY"));
  ASSERT_THAT(step("rotate-cluster-key"), Exits(4, "proxy 0"));
  EXPECT_THAT(tidelock("rotate-cluster-key --resume --timeout 1s"), Exits(3, "proxy 0"));
  EXPECT_THAT(finish("retire-cluster-key"), Exits(1, "not in use yet"));
  EXPECT_THAT(finish("rotate-cluster-key"), Exits(1, "NO NEW KEY"));

  ASSERT_THAT(step("rotate-cluster-key --resume"), Exits(4, "proxy 0"));
  EXPECT_THAT(finish("rotate-cluster-key"), Exits(1, "NO NEW KEY"));
  EXPECT_THAT(finish("rotate-cluster-key --resume"), Exits(0, "use the new cluster key"));
}

TEST_F(Rotation, AForcedRetirementSucceedsOnlyOnceNoServerTakesTheOldKey) {
  config::Config stolen = config;
  stolen.cluster_key = folder.path() / "stolen.key";
  seal::write_key_file(stolen.cluster_key, to_text(keyring()));
  const std::string thief = "principals --timeout 1s -c " + save(stolen, "stolen.toml").string();
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_TRUE(eventually([&] { return tidelock(thief).exit == 0; }));

  EXPECT_THAT(step("retire-cluster-key --force"), Exits(4, "proxy 0"));
  EXPECT_THAT(tidelock("retire-cluster-key --force --timeout 1s"), Exits(3, "MAY STILL WORK"));
  EXPECT_THAT(finish("retire-cluster-key"), Exits(0, "only the newest"));
  EXPECT_NE(tidelock(thief).exit, 0);
}

// The thief has the proxy.key of the first cluster key, and a socket.
class StolenProxyKey : public Rotation {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Rotation::SetUp());
    stolen = seal::RoleKeys(keyring()).reduced_to(seal::KeyRole::kProxy);
    socket.emplace(config.proxies[0].peer_address.resolve().with_port(0));
  }

  void send_as(nopaxos::Node self, Member to, ByteView plain) const {
    Bytes datagram;
    seal::PeerChannel(*stolen, self).seal(node_of(to), plain, datagram);
    socket->send(address_of(to, config).resolve(), datagram);
  }
  [[nodiscard]] bool follows_members(nopaxos::MembersVersion version) const {
    const ClusterStatus status = Operator(config).survey(1s);
    return status.proxies.at(0) && status.proxies[0]->peers.members == version;
  }
  [[nodiscard]] bool knows_proxy(std::uint8_t index) const {
    return Operator(config).locate_proxy(index).has_value();
  }
  [[nodiscard]] Ran list_through_the_proxy() {
    for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
    return tidelock(list_with(keyring()) + " --timeout 60s");
  }

  std::optional<seal::RoleKeys> stolen;
  std::optional<net::UdpSocket> socket;
};

TEST_F(StolenProxyKey, NothingThatItMadeOutlastsARotationAndARetirement) {
  const config::Path made_key = folder.path() / "made.key";
  seal::PrincipalKey made = keyring().issue(seal::kFirstCredential);
  made.secret = stolen->keys.back().principal_secret(seal::kFirstCredential).value();
  seal::write_key_file(made_key, to_text(made));
  const std::string thiefs_list = "list --key " + made_key.string();
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_THAT(tidelock(thiefs_list + " --timeout 60s"), Exits(0, "name=witness"));

  constexpr std::uint8_t kFalseProxy = 5;
  const Bytes config_fingerprint = wire::encode(identity_of(config));
  ASSERT_TRUE(eventually([&] {
    send_as(nopaxos::proxy_node(kFalseProxy), sequencer_member(0), "tag!" + config_fingerprint);
    return knows_proxy(kFalseProxy);
  }));
  nopaxos::MemberNews lie{.members = config::list_members(config)};
  lie.members.group.version = {1000};
  for (const std::uint8_t i : {0, 1}) {
    lie.members.sequencers[i].id = {1000};
    lie.members.sequencers[i].address = socket->address().text();
  }
  ASSERT_TRUE(eventually([&] {
    send_as(nopaxos::sequencer_node(2), proxy_member(0),
            config_fingerprint + wire::encode(nopaxos::Message(lie)));
    return follows_members(lie.members.version());
  }));
  ASSERT_TRUE(eventually([&] { return !stats_of(proxy_member(0)).in_service; }));

  ASSERT_THAT(step("retire-cluster-key --force"), Exits(4, "proxy 0"));
  copy_to_proxy();
  ASSERT_TRUE(eventually([&] { return follows_members({}); }));
  EXPECT_THAT(list_through_the_proxy(), Exits(0, "name=witness"));
  EXPECT_TRUE(eventually([&] { return knows_proxy(0) && !knows_proxy(kFalseProxy); }));
  EXPECT_NE(tidelock(thiefs_list + " --timeout 3s").exit, 0);
}

// The proxy's file names only sequencers that have been replaced, so it depends on the list that it
// is told.
class OutdatedProxy : public StolenProxyKey {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StolenProxyKey::SetUp());
    no_failover.reset();
    config::Config outdated = config;
    outdated.cluster_key = remote_key;
    for (config::Sequencer& each : outdated.sequencers) {
      each.id = {99};
      each.peer_address = former.emplace_back(socket->address().with_port(0)).address();
    }
    ASSERT_TRUE(eventually([&] { return tidelock("remove-replica 4").exit == 0; }));
    config = config::load(file);
    stop_proxy();
    run_proxy(0, outdated);
    ASSERT_THAT(list_through_the_proxy(), Exits(0, "name=witness"));
  }

  std::list<net::UdpSocket> former;
};

TEST_F(OutdatedProxy, KeepsATrueListThroughARetirement) {
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_NO_FATAL_FAILURE(retire());
  EXPECT_THAT(list_through_the_proxy(), Exits(0, "name=witness"));
  std::ostringstream log;
  log << std::ifstream(cluster->log_file(proxy_member(0))).rdbuf();
  EXPECT_THAT(log.str(), testing::AllOf(HasSubstr("server moved"), Not(HasSubstr("dropped"))));
}

// The sequencers restart, so none of them remembers the proxy, or tells it anything unasked.
TEST_F(OutdatedProxy, FindsTheSequencersAgainThoughItMissedTheWholeRotation) {
  for (const char* command :
       {"rotate-cluster-key", "rotate-cluster-key --resume", "retire-cluster-key"}) {
    ASSERT_THAT(step(command + std::string(" --force")), Exits(4, "proxy 0"));
  }
  ASSERT_EQ(keyring().keys.size(), 1);
  for (const std::uint8_t i : {0, 1}) cluster->kill(sequencer_member(i));
  copy_to_proxy();
  EXPECT_THAT(list_through_the_proxy(), Exits(0, "name=witness"));
}

TEST_F(Rotation, ServersThatStartOnAnOldFileDoNotTakeTheRetiredKey) {
  const seal::Keyring first = keyring();
  ASSERT_NO_FATAL_FAILURE(rotate());
  const seal::Keyring both = keyring();
  ASSERT_NO_FATAL_FAILURE(retire());
  const seal::Keyring newest = keyring();
  no_failover.reset();
  client.reset();
  tethers.clear();
  cluster.reset();

  for (const seal::Keyring& old : {first, both}) {
    seal::write_key_file(config.cluster_key, to_text(old));
    for (std::size_t replica = 0; replica < config.replicas.size(); ++replica) {
      Shell shell(fmt::format("timeout 60 '{}' replica {} -c '{}' 2>&1", TIDELOCK_PROGRAM, replica,
                              file.string()));
      ASSERT_THAT(shell.rest(), HasSubstr("is an old copy"));
      EXPECT_EQ(shell.exit_code(), 2);
    }
  }
  seal::write_key_file(config.cluster_key, to_text(newest));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  EXPECT_THAT(tidelock("principals --timeout 60s"), Exits(0, "name=default"));
}

TEST_F(Rotation, AProxyThatStartsOnAFileWithBothKeysLetsNoThiefIn) {
  const std::string thief = list_with(keyring());
  ASSERT_NO_FATAL_FAILURE(rotate());
  const seal::Keyring both = keyring();
  ASSERT_NO_FATAL_FAILURE(retire());

  ASSERT_NO_FATAL_FAILURE(restart_proxy_on(both));
  std::ignore = stats_of(proxy_member(0));
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  EXPECT_NE(tidelock(thief + " --timeout 3s").exit, 0);

  copy_to_proxy();
  EXPECT_THAT(tidelock(list_with(keyring()) + " --timeout 60s"), Exits(0, "name=witness"));
}

// As one would be that no configuration lists, and that was silent when the retirement looked.
TEST_F(Rotation, ARunningProxyThatMissedTheRetirementLetsNoThiefIn) {
  const std::string thief = list_with(keyring());
  ASSERT_NO_FATAL_FAILURE(rotate());
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  ASSERT_THAT(tidelock(thief + " --timeout 60s"), Exits(0, "name=witness"));

  ASSERT_THAT(step("retire-cluster-key --force"), Exits(4, "proxy 0"));
  std::ignore = stats_of(proxy_member(0));
  EXPECT_NE(tidelock(thief + " --timeout 3s").exit, 0);

  copy_to_proxy();
  EXPECT_THAT(tidelock(list_with(keyring()) + " --timeout 60s"), Exits(0, "name=witness"));
}

// The other servers have the file, while the proxy is silent. When the proxy wakes, it
// takes the calls in its socket, and forwards them before it hears from anyone.
TEST_F(Rotation, AProxyThatWasBrieflyAwayDuringARetirementPassesOnNoCallOfTheOldKey) {
  const seal::Keyring stolen = keyring();
  ASSERT_NO_FATAL_FAILURE(rotate());
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  api::Administrator thief(config, stolen.issue(seal::kFirstCredential), 2s);
  std::uint32_t tries = 0;
  ASSERT_TRUE(eventually([&] {
    return static_cast<bool>(thief.set_cordon(fmt::format("early{}", ++tries), "", {}));
  }));

  proxy->signal(SIGSTOP);
  // Until then the sequencers write to it, and its socket would hold the news of the retirement.
  cluster->await(
      [](const ClusterStatus& status) {
        return std::ranges::all_of(
            status.sequencers, [](const auto& report) { return report && report->proxies == 0; });
      },
      60s);
  config::Config lacking = config;
  lacking.proxies.clear();
  ASSERT_THAT(step("retire-cluster-key --force -c " + save(lacking, "l.toml").string()),
              Exits(4, "MAY STILL WORK"));
  std::ignore = Operator(lacking).await(  // An inquiry would tell the proxy too.
      [&](const ClusterStatus& status) {
        return std::ranges::all_of(status.sequencers, [&](const auto& report) {
          return report && report->process.keys == keyring().fingerprint();
        });
      },
      60s);
  EXPECT_FALSE(thief.set_cordon("intruder", "", {}));
  proxy->signal(SIGCONT);
  std::this_thread::sleep_for(200ms);

  copy_to_proxy();
  // It is behind the thief's call.
  const Ran listed = tidelock(list_with(keyring()) + " --timeout 60s");
  EXPECT_THAT(listed, Exits(0, "name=early"));
  EXPECT_THAT(listed.output, testing::Not(HasSubstr("intruder")));
}

TEST_F(Rotation, NoStepSucceedsBesideAServerThatTheConfigurationLacks) {
  copy_to_proxy();
  config::Config lacking = config;
  lacking.sequencers.pop_back();
  lacking.controllers.clear();
  const std::string own = " -c " + save(lacking, "lacking.toml").string();
  const std::string named = "sequencer 1 (which this configuration lacks: list it)";
  ASSERT_TRUE(eventually([&] {
    const Ran ran = tidelock("rotate-cluster-key --timeout 1s" + own);
    EXPECT_EQ(ran.exit, 3);
    return ran.exit != 3 || ran.output.find(named) != std::string::npos;
  }));

  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_THAT(step("retire-cluster-key --force" + own), Exits(4, "MAY STILL WORK"));
  copy_to_proxy();
  EXPECT_THAT(tidelock("retire-cluster-key --timeout 2s" + own), Exits(3, "MAY STILL WORK"));
  EXPECT_THAT(finish("retire-cluster-key"), Exits(0, "only the newest"));
}

// No server has the new file yet. The command has told the sequencers, and not the proxy.
TEST_F(Rotation, AProxyTakesNoCallsThatTheSequencerWouldDropForTheirKey) {
  const seal::Keyring stolen = keyring();
  ASSERT_NO_FATAL_FAILURE(rotate());
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  std::uint32_t tries = 0;
  const auto thief_gets_in = [&] {
    api::Administrator thief(config, stolen.issue(seal::kFirstCredential), 1s);
    return static_cast<bool>(thief.set_cordon(fmt::format("thief{}", ++tries), "", {}));
  };
  ASSERT_TRUE(eventually(thief_gets_in));

  config::Config lacking = config;
  lacking.proxies.clear();
  lacking.cluster_key = folder.path() / "operator.key";
  seal::write_key_file(lacking.cluster_key, to_text(keyring()));
  const std::string command =
      "retire-cluster-key --force --timeout 1s -c " + save(lacking, "l.toml").string();
  EXPECT_TRUE(eventually([&] {
    EXPECT_NE(tidelock(command).exit, 0);
    const std::uint64_t before = stats_of(proxy_member(0)).calls;
    return !thief_gets_in() && stats_of(proxy_member(0)).calls == before;
  }));
  EXPECT_THAT(tidelock(list_with(keyring()) + " --timeout 60s"), Exits(0, "name=witness"));
}

TEST_F(Rotation, AProxyThatStartsOnAnOldFileDoesNotAnswerTheThief) {
  const seal::Keyring first = keyring();
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_NO_FATAL_FAILURE(retire());
  ASSERT_TRUE(proxy_obeys(keyring()));
  ASSERT_NO_FATAL_FAILURE(restart_proxy_on(first));
  EXPECT_TRUE(eventually([&] { return !proxy_obeys(first); }));
  for (const Instant end = net::now() + 60s; net::now() < end; std::this_thread::sleep_for(100ms)) {
    ASSERT_FALSE(proxy_obeys(first));
  }

  copy_to_proxy();
  EXPECT_TRUE(eventually([&] { return proxy_obeys(keyring()); }));
  for (const std::uint8_t i : {0, 1}) cluster->cut_off_clients(sequencer_member(i));
  EXPECT_THAT(tidelock(list_with(keyring()) + " --timeout 60s"), Exits(0, "name=witness"));
}

TEST_F(Rotation, AProxyThatStartsOnAnOldFileAndHearsNoServerDoesNotAnswerTheThief) {
  const seal::Keyring first = keyring();
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_NO_FATAL_FAILURE(retire());
  for (const std::uint8_t i : {0, 1}) {
    net::HostPort& address = config.sequencers[i].peer_address;
    address = address.with_port(7900 + i);
  }
  ASSERT_NO_FATAL_FAILURE(restart_proxy_on(first));
  KNOWN_ISSUE(!proxy_obeys(first));
}

}  // namespace
}  // namespace tidelock::server
