#include "client/renewal_grid.h"

#include "unit/client/world.h"

namespace tidelock::client {
namespace {

// Leases that renew themselves, and when they did.
struct Renewals {
  void hold(World::User& user, leases::Millis ttl) {
    const auto acquired = std::make_shared<std::optional<Acquired>>();
    Claim claim = user.claim(acquired);
    claim.upkeep.auto_renew = true;
    claim.upkeep.on_renewal = [this](const Holding& lease, Instant, Instant now) {
      least_left = std::min(least_left, lease.belief().until - now);
      ++at[now];
      ++total;
      return nullptr;
    };
    user.acquirer.acquire(std::to_string(leases.size()), {ttl}, {}, world.now, claim);
    leases.push_back(world.await(acquired).holdings.at(0));
  }
  [[nodiscard]] int largest_burst() const {
    int largest = 0;
    for (const auto& [time, count] : at) largest = std::max(largest, count);
    return largest;
  }

  World& world;
  std::vector<std::shared_ptr<Holding>> leases;
  std::map<Instant, int> at;
  int total = 0;
  Duration least_left = Duration::max();  // Of a belief, at a renewal.
};

TEST(RenewalGrid, LeasesThatWereGrantedApartShareDatagramsAndAreRenewedInTime) {
  for (const leases::Millis ttl : {100ms, 3000ms, 10'000ms}) {
    World world;
    auto& ada = world.user();
    Renewals renewals{world};
    for (int i = 0; i < 24; ++i) {
      renewals.hold(ada, ttl);
      world.run_for(ttl / 70);
    }
    world.run_for(ttl);
    ada.datagrams = renewals.total = 0;
    world.run_for(ttl * 32);

    EXPECT_EQ(renewals.total, 24 * 100);
    EXPECT_EQ(ada.datagrams, 2 * 100);
    EXPECT_GE(renewals.least_left, Duration(ttl) * 2 / 3 - 1ms);
  }
}

TEST(RenewalGrid, ALeaseThatIsRevokedDoesNotAffectTheOthersOnItsGrid) {
  World world;
  world.credential = leases::kOperator;
  auto& ada = world.user();
  Renewals renewals{world};
  for (int i = 0; i < 3; ++i) renewals.hold(ada, 1s);
  world.user().write(leases::Revoke{"1"});
  world.run_for(5s);

  EXPECT_EQ(renewals.leases[0]->standing(world.now), Standing::kHeld);
  EXPECT_EQ(renewals.leases[1]->standing(world.now), Standing::kLost);
  EXPECT_EQ(renewals.leases[2]->standing(world.now), Standing::kHeld);
}

TEST(RenewalGrid, ClientsThatAnOutageHasAlignedSpreadOutAgain) {
  World world;
  Renewals renewals{world};
  for (int i = 0; i < 20; ++i) renewals.hold(world.user(), 3s);
  world.sequencers[0] = Mode::kDead;
  world.run_for(4s);
  world.sequencers[1] = Mode::kActive;
  world.run_for(1s);
  renewals.at.clear();
  world.run_for(3s);

  EXPECT_EQ(renewals.largest_burst(), 1);
}

TEST(RenewalGrid, ManyLeasesAreRenewedInSmallBursts) {
  World world;
  auto& ada = world.user();
  Renewals renewals{world};
  for (int i = 0; i < 1000; ++i) renewals.hold(ada, 30s);
  world.run_for(30s);

  EXPECT_LE(renewals.largest_burst(), RenewalGrid::kMaxLeases);
}

TEST(RenewalGrid, ALeaseThatHasEndedLeavesItsPlaceOnTheGrid) {
  World world;
  auto& ada = world.user();
  Renewals renewals{world};
  const RenewalGrid* first = ada.client.join_renewal_grid().get();
  for (int i = 0; i < RenewalGrid::kMaxLeases; ++i) renewals.hold(ada, 30s);
  renewals.leases.back()->release(world.now, {});

  const auto last_place = ada.client.join_renewal_grid();
  EXPECT_EQ(last_place.get(), first);
  EXPECT_NE(ada.client.join_renewal_grid().get(), first);
}

}  // namespace
}  // namespace tidelock::client
