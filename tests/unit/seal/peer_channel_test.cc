#include "seal/peer_channel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidelock::seal {
namespace {

using nopaxos::replica_node;
using nopaxos::sequencer_node;

struct Peers : testing::Test {
  static Bytes sealed(PeerChannel& from, nopaxos::Node to, ByteView message = "message") {
    Bytes out;
    from.seal(to, message, out);
    return out;
  }

  // The message, or else the name of the reason for dropping it.
  std::string heard(PeerChannel& by, ByteView datagram) {
    const auto opened = by.open(datagram, now += 1ms, plain);
    if (const auto* peer = std::get_if<FromPeer>(&opened)) return std::string(peer->message);
    if (const auto* complaint = std::get_if<Complaint>(&opened)) return complaint->explain();
    rejection = std::get<Dropped>(opened).rejection;
    return std::string(name(std::get<Dropped>(opened).why));
  }

  Keyring keyring = Keyring::generate();
  PeerChannel sequencer{keyring, sequencer_node(0)};
  PeerChannel replica{keyring, replica_node(0)};
  PeerChannel other_replica{keyring, replica_node(1)};
  PeerChannel tool{keyring, std::nullopt};
  Instant now;
  Bytes plain;
  Bytes rejection;
};

TEST_F(Peers, AMessageIsHiddenAndNamesItsSender) {
  const Bytes datagram = sealed(sequencer, replica_node(0));
  EXPECT_EQ(datagram.find("message"), Bytes::npos);
  EXPECT_EQ(std::get<FromPeer>(replica.open(datagram, now, plain)).from, sequencer_node(0));
}

TEST_F(Peers, AStampIsSealedOnceForAllReplicasAndForNoSequencer) {
  Bytes stamp;
  sequencer.seal_for_replicas(Bytes(wire::kFullMessage, 's'), stamp);
  EXPECT_LE(stamp.size(), wire::kFullDatagram);
  EXPECT_EQ(heard(replica, stamp), Bytes(wire::kFullMessage, 's'));
  EXPECT_EQ(heard(other_replica, stamp), Bytes(wire::kFullMessage, 's'));
  EXPECT_EQ(heard(sequencer, stamp), "misdirected");
}

TEST_F(Peers, ReorderingIsToleratedButNotReplayOrReflection) {
  const Bytes first = sealed(sequencer, replica_node(0));
  const Bytes second = sealed(sequencer, replica_node(0));
  EXPECT_EQ(heard(replica, second), "message");
  EXPECT_EQ(heard(replica, first), "message");
  EXPECT_EQ(heard(replica, first), "replayed");
  EXPECT_EQ(heard(other_replica, first), "misdirected");
  EXPECT_EQ(heard(sequencer, first), "misdirected");

  for (int i = 0; i < 2000; ++i) heard(replica, sealed(sequencer, replica_node(0)));
  EXPECT_EQ(heard(replica, second), "replayed");
}

TEST_F(Peers, NoBitCanBeChangedAndNoByteCutOff) {
  const Bytes datagram = sealed(sequencer, replica_node(0));
  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes changed = datagram;
    changed[bit / 8] ^= 1 << bit % 8;
    EXPECT_NE(heard(replica, changed), "message") << bit;
    EXPECT_NE(heard(replica, datagram.substr(0, bit / 8)), "message") << bit;
  }
  EXPECT_EQ(heard(replica, datagram), "message");
}

TEST_F(Peers, ARestartedServerSealsUnderANewKey) {
  PeerChannel restarted(keyring, sequencer_node(0));
  const Bytes before = sealed(sequencer, replica_node(0));
  const Bytes after = sealed(restarted, replica_node(0));
  EXPECT_NE(before.substr(sizeof(PeerHeader), 7), after.substr(sizeof(PeerHeader), 7));
  EXPECT_EQ(heard(replica, before), "message");
  EXPECT_EQ(heard(replica, after), "message");
}

TEST_F(Peers, AnotherClustersServerGetsNoAnswerAndItsOperatorAnExplanation) {
  PeerChannel foreign_server(Keyring::generate(), sequencer_node(0));
  EXPECT_EQ(heard(replica, sealed(foreign_server, replica_node(0))), "forged");
  EXPECT_EQ(rejection, "");

  PeerChannel foreign_tool(Keyring::generate(), std::nullopt);
  EXPECT_EQ(heard(replica, sealed(foreign_tool, replica_node(0))), "forged");
  const Bytes answer = rejection;
  EXPECT_THAT(heard(foreign_tool, answer), testing::HasSubstr("does not accept this key"));
  EXPECT_EQ(heard(replica, answer), "misdirected");
  EXPECT_EQ(rejection, "");
}

TEST_F(Peers, OnlyAServerOfOurClusterWithAnOlderFileIsBehind) {
  const auto is_behind = [&](PeerChannel& server, PeerChannel& asker) {
    EXPECT_EQ(heard(server, sealed(asker, replica_node(0))), "unknown_epoch");
    return std::get<Complaint>(asker.open(rejection, now, plain)).is_behind;
  };
  keyring.add_key();
  keyring.use_newest_key();
  keyring.drop_older_keys();
  PeerChannel new_tool(keyring, std::nullopt), new_replica(keyring, replica_node(0));
  PeerChannel foreign_replica(Keyring::generate(), replica_node(0));

  EXPECT_TRUE(is_behind(replica, new_tool));
  EXPECT_FALSE(is_behind(new_replica, tool));
  EXPECT_FALSE(is_behind(foreign_replica, new_tool));
}

TEST_F(Peers, AnOperatorAsksAtFullSizeAndTakesNoAnswerMeantForAnother) {
  const Bytes question = sealed(tool, replica_node(0), "status?");
  EXPECT_EQ(question.size(), wire::kFullDatagram);
  const auto asked = std::get<FromPeer>(replica.open(question, now, plain));
  EXPECT_EQ(asked.message, "status?");
  EXPECT_EQ(asked.from, std::nullopt);

  Bytes answer;
  replica.seal_for_operator(asked, "fine", answer);
  PeerChannel later_tool(keyring, std::nullopt);
  EXPECT_EQ(heard(tool, answer), "fine");
  EXPECT_EQ(heard(later_tool, answer), "misdirected");
}

TEST_F(Peers, ServersOneStageApartInARotationStillHearEachOther) {
  PeerChannel thief(keyring, sequencer_node(0));
  const auto roll_out = [&] {
    for (PeerChannel* channel : {&sequencer, &replica}) {
      channel->rekey(keyring);
      EXPECT_EQ(heard(replica, sealed(sequencer, replica_node(0))), "message");
      EXPECT_EQ(heard(sequencer, sealed(replica, sequencer_node(0))), "message");
    }
  };
  keyring.add_key();
  roll_out();
  keyring.use_newest_key();
  roll_out();
  keyring.drop_older_keys();
  roll_out();
  EXPECT_EQ(heard(replica, sealed(thief, replica_node(0))), "unknown_epoch");
}

TEST_F(Peers, AServerThatStartsWithARetiredKeyIsNotHeardAndStopsHearingThatKey) {
  PeerChannel thief(keyring, replica_node(0));
  keyring.add_key();
  keyring.use_newest_key();
  PeerChannel stale(keyring, sequencer_node(0)), stale_tool(keyring, std::nullopt);
  keyring.drop_older_keys();
  replica.rekey(keyring);

  EXPECT_EQ(heard(replica, sealed(stale, replica_node(0))), "unknown_epoch");
  EXPECT_EQ(heard(replica, sealed(stale_tool, replica_node(0))), "message");
  EXPECT_EQ(heard(stale, sealed(thief, sequencer_node(0))), "message");
  EXPECT_EQ(heard(stale, sealed(replica, sequencer_node(0))), "message");
  EXPECT_EQ(heard(stale, sealed(thief, sequencer_node(0))), "unknown_epoch");

  stale.rekey(keyring);
  EXPECT_EQ(heard(replica, sealed(stale, replica_node(0))), "message");
}

TEST_F(Peers, WhoeverHasOnlyRetiredKeysStopsTakingThemAtTheFirstAnswer) {
  std::vector<Keyring> old_files;
  for (int rotation = 0; rotation < 2; ++rotation) {
    for (const auto step :
         {&Keyring::add_key, &Keyring::use_newest_key, &Keyring::drop_older_keys}) {
      old_files.push_back(keyring);
      (keyring.*step)();
    }
  }
  replica.rekey(keyring);

  for (const Keyring& old : old_files) {
    for (const auto self : {std::optional(sequencer_node(0)), std::optional<nopaxos::Node>()}) {
      PeerChannel stale(old, self);
      const Bytes datagram = sealed(stale, replica_node(0), "");
      rejection.clear();
      if (heard(replica, datagram).empty()) continue;  // An operator that uses the newest key.
      EXPECT_LE(rejection.size(), datagram.size());
      heard(stale, Bytes(rejection));
      EXPECT_EQ(stale.oldest_key(), std::min<Epoch>(old.keys.back().epoch + 1, 3));
    }
  }
}

TEST_F(Peers, ARetiredKeyProvesNothingAboutItsSuccessor) {
  PeerChannel thief(keyring, replica_node(1));
  keyring.add_key();
  keyring.use_newest_key();
  keyring.drop_older_keys();
  replica.rekey(keyring);
  sequencer.rekey(keyring);
  ASSERT_EQ(heard(replica, sealed(thief, replica_node(0))), "unknown_epoch");
  ASSERT_GT(rejection.size(), sizeof(Rejection));

  const auto id = peek<Prefix>(sealed(sequencer, replica_node(0)))->id;
  const Rejection forged{{.id = id}, Drop::kUnknownEpoch};
  heard(sequencer, Bytes(bytes_of(forged)) + rejection.substr(sizeof forged));
  EXPECT_EQ(heard(sequencer, sealed(replica, sequencer_node(0))), "message");
}

TEST_F(Peers, AServerThatWasAwayDuringARetirementIsNotHeardUntilItHasTheFile) {
  keyring.add_key();
  keyring.use_newest_key();
  PeerChannel proxy(keyring, nopaxos::proxy_node(0));
  replica.rekey(keyring);
  EXPECT_EQ(heard(replica, sealed(proxy, replica_node(0))), "message");
  keyring.drop_older_keys();
  replica.rekey(keyring);
  for (int i = 0; i < 60; ++i, now += 1s) {
    EXPECT_EQ(heard(replica, sealed(proxy, replica_node(0))), "message");
  }

  EXPECT_TRUE(replica.heard_lately(now + 28s) == std::vector{nopaxos::proxy_node(0)});

  now += 1min;
  EXPECT_EQ(heard(replica, sealed(proxy, replica_node(0))), "unknown_epoch");
  EXPECT_TRUE(replica.heard_lately(now).empty());
  proxy.rekey(keyring);
  EXPECT_EQ(heard(replica, sealed(proxy, replica_node(0))), "message");
}

TEST_F(Peers, AServerIsHeardThroughARetirementThoughItHadNotYetSpokenUnderTheNewKey) {
  EXPECT_EQ(heard(replica, sealed(other_replica, replica_node(0))), "message");
  keyring.add_key();
  keyring.use_newest_key();
  replica.rekey(keyring);
  other_replica.rekey(keyring);
  keyring.drop_older_keys();
  replica.rekey(keyring);
  replica.rekey(keyring);
  EXPECT_EQ(heard(replica, sealed(other_replica, replica_node(0))), "message");
}

TEST_F(Peers, OnlyARetirementMakesAServerRefuseOneOfItsKeys) {
  for (const auto step : {&Keyring::add_key, &Keyring::use_newest_key, &Keyring::drop_older_keys}) {
    EXPECT_EQ(replica.oldest_key(), 1);
    replica.rekey(keyring);
    (keyring.*step)();
    sequencer.rekey(keyring);
    EXPECT_EQ(heard(replica, sealed(sequencer, replica_node(0))), "message");
  }
  EXPECT_EQ(replica.oldest_key(), 2);
}

TEST_F(Peers, ForgetAClusterKeyThoughAnotherGetsItsNumber) {
  const auto rotated = [&] {
    Keyring next = keyring;
    next.add_key();
    next.use_newest_key();
    return next;
  };
  const Keyring abandoned = rotated(), fresh = rotated();
  PeerChannel thief(abandoned, sequencer_node(0));
  for (PeerChannel* channel : {&sequencer, &replica}) channel->rekey(abandoned);
  ASSERT_EQ(heard(replica, sealed(thief, replica_node(0))), "message");
  ASSERT_EQ(heard(replica, sealed(sequencer, replica_node(0))), "message");

  for (PeerChannel* channel : {&sequencer, &replica}) channel->rekey(fresh);
  EXPECT_EQ(heard(replica, sealed(thief, replica_node(0))), "forged");
  EXPECT_EQ(heard(replica, sealed(sequencer, replica_node(0))), "message");
}

}  // namespace
}  // namespace tidelock::seal
