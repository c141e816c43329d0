#include <fmt/core.h>

#include "support/hand_renewals.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

// Leases that are renewed one by one, and a count of the renewals that failed.
struct LargeHolder : ::testing::Test {
  void hold(std::size_t count, leases::Millis ttl) {
    const auto on_renewal = [this, ttl](auto&&...) {
      return [this, ttl](const Reply& reply) {
        if (reply.as<leases::Renewed>() == nullptr) ++failed;
        renewed_ttls.push_back(ttl);
      };
    };
    const auto keep = [=, this](Acquired&& got) {
      renewals.keep(held.emplace_back(got.holdings.at(0)), ttl, on_renewal, world.now);
    };
    for (std::size_t i = 1; i <= count; ++i) {
      ada.acquirer.acquire(fmt::format("{}/{}", ttl.count(), i), {ttl}, {}, world.now,
                           {.on_end = keep});
      if (i % 1000 == 0 || i == count) world.run_until([&] { return ada.client.idle(); });
    }
  }
  void cut_off_for(Duration time) {
    ada.mute = true;
    world.run_for(time);
    ada.mute = false;
  }

  World world;
  World::User& ada = world.user({.retry_for = 1min});
  support::HandRenewals renewals{ada.connection};
  std::vector<std::shared_ptr<Holding>> held;
  std::size_t failed = 0;
  std::vector<leases::Millis> renewed_ttls;
};

TEST_F(LargeHolder, NoDueRenewalIsRefused) {
  hold(Client::kMaxQueued + 2000, 30s);
  cut_off_for(11s);
  world.run_for(1s);
  EXPECT_EQ(failed, 0);
  EXPECT_GE(renewed_ttls.size(), held.size());
}

// A keep-alive that is given up in the outage has an unknown outcome, which is no refusal.
TEST_F(LargeHolder, NoneOfTheLibrarysOwnIsRefusedThoughThereIsNoRoomForGroups) {
  world.service.room_for_groups = leases::kOwnGroups;
  std::size_t renewed = 0;
  const auto count = [&](const Reply& reply) {
    if (reply.as<leases::Renewed>() != nullptr) {
      ++renewed;
    } else if (reply.outcome != Outcome::kUnknown) {
      ++failed;
    }
  };
  const Upkeep upkeep{.auto_renew = true, .on_renewal = [&](auto&&...) { return count; }};
  const auto keep = [this](Acquired&& got) { held.push_back(got.holdings.at(0)); };
  for (std::size_t i = 1; i <= Client::kMaxQueued + 2000; ++i) {
    ada.acquirer.acquire(std::to_string(i), {30s}, {}, world.now, {upkeep, keep});
    if (i % 1000 == 0) world.run_until([&] { return ada.client.idle(); });
  }
  cut_off_for(11s);
  renewed = 0;
  world.run_for(1s);
  EXPECT_EQ(failed, 0);
  EXPECT_GE(renewed, held.size());
  held.clear();
}

TEST_F(LargeHolder, TheLeaseThatEndsFirstIsRenewedFirst) {
  hold(2000, 30s);
  world.run_for(4s);
  hold(1, 18s);
  cut_off_for(7s);
  world.run_for(1s);
  const auto waiter = std::ranges::find(renewed_ttls, 18s) - renewed_ttls.begin();
  EXPECT_LE(waiter, leases::kMaxInFlight);
}

}  // namespace
}  // namespace tidelock::client
