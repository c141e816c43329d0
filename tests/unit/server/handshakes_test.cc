// A frontend's limit on handshakes, and its principals' shares of it.
#include <gtest/gtest.h>

#include <functional>

#include "frontend/accounts.h"
#include "seal/client_channel.h"
#include "seal/gate.h"

namespace tidelock::server {
namespace {

class Handshakes : public testing::Test {
 protected:
  bool welcomes(seal::ClientChannel& client, ByteView host = "here") {
    Bytes hello, again, plain;
    client.hello(hello);
    const auto challenge = std::get<seal::HelloReply>(gate_.open(hello, host, now, plain, host));
    EXPECT_TRUE(client.answer_challenge(challenge.datagram, again));
    return std::holds_alternative<seal::HelloReply>(gate_.open(again, host, now, plain, host));
  }
  int flood(seal::ClientChannel& client) {
    int welcomed = 0;
    while (welcomed < 10'000 && welcomes(client)) ++welcomed;
    return welcomed;
  }

  const seal::Keyring keyring = seal::Keyring::generate();
  Instant now{1s};

 private:
  nopaxos::FlowSettings settings_;
  frontend::Accounts accounts_{settings_};
  seal::Gate gate_{keyring, std::bind_front(&frontend::Accounts::admit_hello, &accounts_),
                   std::bind_front(&frontend::Accounts::assure_hello, &accounts_)};
};

TEST_F(Handshakes, OnePrincipalCannotTakeThemAll) {
  seal::ClientChannel greedy(keyring.issue({1})), modest(keyring.issue({2})),
      admin(keyring.issue({0}));
  EXPECT_LT(flood(greedy), 3000);
  int all = 0;
  for (int step = 0; step < 100; ++step) {
    now += 1ms;
    all += flood(greedy) + 2;
    ASSERT_TRUE(welcomes(modest));
    ASSERT_TRUE(welcomes(admin));
  }
  EXPECT_LE(all, 1100) << "10,000 a second in all";
}

// Two hosts may share a counter by chance, so a few of the newcomers may count as the flooder.
TEST_F(Handshakes, AHostThatFloodsLeavesTurnsToOthersWithItsKey) {
  seal::ClientChannel flooder(keyring.issue({1})), newcomer(keyring.issue({1}));
  int welcomed = 0;
  for (int host = 0; host < 100; ++host) {
    now += 5ms;
    flood(flooder);
    if (welcomes(newcomer, std::to_string(host))) ++welcomed;
  }
  EXPECT_GE(welcomed, 90);
}

}  // namespace
}  // namespace tidelock::server
