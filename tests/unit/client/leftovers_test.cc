// A running client leaves nothing in the service that it has no use for.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

TEST(Leftovers, WhatAnUnknownCallWonIsGivenBackThoughItsClientWasEvicted) {
  const auto is_given_back_after = [](Duration cut) {
    World world({.client_idle = 1min});
    World::User& ada = world.user();
    const auto is_free = [&] {
      return world.await(ada.get("printer")).as<leases::Lease>()->holder_count == 0;
    };
    ada.deaf = true;
    const auto call = ada.acquire("printer", 10min);
    world.run_until([&] { return world.service.census().leases == 1; });
    ada.mute = true;
    EXPECT_EQ(world.await(call).reply.outcome, Outcome::kUnknown);
    world.run_for(cut);
    ada.deaf = ada.mute = false;
    world.run_for(30s);
    return is_free();
  };
  ASSERT_TRUE(is_given_back_after(10s));
  KNOWN_ISSUE(is_given_back_after(2min));
}

TEST(Leftovers, AClientThatIdlesAfterAStreamKeepsFewResults) {
  World world(Servers::kCurrent);
  World::User& ada = world.user({.retry_for = 1min});
  for (int i = 0; i < 12'000; ++i) ada.write(take(std::to_string(i)));
  world.run_until([&] { return ada.client.idle(); });
  world.run_for(1min);
  ASSERT_EQ(world.service.census().leases, 12'000);
  EXPECT_LE(world.service.census().results, leases::kMaxInFlight);
}

}  // namespace
}  // namespace tidelock::client
