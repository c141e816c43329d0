// A gate, and a client that has shaken hands with it.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "seal/client_channel.h"
#include "seal/gate.h"
#include "seal/handshake.h"

namespace tidelock::seal {

using testing::HasSubstr;

inline Bytes hello_of(ClientChannel& client) {
  Bytes out;
  client.hello(out);
  return out;
}

inline Bytes request_of(ClientChannel& client) {
  Bytes out;
  client.seal("request", out);
  return out;
}

struct Connections : testing::Test {
  // The messages, "challenge", "welcome", or why it was dropped. Any answer is left in `answer`.
  std::string knock(Gate& at, ByteView datagram, ByteView source = "home") {
    answer.clear();
    const auto opened = at.open(datagram, source, now, plain);
    if (const auto* from = std::get_if<FromClient>(&opened)) {
      caller = from->caller;
      return std::string(from->messages);
    }
    if (std::holds_alternative<Incomplete>(opened)) return "incomplete";
    const auto* dropped = std::get_if<Dropped>(&opened);
    answer = dropped ? dropped->rejection : std::get<HelloReply>(opened).datagram;
    EXPECT_LE(answer.size(), datagram.size());
    if (dropped) return std::string(name(dropped->why));
    return peek_prefix(answer)->kind == Kind::kChallenge ? "challenge" : "welcome";
  }

  // Empty if the gate sends no challenge. Then `answer` is what it did send.
  Bytes hello_with_cookie(ClientChannel& client, Gate& at, ByteView source = "home") {
    Bytes hello;
    if (knock(at, hello_of(client), source) == "challenge") {
      EXPECT_TRUE(client.answer_challenge(answer, hello));
    }
    return hello;
  }

  void shake_hands(ClientChannel& client, ByteView source = "home") {
    const Bytes hello = hello_with_cookie(client, gate, source);
    if (!hello.empty()) knock(gate, hello, source);
    client.open(answer, plain);
  }

  Bytes reply_from(Gate& from) {
    Bytes out;
    from.seal(caller.connection, "reply", out);
    return out;
  }

  void SetUp() override {
    shake_hands(ada);
    ASSERT_EQ(knock(gate, request_of(ada)), "request");
  }

  Keyring keyring = Keyring::generate();
  const PrincipalKey key = keyring.issue(kFirstCredential);
  Gate gate{keyring};
  ClientChannel ada{key};
  Instant now;
  nopaxos::Caller caller;
  Bytes answer;
  Bytes plain;
};

}  // namespace tidelock::seal
