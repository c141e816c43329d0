// What a proxy's and a monitor's keys open, and what they do not.
#include "seal/role_keys.h"

#include "seal/key_file.h"
#include "seal/key_watch.h"
#include "seal/peer_channel.h"
#include "support/stolen_keys.h"
#include "support/temp_folder.h"
#include "unit/seal/connections.h"
#include "wire/codec.h"

namespace tidelock::seal {
namespace {

using nopaxos::kOperatorCredential;

constexpr std::array kLesser{KeyRole::kProxy, KeyRole::kMonitor};

struct LesserKeys : Connections {
  [[nodiscard]] RoleKeys keys_of(KeyRole role) const {
    return parse_role_keys(to_text(keyring, role));
  }
  [[nodiscard]] PeerChannel channel_of(KeyRole role) const {
    return {keys_of(role), role == KeyRole::kProxy ? std::optional(kProxy) : std::nullopt};
  }

  std::optional<FromPeer> opened(PeerChannel& by, ByteView datagram) {
    const auto result = by.open(datagram, now += 1ms, plain);
    if (const auto* dropped = std::get_if<Dropped>(&result)) answer = dropped->rejection;
    const auto* peer = std::get_if<FromPeer>(&result);
    return peer != nullptr ? std::optional(*peer) : std::nullopt;
  }
  std::optional<FromPeer> tell(PeerChannel& from, nopaxos::Node node, PeerChannel& to) {
    Bytes datagram;
    from.seal(node, "message", datagram);
    return opened(to, datagram);
  }
  bool reports(PeerChannel& from, const FromPeer& order, PeerChannel& to) {
    Bytes datagram;
    from.seal_for_operator(order, "report", datagram);
    return opened(to, datagram).has_value();
  }

  // "writes", "reads", or why the gate gives no connection.
  std::string connection_of(ClientChannel& client, Gate& at) {
    std::string first = knock(at, hello_of(client));
    if (first != "challenge") return first;
    Bytes hello;
    EXPECT_TRUE(client.answer_challenge(answer, hello));
    EXPECT_EQ(knock(at, hello), "welcome");
    client.open(answer, plain);
    EXPECT_EQ(knock(at, request_of(client)), "request");
    return caller.connection.high == nopaxos::kReadOnlyConnection ? "reads" : "writes";
  }

  static constexpr nopaxos::Node kReplica = nopaxos::replica_node(0);
  static constexpr nopaxos::Node kSequencer = nopaxos::sequencer_node(0);
  static constexpr nopaxos::Node kProxy = nopaxos::proxy_node(0);
};

TEST_F(LesserKeys, TheirFilesHoldNoSecretOfAnotherRole) {
  const KeyShare whole = keyring.keys[0].share();
  const RetirementProof proof = keyring.keys[0].retirement_proof();
  for (const KeyRole role : kLesser) {
    const Bytes file = wire::encode(keys_of(role));
    const auto has = [&](const auto& secret) { return file.find(bytes_of(secret)) != Bytes::npos; };
    EXPECT_FALSE(has(whole.servers->front()));
    EXPECT_FALSE(has(proof));
    EXPECT_EQ(has(*whole.proxies), role == KeyRole::kProxy);
    EXPECT_EQ(has(keyring.naming), role == KeyRole::kProxy);
    EXPECT_EQ(has(*whole.monitors), role == KeyRole::kMonitor);
  }
}

TEST_F(LesserKeys, NeitherPassesForAReplicaASequencerOrAnOperator) {
  PeerChannel replica(keyring, kReplica), sequencer(keyring, kSequencer);
  PeerChannel tool(keyring, std::nullopt);
  const FromPeer order = tell(tool, kReplica, replica).value();
  const auto forgeries_taken = [&](const RoleKeys& keys) {
    PeerChannel voter(keys, nopaxos::replica_node(1)), stamper(keys, nopaxos::sequencer_node(1));
    PeerChannel commander(keys, std::nullopt);
    Bytes stamp;
    stamper.seal_for_replicas("stamp", stamp);
    int taken = opened(replica, stamp) ? 1 : 0;
    for (PeerChannel* from : {&voter, &stamper, &commander}) {
      taken += tell(*from, kReplica, replica) ? 1 : 0;
      taken += tell(*from, kSequencer, sequencer) ? 1 : 0;
    }
    return taken + (reports(voter, order, tool) ? 1 : 0);
  };
  ASSERT_EQ(forgeries_taken(keyring), 8);
  for (const KeyRole role : kLesser) {
    for (const RoleKeys& keys : support::misuses_of(keys_of(role))) {
      EXPECT_EQ(forgeries_taken(keys), 0) << name(role);
    }
  }
}

TEST_F(LesserKeys, NeitherPassesForTheOtherAtASequencer) {
  PeerChannel sequencer(keyring, kSequencer);
  for (const RoleKeys& keys : support::misuses_of(keys_of(KeyRole::kMonitor))) {
    PeerChannel proxy(keys, kProxy);
    EXPECT_FALSE(tell(proxy, kSequencer, sequencer));
  }
  for (RoleKeys keys : support::misuses_of(keys_of(KeyRole::kProxy))) {
    keys.role = KeyRole::kMonitor;
    PeerChannel monitor(keys, std::nullopt);
    EXPECT_FALSE(tell(monitor, kSequencer, sequencer));
  }
}

TEST_F(LesserKeys, EachDoesItsOwnWorkAtEveryStepOfARotation) {
  PeerChannel sequencer(keyring, kSequencer), tool(keyring, std::nullopt);
  PeerChannel proxy = channel_of(KeyRole::kProxy), monitor = channel_of(KeyRole::kMonitor);
  PeerChannel old_proxy = channel_of(KeyRole::kProxy), old_monitor = channel_of(KeyRole::kMonitor);
  const auto expect_all_links = [&] {
    EXPECT_TRUE(tell(proxy, kSequencer, sequencer) && tell(sequencer, kProxy, proxy));
    for (PeerChannel* asker : {&tool, &monitor}) {
      for (const auto& [node, server] : {std::pair(kSequencer, &sequencer), {kProxy, &proxy}}) {
        const FromPeer order = tell(*asker, node, *server).value();
        EXPECT_EQ(order.from_monitor, asker == &monitor);
        EXPECT_TRUE(reports(*server, order, *asker));
      }
    }
  };
  for (int step = 0; step < 3; ++step) {
    step == 0   ? keyring.add_key()
    : step == 1 ? keyring.use_newest_key()
                : keyring.drop_older_keys();
    sequencer.rekey(keyring);
    tool.rekey(keyring);
    expect_all_links();
    proxy.rekey(keys_of(KeyRole::kProxy));
    expect_all_links();
    monitor.rekey(keys_of(KeyRole::kMonitor));
    expect_all_links();
  }
  for (PeerChannel* old : {&old_proxy, &old_monitor}) {
    EXPECT_FALSE(tell(*old, kSequencer, sequencer));
    opened(*old, Bytes(answer));
    EXPECT_EQ(old->oldest_key(), 2U) << "it recognizes the proof";
  }
}

TEST_F(LesserKeys, NeitherCanRetireAKey) {
  keyring.add_key();
  PeerChannel sequencer(keyring, kSequencer);
  keyring.use_newest_key();
  keyring.drop_older_keys();
  for (const KeyRole role : kLesser) {
    PeerChannel hasty = channel_of(role);
    EXPECT_TRUE(tell(hasty, kSequencer, sequencer));
    EXPECT_EQ(sequencer.oldest_key(), 1U);
  }
}

TEST_F(LesserKeys, AClientMovesBetweenAProxyAndASequencerWithoutAHandshake) {
  Gate proxy(keys_of(KeyRole::kProxy));
  EXPECT_EQ(knock(proxy, request_of(ada)), "request");
  ClientChannel bob(key);
  EXPECT_EQ(connection_of(bob, proxy), "writes");
  EXPECT_EQ(knock(gate, request_of(bob)), "request");
}

TEST_F(LesserKeys, AProxyCanNeitherOpenNorMakeTheOperatorsConnection) {
  ClientChannel admin(keyring.issue(kOperatorCredential));
  Gate proxy(keys_of(KeyRole::kProxy));
  EXPECT_EQ(connection_of(admin, proxy), "misdirected");
  ASSERT_EQ(connection_of(admin, gate), "writes");
  EXPECT_EQ(knock(proxy, request_of(admin)), "misdirected");
  for (const RoleKeys& keys : support::misuses_of(keys_of(KeyRole::kProxy))) {
    Gate listener(keys);
    EXPECT_EQ(knock(listener, request_of(admin)), "forged");
    ClientChannel thief({1, kOperatorCredential,
                         keys.keys[0].principal_secret(kOperatorCredential).value(),
                         key.sequencers});
    EXPECT_EQ(connection_of(thief, gate), "forged");
  }
}

TEST_F(LesserKeys, AMonitorsConnectionsOnlyRead) {
  Gate proxy(keys_of(KeyRole::kProxy));
  for (const nopaxos::Credential credential : {kOperatorCredential, kFirstCredential}) {
    ClientChannel reader(keys_of(KeyRole::kMonitor).issue_for_reading(credential));
    for (Gate* at : {&gate, &proxy}) EXPECT_EQ(connection_of(reader, *at), "reads");
    EXPECT_EQ(caller.credential, credential);
    for (const RoleKeys& keys : support::misuses_of(keys_of(KeyRole::kMonitor))) {
      ClientChannel thief(
          {1, credential, keys.keys[0].principal_secret(credential).value(), key.sequencers});
      EXPECT_EQ(connection_of(thief, gate), "forged");
      Gate listener(keys);
      EXPECT_EQ(knock(listener, request_of(ada)), "forged");
    }
  }
}

TEST_F(LesserKeys, AClientKeepsItsIdentityThroughTheRotationThatBringsRoles) {
  keyring = Keyring::generate(Roles::kWithout);
  EXPECT_THAT(to_text(keyring), testing::StartsWith("tidelock-cluster-key-3:"));
  ClientChannel client(keyring.issue(kFirstCredential));
  Gate proxy(RoleKeys(keyring).reduced_to(KeyRole::kProxy));
  ASSERT_EQ(connection_of(client, proxy), "writes");
  const nopaxos::Caller before = caller;

  keyring.add_key_with_roles();
  keyring.use_newest_key();
  EXPECT_THAT(to_text(keyring), testing::StartsWith("tidelock-cluster-key-4:"));
  proxy.rekey(RoleKeys(keyring).reduced_to(KeyRole::kProxy));
  EXPECT_EQ(knock(proxy, request_of(client)), "request");
  PeerChannel sequencer(keyring, kSequencer);
  PeerChannel monitor(RoleKeys(keyring).reduced_to(KeyRole::kMonitor), std::nullopt);
  EXPECT_FALSE(tell(monitor, kSequencer, sequencer).value().from_monitor);

  keyring.drop_older_keys();
  proxy.rekey(keys_of(KeyRole::kProxy));
  client.rekey(keyring.issue(kFirstCredential));
  EXPECT_EQ(connection_of(client, proxy), "writes");
  EXPECT_EQ(caller, before);
  monitor.rekey(keys_of(KeyRole::kMonitor));
  EXPECT_TRUE(tell(monitor, kSequencer, sequencer).value().from_monitor);
}

TEST_F(LesserKeys, AProcessTakesItsOwnFileOrTheClusterKeyAndNoOther) {
  const support::TempFolder folder;
  const auto cluster_key = folder.path() / "cluster.key";
  const auto refusal = [&](KeyRole role) -> std::string {
    try {
      return KeyringWatch(cluster_key, role).key() == keys_of(role) ? "" : "other keys";
    } catch (const Error& error) {
      return error.what();
    }
  };
  write_key_file(folder.path() / "proxy.key", to_text(keyring, KeyRole::kProxy));
  EXPECT_EQ(refusal(KeyRole::kProxy), "");
  EXPECT_THAT(refusal(KeyRole::kMonitor), HasSubstr("monitor.key: No such file"));
  write_key_file(folder.path() / "monitor.key", to_text(keyring, KeyRole::kProxy));
  EXPECT_THAT(refusal(KeyRole::kMonitor), HasSubstr("a proxy's key, but the monitor key is"));
  write_key_file(cluster_key, to_text(keyring, KeyRole::kProxy));
  EXPECT_THAT([&] { read_role_keys(cluster_key, KeyRole::kCluster); },
              testing::ThrowsMessage<Error>(HasSubstr("but the cluster key is needed")));
  write_key_file(cluster_key, to_text(keyring));
  for (const KeyRole role : kLesser) EXPECT_EQ(refusal(role), "");
}

}  // namespace
}  // namespace tidelock::seal
