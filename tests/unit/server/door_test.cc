#include "server/sequencer/door.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/overloaded.h"
#include "seal/client_channel.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

using nopaxos::CallId;
using nopaxos::Refusal;
using testing::ElementsAre;
using testing::IsEmpty;

// One door, and one client that has shaken hands with it.
class AtTheDoor : public testing::Test, public Door::Outlet {
 protected:
  void SetUp() override {
    Bytes hello;
    client.hello(hello);
    door.from_client({address, hello}, now);
    door.from_client({address, hello_with_cookie}, now);
    ASSERT_TRUE(client.connected());
  }

  void send(const Bytes& messages) {
    Bytes datagram;
    client.seal(messages, datagram);
    door.from_client({address, datagram}, now);
  }
  static Bytes encoded_call(std::uint64_t id, const Bytes& body = "body") {
    return wire::encode(nopaxos::ToSequencer(nopaxos::Call{CallId{id}, body}));
  }
  void call(std::uint64_t id) { send(encoded_call(id)); }

  static Bytes certified_at(std::uint64_t slot) {
    nopaxos::ToClient certified;
    std::get<nopaxos::Certified>(certified).certificate.slot = {slot};
    return wire::encode(certified);
  }
  void prove(std::uint64_t slot) { door.from_core(Proof{certified_at(slot)}, now); }
  void answer(std::uint64_t id, const Bytes& body = "ok") {
    door.from_core(nopaxos::Output{connection, CallId{id}, body}, now);
  }

  // What the client has got since the last time, a line for each datagram.
  std::vector<std::string> heard() {
    door.flush();
    door.caught_up(now);
    return std::exchange(datagrams, {});
  }

  bool to_core(const nopaxos::Request& request) override {
    connection = request.caller.connection;
    if (core_has_room) passed.push_back(request.call.value);
    return core_has_room;
  }

  void to_client(const net::Datagram& datagram) override {
    EXPECT_EQ(datagram.peer, address);
    EXPECT_LE(datagram.bytes.size(), wire::kMaxDatagram);
    if (client.answer_challenge(datagram.bytes, hello_with_cookie)) return;
    Bytes plain;
    const auto messages = client.open(datagram.bytes, plain);
    if (!messages) return;
    std::vector<std::string> words;
    const Overloaded describe{
        [](nopaxos::Certified& it) { return fmt::format("slot {}", it.certificate.slot.value); },
        [](nopaxos::Answer& it) { return fmt::format("answer {}", it.call.value); },
        [](Refusal& it) {
          const bool standby = it.reason == Refusal::Reason::kStandby;
          return fmt::format("{} {}", standby ? "standby" : "overloaded", it.call.value);
        }};
    wire::decode_each<nopaxos::ToClient>(
        *messages, [&](auto& message) { words.push_back(std::visit(describe, message)); });
    datagrams.push_back(fmt::to_string(fmt::join(words, ", ")));
  }

  const seal::Keyring keyring = seal::Keyring::generate();
  const net::Address address = net::Address::resolve("127.0.0.1:5000");
  Throttle throttle;
  Door door{keyring, throttle, *this};
  seal::ClientChannel client{keyring.issue(seal::kFirstCredential)};
  Bytes hello_with_cookie;
  nopaxos::ConnectionId connection;
  Instant now{1h};
  bool core_has_room = true;
  std::vector<std::uint64_t> passed;
  std::vector<std::string> datagrams;
};

TEST_F(AtTheDoor, AnswersShareADatagramAndEachFollowsItsOwnProof) {
  send(encoded_call(1) + encoded_call(2) + encoded_call(3));
  prove(10);
  answer(1);
  answer(2);
  prove(11);
  answer(3);

  EXPECT_THAT(passed, ElementsAre(1, 2, 3));
  EXPECT_THAT(heard(), ElementsAre("slot 10, answer 1, answer 2, slot 11, answer 3"));
}

TEST_F(AtTheDoor, ASecondDatagramRepeatsTheProof) {
  send(encoded_call(1) + encoded_call(2));
  prove(10);
  answer(1, Bytes(nopaxos::kMaxOutputBody, 'x'));
  answer(2, Bytes(nopaxos::kMaxOutputBody, 'x'));

  EXPECT_THAT(heard(), ElementsAre("slot 10, answer 1", "slot 10, answer 2"));
}

TEST_F(AtTheDoor, ARetryIsHeldBackOnlyForAWhileSinceTheStampMayBeANoOp) {
  call(1);
  now += RecentCalls::kShortestHold / 2;
  call(1);
  EXPECT_THAT(passed, ElementsAre(1));

  now += RecentCalls::kShortestHold / 2;
  call(1);
  EXPECT_THAT(passed, ElementsAre(1, 1));
  EXPECT_EQ(door.counts().retries_held_back, 1);
}

TEST_F(AtTheDoor, WhenAnswersAreSlowRetriesAreHeldBackLongerButNotForEver) {
  prove(10);
  for (std::uint64_t id = 1; id <= 100; ++id) {
    call(id);
    now += 10s;
    answer(id);
  }
  passed.clear();
  call(101);
  now += RecentCalls::kLongestHold - 1ms;
  call(101);
  EXPECT_THAT(passed, ElementsAre(101));
  now += 1ms;
  call(101);
  EXPECT_THAT(passed, ElementsAre(101, 101));
}

TEST_F(AtTheDoor, NoRetryIsHeldBackAcrossASessionChange) {
  call(1);
  door.from_core(SessionChanged{}, now);
  call(1);
  EXPECT_THAT(passed, ElementsAre(1, 1));
}

TEST_F(AtTheDoor, ADeputyHoldsNoRetryBack) {
  door.from_core(SessionChanged{.ours = false}, now);
  call(1);
  call(1);
  EXPECT_THAT(passed, ElementsAre(1, 1));
}

TEST_F(AtTheDoor, ALostAnswerIsRepeatedFromMemoryWithItsOwnProof) {
  send(encoded_call(1) + encoded_call(2) + encoded_call(3));
  prove(10);
  answer(1);
  heard();

  prove(11);
  answer(2);
  call(1);
  answer(3);

  EXPECT_THAT(heard(), ElementsAre("slot 11, answer 2, slot 10, answer 1, slot 11, answer 3"));
  EXPECT_THAT(passed, ElementsAre(1, 2, 3));
}

TEST_F(AtTheDoor, ARetryThatWaitedAtTheSocketWhileItsAnswerLeftIsNotAnsweredAgain) {
  call(1);
  prove(10);
  answer(1);
  call(1);
  EXPECT_THAT(heard(), ElementsAre("slot 10, answer 1"));

  call(1);
  EXPECT_THAT(heard(), ElementsAre("slot 10, answer 1"));
}

TEST_F(AtTheDoor, ANewSessionIsAnnouncedOnlyToThoseWhoMayBeWaitingForIt) {
  const Bytes certified = certified_at(7);
  call(1);
  door.from_core(Announcement{certified}, now + 500ms);
  EXPECT_THAT(heard(), ElementsAre("slot 7"));

  door.from_core(Announcement{certified}, now + 1min);
  EXPECT_THAT(heard(), IsEmpty());
}

TEST_F(AtTheDoor, ARefusedCallMayComeAgainAtOnce) {
  core_has_room = false;
  call(1);
  core_has_room = true;
  call(1);
  door.from_core(Refused{connection, {CallId{1}, Refusal::Reason::kStandby}}, now);
  call(1);

  EXPECT_THAT(heard(), ElementsAre("overloaded 1, standby 1"));
  EXPECT_THAT(passed, ElementsAre(1, 1));
}

TEST_F(AtTheDoor, ADatagramWithOneBadCallIsDroppedWholeAndCounted) {
  send(encoded_call(1) + encoded_call(2).substr(0, 4));
  send(encoded_call(1) + encoded_call(0));
  send(encoded_call(1) + encoded_call(2, Bytes(nopaxos::kMaxRequestBody + 1, 'x')));
  door.from_client({address, "junk"}, now);

  EXPECT_THAT(passed, IsEmpty());
  EXPECT_THAT(heard(), IsEmpty());
  EXPECT_EQ(door.drops()[seal::Drop::kMalformed], 4);
}

TEST_F(AtTheDoor, NobodyGetsAnAnswerThatIsMeantForAStranger) {
  call(1);
  prove(10);
  const nopaxos::ConnectionId stranger{connection.low ^ 1,
                                       connection.high};  // It has our place in each table.
  door.from_core(nopaxos::Output{stranger, CallId{1}, "secret"}, now);
  call(1);
  EXPECT_THAT(heard(), IsEmpty());
}

}  // namespace
}  // namespace tidelock::server
