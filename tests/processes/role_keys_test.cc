// A proxy's and a monitor's keys on a running cluster, in their owners' hands and in a thief's.
#include "api/administrator.h"
#include "config/members.h"
#include "monitor/viewer.h"
#include "processes/attacks.h"
#include "processes/proxies.h"
#include "processes/version_1.h"
#include "seal/key_file.h"
#include "server/operator_codec.h"
#include "server/proxy_addresses.h"
#include "support/stolen_keys.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

using seal::KeyRole;

class RoleKeyFiles : public Proxies {
 protected:
  RoleKeyFiles() {
    configure(1);
    config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  }

  // The configuration of a machine that has only that role's file, which is copied there.
  [[nodiscard]] config::Config deliver(KeyRole role) const {
    config::Config remote = config;
    remote.cluster_key = folder.path() / name(role) / "cluster.key";
    create_directories(remote.cluster_key.parent_path());
    std::string text;
    std::ifstream(role_key_file(config.cluster_key, role)) >> text;
    seal::write_key_file(role_key_file(remote.cluster_key, role), text);
    return remote;
  }

  void restart_proxy_on_its_key() {
    cluster->kill(proxy_member(0));
    run_proxy(0, deliver(KeyRole::kProxy));
    await_health();
  }

  [[nodiscard]] bool grants_through_the_proxy() {
    for (const std::uint8_t index : {0, 1}) cluster->cut_off_clients(sequencer_member(index));
    client.emplace(ClientOptions{.config_file = file, .retry_for = 60s});
    const bool granted = works();
    for (const std::uint8_t index : {0, 1})
      cluster->cut_off_clients(sequencer_member(index), false);
    return granted;
  }

  // Runs `first`, and then `again` after each delivery, until one succeeds.
  [[nodiscard]] bool rolls_out(std::string first, const std::string& again) const {
    return eventually([&] {
      const int exit = tidelock(first + " --timeout 500ms").exit;
      if (exit == 4) first = again;
      for (const KeyRole role : {KeyRole::kProxy, KeyRole::kMonitor}) std::ignore = deliver(role);
      return exit == 0;
    });
  }
  [[nodiscard]] Ran reissue_client_key() const {
    return tidelock("rotate-principal default --force --timeout 60s " + config.client_key.string());
  }
};

TEST_F(RoleKeyFiles, AProxyAndAMonitorNeedNoOtherEvenThroughARotation) {
  start();
  restart_proxy_on_its_key();
  ASSERT_THAT(tidelock("acquire shown --ttl 30m --timeout 60s"), Exits(0, ""));
  const monitor::Lookout lookout(save(deliver(KeyRole::kMonitor), "monitor.toml"));
  const auto pass_of = [](const seal::PrincipalKey& key) {
    return monitor::sign({.expires = monitor::wall_time() + 1h}, key);
  };
  const auto shows_leases_to = [&](const std::string& pass) {
    const auto seen = lookout.latest();
    const std::optional viewer = monitor::identify(pass, *seen, monitor::wall_time());
    if (!viewer || !seen->ready() || !seen->status.healthy()) return false;
    auto found = monitor::search("shown", *viewer, *seen, kNever);
    return found && !found->names.empty();
  };
  const auto expect_both_work = [&] {
    EXPECT_TRUE(grants_through_the_proxy());
    for (const auto& key : {seal::read_principal_key(config.client_key),
                            seal::read_keyring(config.cluster_key).issue(leases::kOperator)}) {
      EXPECT_TRUE(eventually([&] { return shows_leases_to(pass_of(key)); }));
    }
  };
  expect_both_work();

  const std::string old_pass = pass_of(seal::read_principal_key(config.client_key));
  ASSERT_TRUE(rolls_out("rotate-cluster-key", "rotate-cluster-key --resume"));
  ASSERT_THAT(reissue_client_key(), Exits(0, ""));
  ASSERT_TRUE(rolls_out("retire-cluster-key --force", "retire-cluster-key"));
  expect_both_work();
  EXPECT_TRUE(eventually(
      [&] { return !monitor::identify(old_pass, *lookout.latest(), monitor::wall_time()); }));
}

TEST_F(RoleKeyFiles, AnUpgradedClusterGetsThemWithItsFirstRotation) {
  init_at_version_1(file, config);
  start();
  const auto rotate = [&] {
    ASSERT_THAT(tidelock("rotate-cluster-key --timeout 60s"), Exits(0, ""));
    ASSERT_THAT(reissue_client_key(), Exits(0, ""));
    EXPECT_THAT(tidelock("write-role-keys"), Exits(1, "upgrade finalize"));
    ASSERT_THAT(tidelock("retire-cluster-key --force --timeout 60s"), Exits(0, ""));
  };

  const config::Path namesake = role_key_file(config.cluster_key, KeyRole::kMonitor);
  ASSERT_THAT(tidelock("add-principal monitor --read a --timeout 60s " + namesake.string()),
              Exits(0, ""));
  rotate();
  EXPECT_THAT(tidelock("write-role-keys"), Exits(1, "left alone"));
  EXPECT_NO_THROW(seal::read_principal_key(namesake));
  std::filesystem::remove(namesake);
  EXPECT_THAT(tidelock("write-role-keys"), Exits(0, "monitor.key"));
  restart_proxy_on_its_key();
  EXPECT_TRUE(grants_through_the_proxy());
}

class StolenRoleKey : public Attacks {
 protected:
  [[nodiscard]] seal::RoleKeys steal(KeyRole role) const {
    return read_role_keys(role_key_file(config.cluster_key, role), role);
  }
  [[nodiscard]] net::Address address(nopaxos::Node node) const {
    return address_of(member_at(node), config).resolve();
  }
  [[nodiscard]] Bytes framed(const nopaxos::Message& message) const {
    return wire::encode(config_fingerprint_of(config)) + wire::encode(message);
  }
  Bytes from_proxy(seal::PeerChannel& proxy, nopaxos::Node to, const nopaxos::Message& what) const {
    Bytes datagram;
    proxy.seal(to, Bytes(ProxyAddresses::kTagSize, 't') + framed(what), datagram);
    return datagram;
  }
  std::vector<Bytes> heard_by(seal::PeerChannel& channel) {
    std::vector<Bytes> messages;
    for (const Bytes& datagram : receive_all(stranger)) {
      Bytes plain;
      const auto opened = channel.open(datagram, net::now(), plain);
      if (const auto* peer = std::get_if<seal::FromPeer>(&opened))
        messages.emplace_back(peer->message);
    }
    return messages;
  }
  Numbered<Report> ask(seal::PeerChannel& channel, nopaxos::Node to, const Numbered<Order>& order) {
    Bytes datagram;
    seal_order(channel, to, order, datagram);
    stranger.send(address(to), datagram);
    std::vector<Bytes> reports;
    eventually([&] { return !(reports = heard_by(channel)).empty(); });
    return decode_report(reports.at(0)).value();
  }

  void expect_proxies_are_confined();

  static constexpr std::array kVictims{nopaxos::replica_node(0), nopaxos::sequencer_node(0)};
};

TEST_F(StolenRoleKey, CannotVoteStampOrGiveAnOperatorsOrder) {
  for (const nopaxos::Node victim : kVictims) {
    std::vector<Bytes> all;
    for (const KeyRole role : {KeyRole::kProxy, KeyRole::kMonitor}) {
      for (const seal::RoleKeys& keys : support::misuses_of(steal(role))) {
        for (const nopaxos::Node guise : {nopaxos::replica_node(1), nopaxos::sequencer_node(1)}) {
          seal::PeerChannel server(keys, guise);
          server.seal(victim, framed(nopaxos::Votes{}), all.emplace_back());
          server.seal(victim, framed(nopaxos::Stamp{}), all.emplace_back());
        }
        seal::PeerChannel tool(keys, std::nullopt);
        seal_order(tool, victim, {{}, Inquire{}}, all.emplace_back());
      }
    }
    EXPECT_EQ(dropped_as(Drop::kForged, member_at(victim), address(victim), all), all.size());
  }
}

TEST_F(StolenRoleKey, OfAProxySendsNoMessageButAFrontends) {
  seal::PeerChannel proxy(steal(KeyRole::kProxy), nopaxos::proxy_node(5));
  for (const nopaxos::Node victim : kVictims) {
    std::vector<Bytes> all;
    for (const nopaxos::Message& message : one_of_each<nopaxos::Message>()) {
      if (std::holds_alternative<nopaxos::Upstream>(message)) continue;
      all.push_back(from_proxy(proxy, victim, message));
    }
    EXPECT_EQ(dropped_as(Drop::kMisdirected, member_at(victim), address(victim), all), all.size());
  }
}

// Proxy 5 also hears of any call that proxy 6 gets stamped or read in its name.
void StolenRoleKey::expect_proxies_are_confined() {
  using namespace nopaxos;
  seal::PeerChannel proxy(steal(KeyRole::kProxy), proxy_node(5));
  const Bytes write = wire::encode<leases::Request>(leases::Register{{1}});
  const Caller as_operator{{1, 1}, leases::kOperator}, as_default{{2, 2}, seal::kFirstCredential};
  ForwardNumber number;
  const auto forward = [&](Caller caller) {
    const Bytes request =
        wire::encode(Request{caller, through(*FrontendId::of(proxy_node(5), 0), {1}), write});
    for (const Node to : {sequencer_node(0), sequencer_node(1)}) {
      const Upstream both_priorities{0, Forward{{7}, ++number, {request, request}}};
      stranger.send(address(to), from_proxy(proxy, to, both_priorities));
    }
  };
  seal::PeerChannel impostor(steal(KeyRole::kProxy), proxy_node(6));
  const Bytes read = wire::encode<leases::Request>(leases::ListPrincipals{});
  const Bytes anothers = wire::encode(Request{as_operator, through(FrontendId{5}, {1}), read});
  int answered = 0;
  EXPECT_TRUE(eventually([&] {
    for (const Node to : {sequencer_node(0), sequencer_node(1)}) {
      const Upstream both_priorities{0, Forward{{7}, ++number, {anothers, anothers}}};
      stranger.send(address(to), from_proxy(impostor, to, both_priorities));
    }
    for (const Caller caller : {as_operator, as_default}) forward(caller);
    for (const Bytes& bytes : heard_by(proxy)) {
      wire::Cursor in(ByteView(bytes).substr(sizeof(ConfigFingerprint)));
      Message message;
      wire::get(in, message);
      const auto* down = std::get_if<Downstream>(&message);
      const auto* answers = down != nullptr ? std::get_if<Answers>(&down->body) : nullptr;
      if (answers == nullptr) continue;
      wire::decode_each<SlotOutput>(answers->outputs, [&](const SlotOutput& each) {
        EXPECT_EQ(each.output.connection, as_default.connection);
        ++answered;
      });
    }
    return answered >= 10;
  }));
}

TEST_F(StolenRoleKey, OfAProxyWritesAsAPrincipalButNotAsTheOperator) {
  expect_proxies_are_confined();
}

struct StolenRoleKeyAfterAnUpgrade : StolenRoleKey {
  void SetUp() override {
    config.protocol.failure_timeout = NoFailover::kFailureTimeout;
    init_at_version_1(file, config);
    StolenRoleKey::SetUp();
  }
  bool comes_to_reject(const seal::Keyring& keys, nopaxos::Node server) {
    seal::PeerChannel tool(keys, std::nullopt);
    return eventually([&] {
      Bytes order, plain;
      seal_order(tool, server, {{}, Inquire{}}, order);
      stranger.send(address(server), order);
      return std::ranges::any_of(receive_all(stranger), [&](const Bytes& answer) {
        return std::holds_alternative<seal::Complaint>(tool.open(answer, net::now(), plain));
      });
    });
  }
};

TEST_F(StolenRoleKeyAfterAnUpgrade, IsConfinedByASequencerThatStartedOnTheOldFile) {
  const seal::Keyring old = seal::read_keyring(config.cluster_key);
  ASSERT_THAT(tidelock("rotate-cluster-key --timeout 60s"), Exits(0, ""));
  ASSERT_THAT(tidelock("rotate-principal default --timeout 60s " + config.client_key.string()),
              Exits(0, ""));
  ASSERT_THAT(tidelock("retire-cluster-key --force --timeout 60s"), Exits(0, ""));
  const seal::Keyring newest = seal::read_keyring(config.cluster_key);

  seal::write_key_file(config.cluster_key, to_text(old));  // The running servers ignore it.
  for (const std::uint8_t index : {0, 1}) cluster->kill(sequencer_member(index));
  for (const std::uint8_t index : {0, 1}) {
    ASSERT_TRUE(comes_to_reject(old, nopaxos::sequencer_node(index)));
  }
  seal::write_key_file(config.cluster_key, to_text(newest));
  expect_proxies_are_confined();
}

// A server draws a new challenge exactly when it takes an order that can change something.
TEST_F(StolenRoleKey, OfAMonitorGetsOnlyReportsForAnyOrder) {
  seal::PeerChannel monitor(steal(KeyRole::kMonitor), std::nullopt);
  seal::PeerChannel tool(seal::read_keyring(config.cluster_key), std::nullopt);
  for (const Member member : members_of(config)) {
    if (member.role == Member::Role::kController) cluster->kill(member);  // They give orders too.
  }
  for (const nopaxos::Node victim : kVictims) {
    const auto obeys = [&](seal::PeerChannel& channel, const Order& order) {
      const Challenge fresh = ask(channel, victim, {{}, Inquire{}}).challenge;
      const Numbered<Report> report = ask(channel, victim, {{}, order, fresh});
      return report.challenge.nonce != fresh.nonce ||
             std::holds_alternative<BackupReport>(report.body);
    };
    for (const Order& order : one_of_each<Order>()) EXPECT_FALSE(obeys(monitor, order));
    EXPECT_TRUE(obeys(tool, ReadAddresses{}));
  }
}

TEST_F(StolenRoleKey, OfAMonitorReadsAsAnyoneAndWritesAsNobody) {
  for (const nopaxos::Credential credential : {leases::kOperator, seal::kFirstCredential}) {
    const seal::PrincipalKey key = steal(KeyRole::kMonitor).issue_for_reading(credential);
    const auto principals = api::Administrator(config, key, 60s).list();
    EXPECT_EQ(static_cast<bool>(principals), credential == leases::kOperator);
    const auto refusals = [&] {
      return drops_at(sequencer_member(0))[Drop::kMalformed] +
             drops_at(sequencer_member(1))[Drop::kMalformed];
    };
    const std::uint64_t before = refusals();
    EXPECT_TRUE(eventually([&] {
      EXPECT_FALSE(api::Administrator(config, key, 100ms).revoke("prize", {}));
      return refusals() > before;
    }));
  }
}

}  // namespace
}  // namespace tidelock::server
