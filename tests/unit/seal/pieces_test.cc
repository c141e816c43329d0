// Messages that are too long for one datagram.
#include "seal/pieces.h"

#include "seal/peer_channel.h"
#include "unit/seal/connections.h"

namespace tidelock::seal {
namespace {

using nopaxos::replica_node;
using nopaxos::sequencer_node;
using testing::Each;
using testing::ElementsAre;
using testing::Le;
using testing::SizeIs;

Bytes text_of(std::size_t size) {
  Bytes text;
  for (std::size_t number = size; text.size() < size; ++number) text += std::to_string(number);
  return text.substr(0, size);
}

std::vector<Bytes> owned(const Datagrams& datagrams) {
  return {datagrams.begin(), datagrams.end()};
}

struct PeerPieces : testing::Test {
  PeerPieces() {
    heard(sequencer, sealed(replica, sequencer_node(0), "hello").at(0));
    heard(replica, sealed(sequencer, replica_node(0), "hello").at(0));
  }

  static std::vector<Bytes> sealed(PeerChannel& from, nopaxos::Node to, ByteView message,
                                   Cut cut = Cut::kAtFull) {
    Bytes out;
    return owned(from.seal(to, message, out, {}, cut));
  }

  std::string heard(PeerChannel& by, ByteView datagram) {
    const auto opened = by.open(datagram, {}, plain);
    if (std::holds_alternative<Incomplete>(opened)) return "incomplete";
    if (const auto* dropped = std::get_if<Dropped>(&opened)) return Bytes(name(dropped->why));
    last = std::get<FromPeer>(opened);
    return Bytes(last.message);
  }

  // As release 0.4.0 seals: its counters have no tag.
  Bytes from_release_0_4(nopaxos::Node from, nopaxos::Node to) {
    const PeerHeader header{.prefix = {.kind = Kind::kPeer, .id = 7},
                            .epoch = keyring.current,
                            .from = PeerChannel::party(from),
                            .to = PeerChannel::party(to),
                            .counter = 1};
    const std::array<std::uint64_t, 3> run{header.prefix.id, header.salt, header.from};
    const Key key = derive(*RoleKeys(keyring).keys.back().servers, "peer", {bytes_of(run)});
    Bytes out;
    encrypt(key, {.lane = header.to, .counter = 1}, bytes_of(header), "old", out);
    return out;
  }

  Keyring keyring = Keyring::generate();
  PeerChannel sequencer{keyring, sequencer_node(0)};
  PeerChannel replica{keyring, replica_node(0)};
  const Bytes longest = text_of(wire::kMaxMessage);
  Bytes plain;
  FromPeer last;
};

TEST_F(PeerPieces, EveryLengthArrivesInDatagramsThatFitTheSmallestMtuInEitherOrder) {
  for (std::size_t size = 1; size <= PeerChannel::kMaxPlain; ++size) {
    const Bytes message = text_of(size);
    std::vector datagrams = sealed(sequencer, replica_node(0), message);
    ASSERT_THAT(datagrams, Each(SizeIs(Le(wire::kFullDatagram))));
    ASSERT_EQ(datagrams.size(), size > PeerChannel::kFullPlain ? 2 : 1);
    if (size % 2 == 0) std::ranges::reverse(datagrams);
    if (datagrams.size() == 2) {
      ASSERT_EQ(heard(replica, datagrams.front()), "incomplete");
    }
    ASSERT_EQ(heard(replica, datagrams.back()), message);
  }
}

TEST_F(PeerPieces, EvenPiecesHaveOneSize) {
  const std::vector datagrams = sealed(sequencer, replica_node(0), longest, Cut::kEvenly);
  EXPECT_EQ(datagrams.at(0).size(), datagrams.at(1).size());
  EXPECT_EQ(heard(replica, datagrams[0]), "incomplete");
  EXPECT_EQ(heard(replica, datagrams[1]), longest);
}

TEST_F(PeerPieces, APieceJoinsNoOtherMessagesAndLostOnesDoNotPileUp) {
  for (int lost = 0; lost < 10'000; ++lost) {
    ASSERT_EQ(heard(replica, sealed(sequencer, replica_node(0), longest).at(lost % 2)),
              "incomplete");
  }
  const std::vector datagrams = sealed(sequencer, replica_node(0), longest);
  EXPECT_EQ(heard(replica, datagrams[0]), "incomplete");
  EXPECT_EQ(heard(replica, datagrams[1]), longest);
  EXPECT_EQ(heard(replica, datagrams[0]), "replayed");
}

TEST_F(PeerPieces, AChangedPieceIsRefusedAndDoesNotSpoilTheRealOne) {
  const std::vector datagrams = sealed(sequencer, replica_node(0), longest);
  EXPECT_EQ(heard(replica, datagrams[0]), "incomplete");
  for (const Piece piece : {Piece::kWhole, Piece::kFirst}) {
    Bytes changed = datagrams[1];
    changed[offsetof(Prefix, kind)] = static_cast<char>(marked(Kind::kPeer, piece));
    EXPECT_EQ(heard(replica, changed), "forged");
  }
  EXPECT_EQ(heard(replica, datagrams[1]), longest);
}

TEST_F(PeerPieces, APeerThatGoesBackTo04GetsWholeMessagesAgain) {
  const auto stamps = [&] {
    Bytes out;
    return sequencer.seal_for_replicas(longest, out).size();
  };
  EXPECT_EQ(stamps(), 2);
  EXPECT_THAT(sealed(sequencer, replica_node(1), longest), SizeIs(3)) << "it was never heard";

  ASSERT_EQ(heard(sequencer, from_release_0_4(replica_node(1), sequencer_node(0))), "old");
  EXPECT_THAT(sealed(sequencer, replica_node(1), longest), SizeIs(1));
  EXPECT_EQ(stamps(), 3);

  ASSERT_EQ(heard(sequencer, from_release_0_4(replica_node(0), sequencer_node(0))), "old");
  EXPECT_THAT(sealed(sequencer, replica_node(0), longest), SizeIs(1));
  EXPECT_EQ(stamps(), 1);
}

TEST_F(PeerPieces, AnOperatorThatHearsAPiecePaysForTwoFromThenOn) {
  PeerChannel tool(keyring, std::nullopt);
  const std::vector first = sealed(tool, replica_node(0), "chunk?");
  ASSERT_THAT(first, ElementsAre(SizeIs(wire::kFullDatagram)));
  ASSERT_EQ(heard(replica, first[0]), "chunk?");
  EXPECT_EQ(last.wire_bytes, wire::kFullDatagram);
  Bytes out;
  EXPECT_EQ(heard(tool, replica.seal_for_operator(last, longest, out).at(0)), "incomplete");

  const std::vector second = sealed(tool, replica_node(0), "chunk?");
  ASSERT_THAT(second, ElementsAre(SizeIs(wire::kFullDatagram), SizeIs(wire::kFullDatagram)));
  EXPECT_EQ(heard(replica, second[0]), "incomplete");
  ASSERT_EQ(heard(replica, second[1]), "chunk?");
  EXPECT_EQ(last.wire_bytes, 2 * wire::kFullDatagram);
  const std::vector report = owned(replica.seal_for_operator(last, longest, out));
  EXPECT_EQ(heard(tool, report.at(0)), "incomplete");
  EXPECT_EQ(heard(tool, report.at(1)), longest);
}

using ClientPieces = Connections;

TEST_F(ClientPieces, EveryLengthArrivesBothWaysAndBothPiecesAreAsUrgent) {
  for (std::size_t size = 1; size <= wire::kMaxMessage; ++size) {
    const Bytes messages = text_of(size);
    const bool urgent = size % 3 == 0;
    Bytes out;
    ada.mark_next(urgent);
    std::vector calls = owned(ada.seal(messages, out));
    std::vector replies = owned(gate.seal(caller.connection, messages, out).value().datagrams);
    for (std::vector<Bytes>* datagrams : {&calls, &replies}) {
      ASSERT_THAT(*datagrams, Each(SizeIs(Le(wire::kFullDatagram))));
      ASSERT_LE(datagrams->size(), size > wire::kFullMessage ? 2 : 1);
      if (size % 2 == 0) std::ranges::reverse(*datagrams);
    }
    for (const Bytes& call : calls) {
      ASSERT_EQ(peek<FromClientHeader>(call)->counter % 2, urgent ? 1 : 0);
      ASSERT_EQ(knock(gate, call), &call == &calls.back() ? messages : "incomplete");
    }
    for (const Bytes& reply : replies) {
      ASSERT_EQ(ada.open(reply, plain).value_or(""), &reply == &replies.back() ? messages : "");
    }
  }
}

TEST_F(ClientPieces, AClientInDoubtSendsBothFormsUntilItHearsAFrontend) {
  const Bytes messages = text_of(wire::kMaxMessage);
  Bytes out;
  ada.doubt_frontend();
  const std::vector both = owned(ada.seal(messages, out));
  ASSERT_THAT(both, SizeIs(3));
  EXPECT_EQ(peek_prefix(both[2])->kind, Kind::kFromClient);
  EXPECT_EQ(knock(gate, both[2]), messages);

  ASSERT_TRUE(ada.open(reply_from(gate), plain));
  EXPECT_THAT(ada.seal(messages, out), SizeIs(2));
}

}  // namespace
}  // namespace tidelock::seal
