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
  bool welcomes(seal::ClientChannel& client) {
    Bytes hello, again, plain;
    client.hello(hello);
    const auto challenge = std::get<seal::HelloReply>(gate_.open(hello, "here", now, plain));
    EXPECT_TRUE(client.answer_challenge(challenge.datagram, again));
    return std::holds_alternative<seal::HelloReply>(gate_.open(again, "here", now, plain));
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

}  // namespace
}  // namespace tidelock::server
