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
  EXPECT_TRUE(is_given_back_after(2min));
}

// Its read for the name's holders is refused along with the registration.
TEST(Leftovers, WhatAnUnknownCallWonIsGivenBackThoughTheEvictedClientMustWaitForRoom) {
  World world({.client_idle = 1min, .max_clients = 1});
  World::User& ada = world.user();
  ada.deaf = true;
  ada.acquire("printer", 10min);
  world.run_until([&] { return world.service.census().leases == 1; });
  ada.mute = true;
  world.run_for(2min);
  World::User& rival = world.user();
  ada.write(leases::Release{{{99}, {7}}});  // It stays queued, and asks for an identity.
  ada.deaf = ada.mute = false;
  ada.datagrams = 0;
  world.run_for(5s);
  ASSERT_EQ(world.service.census().leases, 1);
  EXPECT_LT(ada.datagrams, 50) << "it pauses between its tries";

  rival.client.leave(world.now);
  world.run_for(30s);
  EXPECT_EQ(world.service.census().leases, 0);
  EXPECT_TRUE(ada.client.idle());
}

TEST(Leftovers, AnEvictedClientsSearchOutlastsTheMomentBeforeARotatedKeyArrives) {
  const auto is_given_back = [](nopaxos::Credential for_a_moment) {
    World world({.client_idle = 1min});
    world.credential = leases::kOperator;
    World::User& ada = world.user();
    const leases::ClientId evicted = ada.client.identity();
    ada.deaf = true;
    ada.acquire("printer", 10min);
    world.run_until([&] { return world.service.census().leases == 1; });
    ada.mute = true;
    world.run_for(2min);
    ada.deaf = ada.mute = false;
    world.run_until([&] { return ada.client.identity() != evicted; });
    world.credential = for_a_moment;
    world.run_for(250ms);
    world.credential = leases::kOperator;
    ada.client.on_new_key(world.now);
    world.run_for(30s);
    return world.service.census().leases == 0;
  };
  ASSERT_TRUE(is_given_back(leases::kOperator));
  EXPECT_TRUE(is_given_back(leases::credential_of(leases::principal_of(leases::kOperator), 7)));
}

TEST(Leftovers, AnEvictedClientGivesBackItsOwnShareAndNoOther) {
  World world({.client_idle = 1min});
  World::User& ada = world.user();
  World::User& bob = world.user();
  ada.deaf = true;
  ada.write(leases::Acquire{"pool", {1}, {10min, 2}});
  world.run_until([&] { return world.service.census().leases == 1; });
  ada.mute = true;
  const Reply other = world.await(bob.write(leases::Acquire{"pool", {2}, {10min, 2}}));
  world.run_for(2min);
  ada.deaf = ada.mute = false;
  world.run_for(30s);
  const auto left = world.await(bob.get("pool")).as<leases::Lease>()->holders;
  ASSERT_EQ(left.size(), 1);
  EXPECT_EQ(left.front().token, other.as<leases::Granted>()->token);
}

TEST(Leftovers, AnOfferThatAnEvictedWaiterWonIsGivenBack) {
  World world({.client_idle = 1min});
  World::User& ada = world.user();
  const auto first = world.user().hold("printer", 10min);
  const auto wait = ada.acquire("printer", 10min, 30s);
  world.run_for(1s);
  first->release(world.now, {});
  world.run_until([&] { return world.service.census().leases == 0; });
  ada.deaf = true;  // The notice of its offer is on its way.
  world.run_until([&] { return world.service.census().leases == 1; });
  ada.mute = true;
  world.run_for(2min);
  ASSERT_EQ(world.await(wait).reply.outcome, Outcome::kUnknown);
  ada.deaf = ada.mute = false;
  world.run_for(30s);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST(Leftovers, AnEvictedWaiterDoesNotWaitBehindItsOwnOffer) {
  World world({.client_idle = 1min});
  World::User& ada = world.user();
  const auto first = world.user().hold("printer", 10min);
  const auto wait = ada.acquire("printer", 10min, 5min);
  world.run_for(1s);
  first->release(world.now, {});
  world.run_until([&] { return world.service.census().leases == 0; });
  ada.deaf = true;
  world.run_until([&] { return world.service.census().leases == 1; });
  ada.mute = true;
  world.run_for(2min);
  ada.deaf = ada.mute = false;
  EXPECT_EQ(world.await(wait).holdings.size(), 1);
  world.run_for(30s);
  EXPECT_EQ(world.service.census().leases, 1);
}

// A retry would need the name to be kept. See
// journal/bugs/a-cancelled-adoption-was-released.md.
TEST(Leftovers, WhatAnUnknownAdoptionWonIsGivenBackIfNoRetryComes) {
  World world(Servers::kCurrent);
  World::User& ada = world.user();
  const Reply grant = world.await(ada.write(leases::Acquire{"printer", {1}, {10min}}));
  const leases::Handle saved{grant.as<leases::Granted>()->token, {1}};
  ASSERT_NE(world.await(ada.write(leases::HandOff{saved})).as<leases::HandedOff>(), nullptr);
  ada.deaf = true;
  ASSERT_EQ(world.await(ada.write(leases::Adopt{saved, {2}})).outcome, Outcome::kUnknown);
  ada.deaf = false;
  world.run_for(1min);
  ASSERT_TRUE(ada.client.idle());
  KNOWN_ISSUE(world.service.census().leases == 0);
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
