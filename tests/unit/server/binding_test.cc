#include "server/binding.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace tidelock::server {
namespace {

std::string bound(const Binding& binding, const std::string& host = "192.0.2.1") {
  return binding.for_peers(net::Address::resolve(host + ":7406")).text() + " " +
         binding.for_clients(net::Address::resolve(host + ":7405")).text();
}

TEST(Binding, WhatIsNotGivenIsAsAdvertised) {
  EXPECT_EQ(bound({}), "192.0.2.1:7406 192.0.2.1:7405");
  EXPECT_EQ(bound({"0.0.0.0"}), "0.0.0.0:7406 0.0.0.0:7405");
  EXPECT_EQ(bound({"127.0.0.2:9"}), "127.0.0.2:9 127.0.0.2:7405");
  EXPECT_EQ(bound({"", "127.0.0.3:8"}), "192.0.2.1:7406 127.0.0.3:8");
  EXPECT_EQ(bound({"::1", "[::1]:8"}, "[2001:db8::1]"), "[::1]:7406 [::1]:8");
  EXPECT_EQ(bound({"[::]"}, "[2001:db8::1]"), "[::]:7406 [::]:7405");
}

TEST(Binding, AnAddressThatNobodyCouldReachIsRefused) {
  for (const char* bad : {"127.0.0.1:0", "127.0.0.1:65536", "127.0.0.1:", "$(POD_IP)", "::1"}) {
    EXPECT_THROW(bound({bad}), Error) << bad;
  }
}

}  // namespace
}  // namespace tidelock::server
