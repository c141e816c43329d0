// What someone without the cluster key can do to a running cluster: nothing.
#include <set>

#include "nopaxos/messages.h"
#include "processes/running.h"
#include "processes/wiretap.h"
#include "seal/key_file.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

using seal::Drop;
using seal::Kind;

Bytes with_bit_flipped(Bytes datagram, std::size_t at) {
  datagram[at] ^= 1;
  return datagram;
}

template <class Variant>
std::vector<Variant> one_of_each() {
  return []<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
    return std::vector<Variant>{Variant(std::in_place_index<kIndex>)...};
  }(std::make_index_sequence<std::variant_size_v<Variant>>{});
}

class Attacks : public Running {
 protected:
  void SetUp() override {
    start();
    prize = client->acquire("prize", {.ttl = 10min, .auto_renew = false}).wait().value();
  }
  void TearDown() override {
    EXPECT_TRUE(client->validate("prize", prize->token()).wait()->current);
    EXPECT_TRUE(works());
  }

  Client client_through(const Wiretap& tap) const {
    return Client({.config_file = tap.file, .retry_for = 60s});
  }

  Drops drops_at(Member member) {
    const auto answers = [&](const ClusterStatus& status) { return status.process(member); };
    return cluster->await(answers, 60s).process(member)->drops;
  }

  // Sends the datagrams, and expects `member` to drop every one. Returns how many were for `why`.
  std::uint64_t dropped_as(Drop why, Member member, const net::Address& at,
                           const std::vector<Bytes>& datagrams) {
    const Drops before = drops_at(member);
    std::uint64_t sent = 0;
    for (const Bytes& datagram : datagrams) {
      stranger.send(at, datagram);
      if (++sent % 32 != 0 && sent < datagrams.size()) continue;
      const bool all =
          eventually([&] { return drops_at(member).total() >= before.total() + sent; });
      if (!all) throw std::runtime_error(member.name() + " did not drop them all");
    }
    return drops_at(member)[why] - before[why];
  }

  std::vector<Bytes> receive_all(const net::UdpSocket& socket) {
    std::vector<Bytes> all;
    do {
      for (const net::Datagram& datagram : inbox.receive(socket)) all.emplace_back(datagram.bytes);
    } while (inbox.was_filled());
    return all;
  }

  void replace_both_sequencers() {
    for (const std::uint8_t index : {0, 1}) {
      const pid_t old = cluster->pid(sequencer_member(index));
      cluster->kill(sequencer_member(index));
      cluster->await(
          [&](const ClusterStatus& status) {
            return status.healthy() &&
                   std::cmp_not_equal(status.sequencers[index]->process.pid, old);
          },
          60s);
    }
  }

  // What a client sends and hears while it takes a lease, gives it back and leaves.
  std::vector<Bytes> overhear_a_life(const Wiretap& tap) const {
    EXPECT_TRUE(client_through(tap).acquire("printer", {.ttl = 10min}).wait()->release().wait());
    return tap.overheard();
  }

  const config::Path tapped_file = folder.path() / "tapped.toml";
  std::optional<Lease> prize;
  const net::UdpSocket stranger{net::Address::resolve("127.0.0.1:0")};
  net::Inbox inbox;
};

TEST_F(Attacks, AClientWorksOnThoughEveryDatagramComesTamperedWithAndTwice) {
  std::size_t at = 0;
  const Wiretap tap(config, tapped_file, [&](const Bytes& genuine) {
    const auto prefix = *seal::peek<seal::Prefix>(genuine);
    const Bytes rejection(seal::bytes_of(seal::Rejection{{.id = prefix.id}, Drop::kForged}));
    if (prefix.kind == Kind::kRejection) return std::vector{genuine};
    return std::vector{with_bit_flipped(genuine, ++at % genuine.size()),
                       genuine.substr(0, at % genuine.size()), rejection, genuine, genuine};
  });
  Client tapped = client_through(tap);
  for (Token last = prize->token(), round = 0; round < 40; ++round) {
    Lease lease = tapped.acquire("secret-name", {.value = "secret-value"}).wait().value();
    EXPECT_EQ(lease.token(), ++last) << "no acquire ran twice";
    EXPECT_EQ(tapped.get("secret-name").wait()->holders.at(0).value, "secret-value");
    EXPECT_TRUE(lease.release().wait());
  }
  for (const Bytes& datagram : tap.overheard()) EXPECT_EQ(datagram.find("secret-"), Bytes::npos);
}

TEST_F(Attacks, NoByteOfAClientsDatagramsCanBeChanged) {
  const Wiretap tap(config, tapped_file);
  std::vector<Bytes> tampered;
  std::set<Kind> kinds;
  for (const Bytes& genuine : overhear_a_life(tap)) {
    if (!kinds.insert(kind_of(genuine)).second) continue;
    for (std::size_t at = 0; at < genuine.size(); ++at)
      tampered.push_back(with_bit_flipped(genuine, at));
  }
  EXPECT_THAT(kinds, testing::IsSupersetOf(
                         {Kind::kHello, Kind::kWelcome, Kind::kFromClient, Kind::kToClient}));

  const std::uint64_t before = drops_at(sequencer_member(0)).total();
  std::uint64_t sent = 0;
  for (const Bytes& datagram : tampered) {
    tap.spoof(datagram);
    ++sent;
    ASSERT_TRUE(eventually([&] { return drops_at(sequencer_member(0)).total() >= before + sent; }));
  }
}

TEST_F(Attacks, AClientsLifeReplayedToNewSequencersTakesNoLease) {
  const Wiretap tap(config, tapped_file);
  const std::vector<Bytes> life = overhear_a_life(tap);
  replace_both_sequencers();

  // They have never seen these, so they let them in: the lease machine is the last defence.
  const std::size_t heard = tap.overheard().size();
  ASSERT_TRUE(eventually([&] {
    for (const Bytes& datagram : life) tap.spoof(datagram);
    const std::vector<Bytes> all = tap.overheard();
    return std::any_of(all.begin() + heard, all.end(),
                       [](auto& each) { return kind_of(each) == Kind::kToClient; });
  }));
  EXPECT_EQ(client->acquire("printer").wait()->token(), prize->token() + 2);
}

TEST_F(Attacks, AReplayFromElsewhereDrawsNoMoreBytesThanItSends) {
  const Wiretap tap(config, tapped_file);
  Client tapped = client_through(tap);
  const auto large = client->acquire("large", {.value = std::string(256, 'v')}).wait();
  ASSERT_EQ(tapped.get("large").wait()->holder_count, 1);
  std::vector<Bytes> requests = tap.overheard();
  std::erase_if(requests, [](auto& each) { return kind_of(each) != Kind::kFromClient; });
  replace_both_sequencers();

  const std::uint8_t active = *await_health().active_sequencer();
  EXPECT_EQ(dropped_as(Drop::kForged, sequencer_member(active),
                       config.sequencers[active].client_address, requests),
            requests.size());
  for (const Bytes& answer : receive_all(stranger)) EXPECT_LT(answer.size(), requests[0].size());
}

TEST_F(Attacks, ANewSequencerNeedsNoHandshake) {
  const Wiretap tap(config, tapped_file);
  Client tapped = client_through(tap);
  Lease lease = tapped.acquire("printer", {.ttl = 10min}).wait().value();
  const auto hellos = [&] { return std::ranges::count(tap.overheard(), Kind::kHello, kind_of); };
  const auto before = hellos();
  replace_both_sequencers();
  EXPECT_TRUE(lease.renew().wait());
  EXPECT_EQ(hellos(), before);
}

TEST_F(Attacks, NoMessageOrOrderPassesUnderAnotherKeyOrTamperedWith) {
  const seal::Keyring ours = seal::read_keyring(config.cluster_key);
  const seal::Keyring another_clusters = seal::Keyring::generate();
  const seal::Keyring a_clients{{{1, seal::read_principal_key(config.client_key).secret}}, 1};

  for (const nopaxos::Node victim : {nopaxos::replica_node(0), nopaxos::sequencer_node(0)}) {
    const auto every_kind = [&](const seal::Keyring& keyring) {
      seal::PeerChannel server(keyring, nopaxos::replica_node(1)), tool(keyring, std::nullopt);
      std::vector<Bytes> all;
      for (const auto& message : one_of_each<nopaxos::Message>()) {
        server.seal(victim, wire::encode(charter_of(config)) + wire::encode(message),
                    all.emplace_back());
      }
      for (const Order& order : one_of_each<Order>()) {
        tool.seal(victim, wire::encode(Numbered<Order>{{}, order}), all.emplace_back());
      }
      return all;
    };
    std::vector<Bytes> tampered = every_kind(ours);
    for (Bytes& datagram : tampered)
      datagram = with_bit_flipped(datagram, sizeof(seal::PeerHeader) + 1);

    for (const auto& forgeries : {tampered, every_kind(another_clusters), every_kind(a_clients)}) {
      EXPECT_EQ(dropped_as(Drop::kForged, member_at(victim), address_of(member_at(victim), config),
                           forgeries),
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
    const net::UdpSocket ear(address_of(dead, config));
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
  EXPECT_EQ(dropped_as(Drop::kMisdirected, other, address_of(other, config), unicasts),
            unicasts.size());
  EXPECT_EQ(dropped_as(Drop::kMisdirected, sequencer, address_of(sequencer, config), stamps),
            stamps.size());
  EXPECT_EQ(dropped_as(Drop::kReplayed, other, address_of(other, config), stamps), stamps.size());
  EXPECT_THAT(receive_all(stranger), testing::IsEmpty());

  // A restarted replica has forgotten what it heard, so there the protocol is the defence.
  cluster->start(dead);
  replace_both_sequencers();
  cluster->kill(dead);
  cluster->start(dead);
  cluster->await(
      [&](const ClusterStatus& status) {
        for (const auto& old : {stamps, unicasts}) {
          for (const Bytes& datagram : old) stranger.send(address_of(dead, config), datagram);
        }
        return status.healthy();
      },
      60s);
}

TEST_F(Attacks, AnOrderToTakeOverCannotBeReplayed) {
  const ClusterStatus before = await_health();
  const std::uint8_t active = *before.active_sequencer();
  const Member standby = sequencer_member(1 - active);
  const nopaxos::SessionNumber session = before.sequencers[active]->status.session.number;
  Bytes order;
  seal::PeerChannel(seal::read_keyring(config.cluster_key), std::nullopt)
      .seal(node_of(standby), wire::encode(Numbered<Order>{{}, TakeOver{session}}), order);
  stranger.send(address_of(standby, config), order);
  cluster->await(
      [&](const ClusterStatus& status) { return status.active_sequencer() == standby.index; }, 60s);
  EXPECT_EQ(dropped_as(Drop::kReplayed, standby, address_of(standby, config), {order}), 1);
  for (const Bytes& report : receive_all(stranger)) EXPECT_LE(report.size(), order.size());
}

TEST_F(Attacks, AnotherVersionIsReportedAsSuch) {
  const Wiretap tap(config, tapped_file, [](Bytes datagram) {
    ++datagram[offsetof(seal::Prefix, version)];
    return std::vector{datagram};
  });
  const auto answer = client_through(tap).get("prize").wait();
  EXPECT_EQ(answer.failure().code, Failure::Code::kRejected);
  EXPECT_THAT(answer.failure().message,
              HasSubstr(fmt::format("speaks wire version {}", seal::kVersion + 1)));
}

}  // namespace
}  // namespace tidelock::server
