// Keep-alives of a client whose leases come and go, on a network that loses and reorders.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/client/world.h"

namespace tidelock::client {
namespace {

using ::testing::IsEmpty;

constexpr std::uint64_t kChurnSeeds = 8;

// Ada wins leases of several TTLs, and ends them in every way. Bob waits for some of their names.
struct Churn {
  explicit Churn(Servers servers, std::uint64_t seed) : world(servers) {
    world.random.seed(seed);
    ada.auto_renew = true;
  }

  std::size_t below(std::size_t bound) { return world.random() % bound; }

  void win(leases::Millis ttl) {
    Claim claim = ada.claim({});
    claim.on_end = [this](Acquired&& got) {
      held.insert(held.end(), got.holdings.begin(), got.holdings.end());
    };
    ada.acquirer.acquire(std::to_string(++names), {ttl}, {}, world.now, claim);
  }
  void end_one() {
    std::swap(held[below(held.size())], held.back());
    const std::shared_ptr lease = std::move(held.back());
    held.pop_back();
    const std::size_t how = below(4);  // The fourth way is to drop it.
    if (how == 0) lease->release(world.now, {});
    if (how == 1) lease->transfer({7}, world.now, {});
    if (how == 2) lease->detach(world.now);
  }
  void covet(const std::shared_ptr<Holding>& lease) {
    Claim claim = bob.claim({});
    claim.on_end = [this, weak = std::weak_ptr(lease)](Acquired&& got) {
      const std::shared_ptr adas = weak.lock();
      if (got.holdings.empty()) return;
      ++taken;
      EXPECT_FALSE(adas && adas->is_valid(world.now));
    };
    bob.acquirer.acquire(lease->validity().name, {1s}, 8s, world.now, claim);
  }
  void step() {
    const std::array<leases::Millis, 4> ttls{1s, 1700ms, 3s, 10s};
    const std::size_t count = 1 + (below(40) == 0 ? below(300) : 0);
    const bool grows = below(600) >= held.size();
    for (std::size_t i = 0; i < count; ++i) grows || held.empty() ? win(ttls[below(4)]) : end_one();
    if (!held.empty() && below(10) == 0) covet(held[below(held.size())]);
    if (!held.empty() && below(10) == 0) {
      held[below(held.size())]->renew(world.now, {}, leases::Millis(100 + below(9000)));
    }
    world.run_for(10ms);
  }
  // Unknown to Ada, as an eviction would.
  void end_adas_identity() {
    const Bytes goodbye = wire::encode<leases::Request>(leases::Goodbye{ada.client.identity()});
    world.service.execute(world.now - world.start, {ada.id, world.credential},
                          wire::encode<nopaxos::ToFrontend>(nopaxos::Call{{1U << 30}, goodbye}));
  }
  void expect_every_lease_to_expire_but_the_held() {
    world.run_for(25s);
    const auto valid = std::ranges::count_if(
        held, [this](const auto& lease) { return lease->is_valid(world.now); });
    EXPECT_EQ(world.service.census().leases, valid);
    EXPECT_EQ(world.service.census().waiters, 0);
  }

  World world;
  World::User& ada = world.user();
  World::User& bob = world.user();
  std::vector<std::shared_ptr<Holding>> held;
  int names = 0;
  int taken = 0;
};

TEST(Churning, CostsARunningHolderNoLeaseThroughALackOfGroupsAndNewIdentities) {
  for (std::uint64_t seed = 1; seed <= kChurnSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(Servers::kWithoutGroups, seed);
    churn.world.loss = 0.01;
    churn.world.one_way = [&] { return nopaxos::Micros(200 + churn.below(4000)); };
    for (int step = 0; step < 3000; ++step) {
      if (step == 300) churn.world.service.room_for_groups = UINT32_MAX;
      if (step % 700 == 699) churn.end_adas_identity();
      churn.step();
    }
    churn.expect_every_lease_to_expire_but_the_held();
    EXPECT_THAT(churn.ada.changes, IsEmpty());
  }
}

TEST(Churning, MakesNoSecondValidHolderThoughCopiesComeSecondsLate) {
  for (std::uint64_t seed = 1; seed <= kChurnSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(Servers::kCurrent, seed);
    churn.world.loss = 0.2;
    churn.world.one_way = [&] {
      return nopaxos::Micros(churn.below(churn.below(10) == 0 ? 3'000'000 : 20'000));
    };
    for (int step = 0; step < 3000; ++step) {
      if (churn.below(churn.ada.mute ? 150 : 400) == 0) churn.ada.mute ^= true;
      if (churn.below(churn.ada.deaf ? 150 : 400) == 0) churn.ada.deaf ^= true;
      if (step % 1100 == 1099) churn.end_adas_identity();
      churn.step();
    }
    churn.ada.mute = churn.ada.deaf = false;
    churn.world.loss = 0;
    churn.world.one_way = [] { return 500us; };
    churn.world.run_for(10s);
    churn.expect_every_lease_to_expire_but_the_held();
    EXPECT_GT(churn.taken, 0);
  }
}

// Each keep-alive names a lease that is dropped before the answer comes.
TEST(Churning, CostsNoLeaseThoughAnswersTakeLongerThanACallIsRetried) {
  World world;
  World::User& ada = world.user({.retry_for = 200ms});
  ada.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 200; ++i) held.push_back(ada.hold(std::to_string(i), 6s));
  world.run_for(3s);
  world.one_way = [] { return 150ms; };
  for (; held.size() > 1; held.pop_back()) world.run_for(100ms);
  EXPECT_THAT(ada.changes, IsEmpty());
}

}  // namespace
}  // namespace tidelock::client
