// Attacks on what clients and the sequencers say to each other.
#include <set>

#include "processes/attacks.h"

namespace tidelock::server {
namespace {

using seal::Kind;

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
  EXPECT_THAT(kinds, testing::IsSupersetOf({Kind::kHello, Kind::kChallenge, Kind::kWelcome,
                                            Kind::kFromClient, Kind::kToClient}));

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
  // It is the first token of the new session.
  const ClusterStatus status = await_health();
  const nopaxos::Date opened = status.replicas[*status.leader()]->status.session.resumed;
  EXPECT_EQ(client->acquire("printer").wait()->token(), opened.value + 1);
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
                       config.sequencers[active].client_address.resolve(), requests),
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
