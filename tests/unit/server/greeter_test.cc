// Welcomes that are sealed off the frontend's thread.
#include "server/frontend/greeter.h"

#include <gtest/gtest.h>

#include <deque>

#include "seal/client_channel.h"

namespace tidelock::server {
namespace {

class Greeting : public testing::Test {
 protected:
  seal::Gate::Opened knock(seal::ClientChannel& client, ByteView host = "here") {
    Bytes hello, again;
    client.hello(hello);
    const auto challenge = std::get<seal::HelloReply>(gate.open(hello, host, now, plain, host));
    EXPECT_TRUE(client.answer_challenge(challenge.datagram, again));
    return gate.open(again, host, now, plain, host);
  }
  int welcomes_of_a_flood() {
    int welcomed = 0;
    while (!std::holds_alternative<seal::Dropped>(knock(flooder))) ++welcomed;
    return welcomed;
  }
  seal::Welcome first_of_a_crowd(seal::ClientChannel& client) {
    while (std::holds_alternative<seal::HelloReply>(knock(flooder))) continue;
    return std::get<seal::Welcome>(knock(client));
  }
  std::vector<Bytes> collect_all() {
    std::vector<Bytes> sent;
    const auto send = [&](const net::Address&, ByteView datagram) { sent.emplace_back(datagram); };
    while (greeter.collect(now, send) != kNever) std::this_thread::yield();
    return sent;
  }

  const seal::Keyring keyring = seal::Keyring::generate();
  const seal::PrincipalKey key = keyring.issue({1});
  seal::ClientChannel flooder{key};
  seal::Gate gate{keyring};
  Greeter greeter;
  Instant now{1s};
  Bytes plain;
};

TEST_F(Greeting, AFewWelcomesAreSealedAtOnceAndACrowdsByTheThread) {
  gate.set_welcome_rate(greeter.pace());
  EXPECT_TRUE(std::holds_alternative<seal::HelloReply>(knock(flooder)));
  std::deque<seal::ClientChannel> crowd;
  while (crowd.size() < 100)
    ASSERT_TRUE(greeter.add({}, first_of_a_crowd(crowd.emplace_back(key))));

  const std::vector<Bytes> welcomes = collect_all();
  ASSERT_EQ(welcomes.size(), crowd.size());
  for (std::size_t i = 0; i < crowd.size(); ++i) {
    crowd[i].open(welcomes[i], plain);
    ASSERT_TRUE(crowd[i].welcomed());
    Bytes request;
    crowd[i].seal("request", request);
    EXPECT_EQ(std::get<seal::FromClient>(gate.open(request, "here", now, plain)).messages,
              "request");
  }
}

TEST_F(Greeting, TheGateAdmitsAsManyAsTheThreadKeepsUpWith) {
  for (const auto& [pace, expected] : {std::pair(50'000, 5000), {20'000, 2000}, {1, 600}}) {
    gate.set_welcome_rate(pace);
    now += 1s;
    welcomes_of_a_flood();
    int welcomed = 0;
    for (int step = 0; step < 100; ++step) {
      now += 1ms;
      welcomed += welcomes_of_a_flood();
    }
    EXPECT_NEAR(welcomed, expected, 1);
  }
}

TEST_F(Greeting, ModestHostsTakeOnlyTheirOwnTurnsFromTheOthers) {
  gate.set_welcome_rate(50'000);
  welcomes_of_a_flood();
  int welcomed = 0;
  for (int step = 0; step < 100; ++step) {
    now += 1ms;
    welcomed += std::holds_alternative<seal::Dropped>(knock(flooder, std::to_string(step))) ? 0 : 1;
    welcomed += welcomes_of_a_flood();
  }
  EXPECT_NEAR(welcomed, 5000, 1);
}

TEST_F(Greeting, ItsQueueIsBoundedAndAnUnusableKeyGetsNoWelcome) {
  gate.set_welcome_rate(greeter.pace());
  seal::Welcome welcome = first_of_a_crowd(flooder);
  welcome.client = {};
  std::size_t taken = 0;
  while (taken <= Greeter::kMaxWaiting && greeter.add({}, welcome)) ++taken;
  EXPECT_EQ(taken, Greeter::kMaxWaiting);
  EXPECT_EQ(collect_all(), std::vector<Bytes>(taken));
  EXPECT_TRUE(greeter.add({}, welcome));
}

}  // namespace
}  // namespace tidelock::server
