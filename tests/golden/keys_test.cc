// Key files, what is derived from keys, and sealed datagrams.
#include "golden/golden.h"
#include "golden/samples.h"
#include "seal/client_channel.h"
#include "seal/gate.h"
#include "seal/key_file.h"
#include "seal/peer_channel.h"
#include "server/config_fingerprint.h"

namespace tidelock::seal {
namespace {

using golden::recorded, golden::sample_keyring;

constexpr nopaxos::Credential kCredential{0x1234'0002};
constexpr ByteView kClientAddress = "client";
constexpr Instant kSomeTime(1h);

TEST(Golden, KeyFiles) {
  const Keyring ring = sample_keyring();
  const PrincipalKey key = ring.issue(kCredential);
  const Bytes ring_text = recorded("cluster-key.txt", [&] { return to_text(ring); });
  const Bytes key_text = recorded("client-key.txt", [&] { return to_text(key); });
  EXPECT_EQ(to_text(ring), ring_text);
  EXPECT_EQ(to_text(key), key_text);
  EXPECT_TRUE(parse_keyring(ring_text) == ring);
  EXPECT_TRUE(parse_principal_key(key_text) == key);
}

TEST(Golden, WhatIsDerivedFromKeysAndTheConfiguration) {
  golden::Listing out("derived.txt");
  const Keyring ring = sample_keyring();
  out.add("fingerprint", ring.fingerprint());
  out.add("cluster", ring.cluster());
  out.add("lineage", ring.lineage());
  out.add("retirement_proof", ring.keys[0].retirement_proof());
  out.add("secret_hash", seal::RoleKeys(ring).secret_hash()(1));

  // A file without [limits] has the defaults, so the config fingerprint depends on those too.
  config::Config config{.cluster_id = "golden"};
  out.add("charter_of_defaults", server::config_fingerprint_of(config));
  config.protocol.group.replicas = 7;
  config.limits = {1s, 2s, 3s, 4s, 5, 6, 7, 8, 9, 10, 11, 12s};
  out.add("Limits", config.limits);
  out.add("charter", server::config_fingerprint_of(config));
  out.add("disk_owner", server::owner_of(config, ring, 3).cluster);
  using enum Drop;
  out.add_values("Drop", {kMalformed, kOtherVersion, kUnknownEpoch, kForged, kReplayed,
                          kMisdirected, kTooManyHellos});
}

// Sealing draws random numbers, so the tests below can only open what the previous release sealed.
TEST(Golden, DatagramsOfPeersAndOperatorsOpen) {
  const std::map<std::string, std::optional<nopaxos::Node>> senders{
      {"replica", nopaxos::replica_node(6)},
      {"sequencer", nopaxos::sequencer_node(3)},
      {"proxy", nopaxos::proxy_node(63)},
      {"operator", std::nullopt}};
  const nopaxos::Node to = nopaxos::replica_node(1);
  for (const auto& sender : senders) {
    const Bytes datagram = recorded("datagram-of-" + sender.first + ".bin", [&] {
      Bytes out;
      PeerChannel channel(sample_keyring(), sender.second);
      sender.first == "sequencer" ? channel.seal_for_replicas("message", out)
                                  : channel.seal(to, "message", out);
      return out;
    });
    Bytes plain;
    const auto opened = PeerChannel(sample_keyring(), to).open(datagram, kSomeTime, plain);
    ASSERT_TRUE(std::holds_alternative<FromPeer>(opened)) << sender.first;
    EXPECT_EQ(std::get<FromPeer>(opened).from, sender.second);
    EXPECT_EQ(std::get<FromPeer>(opened).message, "message");
  }
}

// Clients of 0.2.0 are refused, in the words that their own code can explain.
template <class Served>
bool is_served(const auto& opened) {
  if (!ByteView(GOLDEN_FILES).ends_with("0.2.0")) {
    EXPECT_TRUE(std::holds_alternative<Served>(opened));
    return std::holds_alternative<Served>(opened);
  }
  const Complaint complaint = read_rejection(std::get<Dropped>(opened).rejection).value();
  EXPECT_EQ(complaint.why, Drop::kOtherVersion);
  EXPECT_EQ(complaint.their_version, 6);
  return false;
}

TEST(Golden, AClientsHelloIsAnswered) {
  const Bytes hello = recorded("hello.bin", [] {
    Bytes out;
    ClientChannel(sample_keyring().issue(kCredential)).hello(out);
    return out;
  });
  Gate gate(sample_keyring());
  Bytes plain;
  is_served<HelloReply>(gate.open(hello, kClientAddress, kSomeTime, plain));
}

TEST(Golden, AConnectionThatThePreviousReleaseWelcomedNeedsNoNewHandshake) {
  Bytes plain;
  const Bytes datagram = recorded("datagram-of-client.bin", [&] {
    Gate gate(sample_keyring());
    ClientChannel client(sample_keyring().issue(kCredential));
    const auto reply_to = [&](const Bytes& hello) {
      return std::get<HelloReply>(gate.open(hello, kClientAddress, kSomeTime, plain)).datagram;
    };
    Bytes hello, second_hello, out;
    client.hello(hello);
    EXPECT_TRUE(client.answer_challenge(reply_to(hello), second_hello));
    client.open(reply_to(second_hello), plain);
    client.seal("calls", out);
    return out;
  });
  Gate gate(sample_keyring());
  const auto opened = gate.open(datagram, kClientAddress, kSomeTime, plain);
  if (!is_served<FromClient>(opened)) return;
  EXPECT_EQ(std::get<FromClient>(opened).caller.credential, kCredential);
  EXPECT_EQ(std::get<FromClient>(opened).messages, "calls");
}

}  // namespace
}  // namespace tidelock::seal
