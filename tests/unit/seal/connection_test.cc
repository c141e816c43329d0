#include <set>

#include <random>

#include "unit/seal/connections.h"

namespace tidelock::seal {
namespace {

TEST_F(Connections, ANewSequencerNeedsNoHandshakeAndRepeatsNoNonce) {
  const nopaxos::Caller before = caller;
  Gate fresh(keyring);
  EXPECT_EQ(reply_from(fresh), "");
  EXPECT_EQ(knock(fresh, request_of(ada)), "request");
  EXPECT_EQ(caller, before);

  std::set<Bytes> nonces;
  for (int i = 0; i < 100; ++i) {
    const Bytes reply = reply_from(i % 2 == 0 ? gate : fresh);
    EXPECT_EQ(ada.open(reply, plain), "reply");
    EXPECT_TRUE(nonces.insert(reply.substr(sizeof(Prefix), sizeof(Nonce))).second);
  }
}

TEST_F(Connections, AReplayCannotRedirectRepliesEvenAtANewSequencer) {
  const Bytes captured = request_of(ada);
  Gate fresh(keyring);
  EXPECT_EQ(knock(fresh, captured, "elsewhere"), "forged");
  EXPECT_EQ(knock(gate, captured, "elsewhere"), "forged");
  EXPECT_EQ(knock(gate, captured), "request");
  EXPECT_EQ(knock(gate, captured), "replayed");
  EXPECT_EQ(gate.seal(caller.connection, "reply", plain).value().source, "home");
  EXPECT_EQ(fresh.connections(), 0);
}

TEST_F(Connections, ThoseThatHaveLeftAreSoonNoLongerCounted) {
  ClientChannel bob{key};
  shake_hands(bob);
  knock(gate, request_of(bob));
  const Instant bob_left_at = now;
  for (; now < bob_left_at + 1min; now += 700ms) {
    knock(gate, request_of(ada));
    if (now < bob_left_at + 10s || now > bob_left_at + 20s) {
      EXPECT_EQ(gate.recent_connections(now), now < bob_left_at + 10s ? 2 : 1);
    }
  }
  EXPECT_EQ(gate.recent_connections(now + 20s), 0);

  now += 1h;
  knock(gate, request_of(bob));
  EXPECT_EQ(gate.recent_connections(now), 1);
}

TEST_F(Connections, AClientThatMovesShakesHandsAgainAndKeepsItsIdentity) {
  const nopaxos::Caller before = caller;
  const Bytes straggler = request_of(ada);
  knock(gate, request_of(ada), "away");
  ada.open(answer, plain);
  ASSERT_TRUE(ada.wants_hello());

  shake_hands(ada, "away");
  EXPECT_EQ(knock(gate, request_of(ada), "away"), "request");
  EXPECT_EQ(caller, before);
  EXPECT_EQ(knock(gate, straggler), "request");
  EXPECT_EQ(gate.seal(caller.connection, "reply", plain).value().source, "away");
}

TEST_F(Connections, JunkCannotHideFromAClientThatItHasMoved) {
  Bytes forged = request_of(ada);
  forged.back() ^= 1;
  Bytes of_another_version = forged;
  ++of_another_version[offsetof(Prefix, version)];
  for (const Bytes& junk : {forged, of_another_version}) {
    for (int i = 0; i < 10'000; ++i) knock(gate, junk, "elsewhere");
  }
  ASSERT_EQ(answer, "") << "other rejections are still rationed";

  knock(gate, request_of(ada), "away");
  ada.open(answer, plain);
  EXPECT_TRUE(ada.wants_hello());
}

TEST_F(Connections, NothingCanBeReflectedOrTamperedWith) {
  ClientChannel bob(key);
  const Bytes hello = hello_with_cookie(bob, gate);
  const Bytes request = request_of(ada), reply = reply_from(gate);
  ASSERT_EQ(knock(gate, hello_with_cookie(bob, gate)), "welcome");
  const Bytes welcome = answer;
  ASSERT_EQ(knock(gate, hello_of(bob)), "challenge");
  const Bytes challenge = answer;
  const auto each_change = [](const Bytes& datagram, auto try_it) {
    for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
      Bytes changed = datagram;
      changed[bit / 8] ^= 1 << bit % 8;
      try_it(changed);
      try_it(datagram.substr(0, bit / 8));
    }
  };
  each_change(hello, [&](ByteView bad) { EXPECT_NE(knock(gate, bad), "welcome"); });
  each_change(challenge, [&](ByteView bad) { EXPECT_FALSE(bob.answer_challenge(bad, plain)); });
  each_change(request, [&](ByteView bad) { EXPECT_NE(knock(gate, bad), "request"); });
  each_change(reply, [&](ByteView bad) { EXPECT_FALSE(ada.open(bad, plain)); });
  each_change(welcome, [&](ByteView bad) { bob.open(bad, plain); });
  EXPECT_FALSE(bob.connected());
  EXPECT_EQ(knock(gate, reply), "misdirected");
  EXPECT_FALSE(ada.open(request, plain));
  EXPECT_EQ(gate.connections(), 1);
}

TEST_F(Connections, AnotherHolderOfTheSameKeyCanNeitherListenNorPoseAsTheSequencer) {
  ClientChannel bob(key);
  const Hello hello = *peek<Hello>(hello_with_cookie(bob, gate));
  const auto bobs = std::bit_cast<PublicKey>(hello.client);
  const KeyPair mallory(random_key());
  ASSERT_EQ(knock(gate, bytes_of(hello)), "welcome");

  for (const PublicKey& other : {bobs, key.sequencers}) {
    const Key guess = welcome_key(key.secret, *mallory.agree(other), bobs);
    const auto header = *peek<ToClientHeader>(answer);
    EXPECT_FALSE(decrypt(guess, header.nonce, sizeof header, answer, plain));
    Bytes fake;
    encrypt(guess, header.nonce, bytes_of(header), bytes_of(Grant{}), fake);
    bob.open(fake, plain);
    EXPECT_FALSE(bob.connected());
  }
}

// With a retired cluster key, an offline search can match 64 bits of a client's id. The present key
// stands in for that search here: it gives what a welcome would give for such a public key.
TEST_F(Connections, AClientWhoseIdIsHalfTheSameIsAnotherCallerAndGetsOnlyItsOwnReplies) {
  const nopaxos::Caller adas = caller;
  const nopaxos::Caller twin{{adas.connection.low, ~adas.connection.high}, adas.credential};
  const Key twins_key =
      derive(keyring.keys[0].share().proxies.value(), "connection", {bytes_of(twin), "away"});
  const auto from_twin = [&](std::uint64_t id_high) {
    const FromClientHeader header{{.kind = Kind::kFromClient, .id = twin.connection.low},
                                  key.epoch,
                                  1,
                                  kPiecesTag + 1000,
                                  id_high};
    Bytes datagram;
    encrypt(twins_key, {.counter = header.counter}, bytes_of(header), "decoy", datagram);
    return datagram;
  };
  EXPECT_EQ(knock(gate, from_twin(adas.connection.high), "away"), "forged");
  EXPECT_EQ(knock(gate, from_twin(twin.connection.high), "away"), "decoy");
  EXPECT_NE(caller, adas);
  EXPECT_FALSE(ada.open(reply_from(gate), plain));

  EXPECT_EQ(gate.seal(adas.connection, "reply", plain).value().source, "home");
  EXPECT_EQ(knock(gate, request_of(ada)), "request") << "the twin's counter is not ada's";
}

TEST_F(Connections, AKeyCannotPassForAnotherPrincipals) {
  PrincipalKey doctored = key;
  ++doctored.credential;
  ClientChannel mallory(doctored);
  EXPECT_EQ(knock(gate, hello_of(mallory)), "forged");
}

TEST_F(Connections, AWrongKeyAndAWrongVersionAreEachExplained) {
  ClientChannel stranger(Keyring::generate().issue(kFirstCredential));
  shake_hands(stranger);
  EXPECT_THAT(stranger.complaint()->explain(), HasSubstr("does not accept this key"));

  Bytes hello = hello_of(stranger);
  ++hello[offsetof(Prefix, version)];
  EXPECT_EQ(knock(gate, hello), "other_version");
  answer[offsetof(Prefix, version)] = 7;
  stranger.open(answer, plain);
  EXPECT_THAT(stranger.complaint()->explain(), HasSubstr("speaks wire version 7"));
}

TEST_F(Connections, AForgedRejectionCannotBreakAWorkingClient) {
  ada.open(bytes_of(Rejection{{.id = 42}, Drop::kForged}), plain);
  EXPECT_FALSE(ada.complaint());

  ada.open(bytes_of(Rejection{{.id = caller.connection.low}, Drop::kForged}), plain);
  EXPECT_EQ(knock(gate, request_of(ada)), "request");
  EXPECT_EQ(ada.open(reply_from(gate), plain), "reply");
  EXPECT_FALSE(ada.complaint());
}

// A client that gets no answers changes its port, so this happens in every outage.
TEST_F(Connections, OnlyARejectedHelloBlamesTheKey) {
  const auto reject_as_forged = [&](ByteView datagram) {
    ada.open(bytes_of(Rejection{{.id = peek_prefix(datagram)->id}, Drop::kForged}), plain);
  };
  reject_as_forged(request_of(ada));
  EXPECT_TRUE(ada.wants_hello());
  EXPECT_FALSE(ada.complaint());

  reject_as_forged(hello_of(ada));
  EXPECT_TRUE(ada.complaint());
  EXPECT_EQ(ada.open(reply_from(gate), plain), "reply");
  EXPECT_FALSE(ada.wants_hello());
}

TEST_F(Connections, AGateWhoseKeysAreAllRetiredBlamesNoClientThatHasTheNewOne) {
  keyring.add_key();
  keyring.use_newest_key();
  gate.set_oldest_key(keyring.current);
  EXPECT_EQ(knock(gate, request_of(ada)), "unknown_epoch");

  ada.rekey(keyring.issue(kFirstCredential));
  EXPECT_EQ(knock(gate, hello_of(ada)), "unknown_epoch");
  EXPECT_EQ(answer, "");
}

TEST_F(Connections, AClientMovesToARotatedKeyWithoutAPause) {
  const nopaxos::Caller before = caller;
  keyring.add_key();
  keyring.use_newest_key();
  gate.rekey(keyring);
  const Bytes under_old_key = request_of(ada);
  EXPECT_EQ(knock(gate, request_of(ada)), "request");
  const Bytes late_reply = reply_from(gate);
  EXPECT_TRUE(std::get<FromClient>(gate.open(request_of(ada), "home", now, plain)).old_key);
  ada.rekey(keyring.issue(kFirstCredential));
  EXPECT_FALSE(ada.ready());
  shake_hands(ada);
  EXPECT_EQ(ada.open(late_reply, plain), "reply");

  keyring.drop_older_keys();
  gate.rekey(keyring);
  EXPECT_EQ(knock(gate, under_old_key), "unknown_epoch");
  EXPECT_EQ(knock(gate, request_of(ada)), "request");
  EXPECT_EQ(caller, before);
  EXPECT_EQ(ada.open(reply_from(gate), plain), "reply");
}

TEST_F(Connections, EndWithTheirClusterKeyThoughAnotherGetsItsNumber) {
  Keyring abandoned = keyring;
  abandoned.add_key();
  abandoned.use_newest_key();
  gate.rekey(abandoned);
  ada.rekey(abandoned.issue(kFirstCredential));
  shake_hands(ada);
  ASSERT_EQ(knock(gate, request_of(ada)), "request");

  keyring.add_key();
  gate.rekey(keyring);
  EXPECT_EQ(knock(gate, request_of(ada)), "forged");
  EXPECT_EQ(reply_from(gate), "");
}

TEST_F(Connections, AClientThatIsGivenABadKeyGoesOnWithTheOneThatWorks) {
  ada.rekey(Keyring::generate().issue(kFirstCredential));
  shake_hands(ada);
  ASSERT_TRUE(ada.ready());
  EXPECT_EQ(knock(gate, request_of(ada)), "request");
}

TEST_F(Connections, AClientGoesOnWithItsOldKeyWhileItsHellosAreRationed) {
  Gate rationed(keyring, [](nopaxos::Credential, Instant) { return false; });
  keyring.add_key();
  keyring.use_newest_key();
  rationed.rekey(keyring);
  ada.rekey(keyring.issue(kFirstCredential));
  for (int i = 0; i < 4; ++i) {
    ASSERT_FALSE(ada.ready());
    ASSERT_NE(knock(rationed, hello_with_cookie(ada, rationed)), "welcome");
  }
  ASSERT_TRUE(ada.ready());
  EXPECT_EQ(knock(rationed, request_of(ada)), "request");
  EXPECT_TRUE(ada.wants_hello());
}

// The old key may be out of force, and a call under it would then be denied.
TEST_F(Connections, HellosToADeadFrontendDoNotSendAClientBackToItsOldKey) {
  ada.rekey(keyring.issue(kFirstCredential + 1));
  for (int i = 0; i < 100; ++i) hello_of(ada);
  EXPECT_FALSE(ada.ready());
}

// How many are still there, of `count` connections that came `gap` apart.
std::size_t kept_of(std::size_t count, Duration gap) {
  ConnectionTable table;
  std::mt19937_64 random(1);
  Instant now(1h);
  for (std::size_t i = 0; i < count; ++i) table.note_heard(table.add({random(), i}), now += gap);
  random.seed(1);
  std::size_t kept = 0;
  for (std::size_t i = 0; i < count; ++i) kept += table.find({random(), i}) != nullptr ? 1 : 0;
  EXPECT_EQ(kept, table.size());
  return kept;
}

TEST(ConnectionTable, LosesNoConnectionAsItGrows) { EXPECT_EQ(kept_of(50'000, 10us), 50'000); }

// A connection that is forgotten loses its replay window.
TEST(ConnectionTable, ASmallTableGrowsRatherThanForgetAConnectionOfAFullSet) {
  ConnectionTable table;
  const auto id = [](std::uint64_t i) { return nopaxos::ConnectionId{i << 44}; };
  for (std::uint64_t i = 1; i <= 100; ++i) table.note_heard(table.add(id(i)), Instant(i * 1s));
  for (std::uint64_t i = 1; i <= 100; ++i) EXPECT_TRUE(table.find(id(i))) << i;
}

TEST(ConnectionTable, HoldsAMillionClientsButDoesNotGrowForThoseThatCameAndWent) {
  EXPECT_GT(kept_of(1'000'000, 10us), 990'000);
  EXPECT_LE(kept_of(600'000, 10ms), 1 << 19);
}

TEST(ConnectionTable, AFullSetForgetsWhoeverWasSilentLongest) {
  ConnectionTable table;
  for (std::uint64_t id = 1; id <= 8; ++id) table.add({id}).heard_at = Instant(id * 1s);
  table.find({1})->heard_at = Instant(9s);
  table.add({9});
  EXPECT_TRUE(table.find({1}) && table.find({9}));
  EXPECT_FALSE(table.find({2}));
  EXPECT_EQ(table.size(), 8);
}

}  // namespace
}  // namespace tidelock::seal
