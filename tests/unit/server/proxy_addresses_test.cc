#include "server/proxy_addresses.h"

#include <gtest/gtest.h>

#include <random>

namespace tidelock::server {
namespace {

struct ProxysAddress : testing::Test {
  // One heartbeat, whose copies come before and after the original.
  void race(const net::Address& original, bool heard) {
    const Bytes header = std::to_string(++counter), tag = addresses.tag_of(home);
    const ProxyAddresses::Origin first{0, attacker, tag, header};
    addresses.on_datagram(first);
    heard ? addresses.on_answered(first) : addresses.on_unanswered(first);
    addresses.on_copy(header, original);
    addresses.on_copy(header, attacker.with_port(9));
  }

  const net::Address home = net::Address::resolve("127.0.0.1:1");
  const net::Address nat = home.with_port(2);
  net::Address attacker = home.with_port(3);
  ProxyAddresses addresses{seal::random_key(), std::mt19937_64()};
  int counter = 0;
};

TEST_F(ProxysAddress, IsTheOneThatItNamesThoughNoOriginalIsEverFirst) {
  for (int i = 0; i < 20; ++i) {
    race(home, /*heard=*/false);
    EXPECT_EQ(addresses.find(0)->text(), home.text());
  }
}

TEST_F(ProxysAddress, IsFoundBehindANatAndKeptWhileItHears) {
  race(nat, /*heard=*/false);
  for (int i = 0; i < 20 && *addresses.find(0) != nat; ++i) race(nat, /*heard=*/false);
  for (int i = 0; i < 20; ++i) {
    race(nat, /*heard=*/true);
    EXPECT_EQ(addresses.find(0)->text(), nat.text());
  }
}

TEST_F(ProxysAddress, IsFoundBehindANatThoughCopiesComeFromTheAddressThatItNames) {
  attacker = home;  // Forged. Nothing that is sent there arrives.
  race(nat, /*heard=*/false);
  for (int i = 0; i < 200 && *addresses.find(0) != nat; ++i) race(nat, /*heard=*/false);
  for (int i = 0; i < 20; ++i) {
    race(nat, /*heard=*/true);
    EXPECT_EQ(addresses.find(0)->text(), nat.text());
  }
}

}  // namespace
}  // namespace tidelock::server
