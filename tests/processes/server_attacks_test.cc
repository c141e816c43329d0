// Attacks on what servers and operators say to each other.
#include "processes/attacks.h"
#include "protocol/messages.h"
#include "seal/key_file.h"
#include "server/operator_codec.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

TEST_F(Attacks, NoMessageOrOrderPassesUnderAnotherKeyOrTamperedWith) {
  const seal::Keyring ours = seal::read_keyring(config.cluster_key);
  const seal::Keyring another_clusters = seal::Keyring::generate();
  const seal::Keyring a_clients{{{1, seal::read_principal_key(config.client_key).secret}}, 1};

  for (const nopaxos::Node victim : {nopaxos::replica_node(0), nopaxos::sequencer_node(0)}) {
    const auto every_kind = [&](const seal::Keyring& keyring) {
      seal::PeerChannel server(keyring, nopaxos::replica_node(1)), tool(keyring, std::nullopt);
      std::vector<Bytes> all;
      for (const auto& message : one_of_each<nopaxos::Message>()) {
        server.seal(victim, wire::encode(config_fingerprint_of(config)) + wire::encode(message),
                    all.emplace_back());
      }
      for (const Order& order : one_of_each<Order>()) {
        seal_order(tool, victim, {{}, order}, all.emplace_back());
      }
      return all;
    };
    std::vector<Bytes> tampered = every_kind(ours);
    for (Bytes& datagram : tampered)
      datagram = with_bit_flipped(datagram, sizeof(seal::PeerHeader) + 1);

    for (const auto& forgeries : {tampered, every_kind(another_clusters), every_kind(a_clients)}) {
      EXPECT_EQ(dropped_as(Drop::kForged, member_at(victim),
                           address_of(member_at(victim), config).resolve(), forgeries),
                forgeries.size());
    }
  }
}

TEST_F(Attacks, TheServersOwnTrafficCanBeNeitherReflectedNorReplayed) {
  // Whoever has a dead replica's address hears what the others send it.
  const Member dead = replica_member(4), other = replica_member(0);
  cluster->kill(dead);
  std::vector<Bytes> stamps, unicasts;
  {
    const net::UdpSocket ear(address_of(dead, config).resolve());
    ASSERT_TRUE(eventually([&] {
      EXPECT_TRUE(works());
      for (Bytes& datagram : receive_all(ear)) {
        const auto header = *seal::peek<seal::PeerHeader>(datagram);
        (header.to == seal::PeerChannel::party(node_of(dead)) ? unicasts : stamps)
            .push_back(datagram);
      }
      return stamps.size() > 20 && unicasts.size() > 5;
    }));
  }
  const Member sequencer = sequencer_member(0);
  EXPECT_EQ(dropped_as(Drop::kMisdirected, other, address_of(other, config).resolve(), unicasts),
            unicasts.size());
  EXPECT_EQ(
      dropped_as(Drop::kMisdirected, sequencer, address_of(sequencer, config).resolve(), stamps),
      stamps.size());
  EXPECT_EQ(dropped_as(Drop::kReplayed, other, address_of(other, config).resolve(), stamps),
            stamps.size());
  EXPECT_THAT(receive_all(stranger), testing::IsEmpty());

  // A restarted replica has forgotten what it heard, so there the protocol is the defence.
  cluster->start(dead);
  replace_both_sequencers();
  cluster->kill(dead);
  cluster->start(dead);
  cluster->await(
      [&](const ClusterStatus& status) {
        for (const auto& old : {stamps, unicasts}) {
          for (const Bytes& datagram : old)
            stranger.send(address_of(dead, config).resolve(), datagram);
        }
        return status.healthy();
      },
      60s);
}

// A datagram has room for a few bytes more than any server puts into one.
TEST_F(Attacks, AMessageThatIsTooLargeToPassOnStopsNoServer) {
  using namespace nopaxos;
  const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  const Bytes config_fingerprint = wire::encode(config_fingerprint_of(config));
  const auto passes = [&](Node from, Node to, const std::function<Message(Bytes)>& padded_with) {
    const Member victim = member_at(to);
    const pid_t pid = cluster->pid(victim);
    seal::PeerChannel forger(keyring, from);
    for (Bytes padding(wire::kMaxMessage - 40, 'p');; padding += 'p') {
      const Bytes plain = config_fingerprint + wire::encode(padded_with(padding));
      if (plain.size() > seal::PeerChannel::kMaxPlain) break;
      Bytes sealed;
      for (const ByteView datagram : forger.seal(to, plain, sealed)) {
        stranger.send(address_of(victim, config).resolve(), datagram);
      }
    }
    const auto answers = [&](const ClusterStatus& status) { return status.process(victim); };
    const ClusterStatus status = cluster->await(answers, 60s);
    return std::cmp_equal(status.process(victim)->pid, pid);
  };
  EXPECT_TRUE(passes(replica_node(1), sequencer_node(0), [](Bytes padding) {
    const HeartbeatReply reply{.padding = padding};
    return Detoured{1, sequencer_node(1), Downstream{0, {}, reply}};
  }));
  EXPECT_TRUE(passes(sequencer_node(1), replica_node(0), [](Bytes padding) {
    return Detoured{0, {}, DetourProbe{.returning = true, .padding = padding}};
  }));
}

// To the seal, a replayed order comes from a sender that it has never heard of, or has forgotten.
TEST_F(Attacks, AnOrderWithoutTheServersChallengeOnlyFetchesAReport) {
  const Member replica = replica_member(0);
  seal::PeerChannel tool(seal::read_keyring(config.cluster_key), std::nullopt);
  Bytes order, plain;
  seal_order(tool, node_of(replica), {{}, BeginBackup{}}, order);
  stranger.send(address_of(replica, config).resolve(), order);

  std::vector<Bytes> reports;
  ASSERT_TRUE(eventually([&] { return !(reports = receive_all(stranger)).empty(); }));
  const auto opened = std::get<seal::FromPeer>(tool.open(reports.back(), net::now(), plain));
  const Report report = decode_report(opened.message)->body;
  EXPECT_TRUE(std::holds_alternative<ReplicaReport>(report));
}

// Each order comes from a new operator, so the seal's replay window cannot be what stops it.
TEST_F(Attacks, AnAcceptedLossIsObeyedOnlyWithAChallengeThatIsStillUnused) {
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->reboot(replica);
  const Member alone = replica_member(0);
  cluster->start(alone);
  cluster->await([](const ClusterStatus& status) { return status.replicas[0].has_value(); }, 60s);
  const auto send = [&](const Order& order, Challenge challenge) {
    seal::PeerChannel tool(seal::read_keyring(config.cluster_key), std::nullopt);
    Bytes sealed, plain;
    seal_order(tool, node_of(alone), {{}, order, challenge}, sealed);
    stranger.send(address_of(alone, config).resolve(), sealed);
    std::vector<Bytes> reports;
    EXPECT_TRUE(eventually([&] { return !(reports = receive_all(stranger)).empty(); }));
    const auto opened = std::get<seal::FromPeer>(tool.open(reports.at(0), net::now(), plain));
    return decode_report(opened.message).value();
  };
  const auto obeys = [](const Numbered<Report>& report) {
    return std::get<ReplicaReport>(report.body).status.entering != nopaxos::Slot{};
  };

  const Numbered<Report> first = send(Inquire{}, {});
  const server::AcceptLoss accept{std::get<ReplicaReport>(first.body).status.incarnation,
                                  {.origin = {std::uint64_t{1} << 60}},
                                  {},
                                  false,
                                  {},
                                  {},
                                  server::AcceptLoss::kNoHoldsYet};
  send(ReadAddresses{}, first.challenge);
  Numbered<Report> latest = send(accept, first.challenge);
  EXPECT_FALSE(obeys(latest));
  EXPECT_TRUE(eventually([&] { return obeys(latest = send(accept, latest.challenge)); }));
  cluster->kill(alone);
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->start(replica_member(replica));
}

TEST_F(Attacks, AnOrderToTakeOverCannotBeReplayed) {
  const ClusterStatus before = await_health();
  const std::uint8_t active = *before.active_sequencer();
  const Member standby = sequencer_member(1 - active);
  const nopaxos::SessionNumber session = before.sequencers[active]->status.session.number;
  seal::PeerChannel tool(seal::read_keyring(config.cluster_key), std::nullopt);
  Bytes order, plain;
  Challenge challenge;
  ASSERT_TRUE(eventually([&] {
    order.clear();
    seal_order(tool, node_of(standby), {{}, TakeOver{session}, challenge}, order);
    stranger.send(address_of(standby, config).resolve(), order);
    std::vector<Bytes> reports;
    EXPECT_TRUE(eventually([&] { return !(reports = receive_all(stranger)).empty(); }));
    EXPECT_LE(reports.back().size(), order.size());
    const auto opened = std::get<seal::FromPeer>(tool.open(reports.back(), net::now(), plain));
    challenge = decode_report(opened.message)->challenge;
    return cluster->status(10s).active_sequencer() == standby.index;
  }));
  EXPECT_EQ(dropped_as(Drop::kReplayed, standby, address_of(standby, config).resolve(), {order}),
            1);
  for (const Bytes& report : receive_all(stranger)) EXPECT_LE(report.size(), order.size());
}

TEST_F(Attacks, ACopyThatOutrunsAnOrderDoesNotKeepTheReportFromItsSender) {
  seal::PeerChannel tool(seal::read_keyring(config.cluster_key), std::nullopt);
  const net::Address replica = config.replicas[0].address.resolve();
  const net::UdpSocket home(replica.with_port(0));
  Bytes order;
  seal_order(tool, nopaxos::replica_node(0), {{}, Inquire{}}, order);
  stranger.send(replica, order);
  home.send(replica, order);

  std::vector<Bytes> reports;
  ASSERT_TRUE(eventually([&] { return !(reports = receive_all(home)).empty(); }));
  Bytes plain;
  EXPECT_TRUE(std::holds_alternative<seal::FromPeer>(tool.open(reports[0], net::now(), plain)));
  for (const Bytes& report : receive_all(stranger)) EXPECT_LE(report.size(), order.size());
}

}  // namespace
}  // namespace tidelock::server
