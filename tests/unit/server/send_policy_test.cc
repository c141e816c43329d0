#include "server/frontend/send_policy.h"

#include <gtest/gtest.h>

namespace tidelock::server {
namespace {

TEST(SendPolicy, NeedsTheThreadOnlyWhileCallsComeFast) {
  SendPolicy policy;
  Instant now;
  std::uint64_t calls = 0;
  const auto needs_it_after = [&](std::uint64_t per_second, Duration length) {
    bool needs = false;
    for (const Instant end = now + length; now < end; now += 1ms) {
      needs = policy.needs_thread(calls += per_second / 1000, now);
    }
    return needs;
  };
  EXPECT_FALSE(needs_it_after(40'000, 1s));
  EXPECT_TRUE(needs_it_after(160'000, 30ms));
  EXPECT_TRUE(needs_it_after(0, 100ms));
  EXPECT_TRUE(needs_it_after(60'000, 1s));
  EXPECT_FALSE(needs_it_after(40'000, 400ms));
}

}  // namespace
}  // namespace tidelock::server
