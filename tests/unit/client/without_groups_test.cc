// P7d for a large holder whose keep-alives fail, so that it falls back to plain renewals.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct WithoutGroups : ::testing::Test {
  static constexpr std::uint32_t kLeases = 20 * leases::kSeats;

  void hold_all() {
    ada.auto_renew = true;
    for (std::uint32_t i = 1; i <= kLeases; ++i) {
      calls.push_back(ada.acquire(std::to_string(i), 3s));
      if (i % leases::kSeats == 0) world.await(calls.back());
    }
    world.run_for(2s);
    ASSERT_GE(world.service.census().leases, kLeases);
    ASSERT_TRUE(ada.changes.empty());
    world.one_way = [] { return 200ms; };
  }
  [[nodiscard]] bool has_lost_none() const {
    return std::ranges::count(ada.changes, Standing::kLost) == 0;
  }

  World world{Servers::kCurrent, {.max_leases = kLeases + 1}};
  World::User& ada = world.user();
  std::vector<Later<Acquired>> calls;
};

TEST_F(WithoutGroups, ALargeHolderKeepsItsLeasesThoughAnotherClientHasEveryGroup) {
  World::User& bob = world.user();
  const auto lease = bob.hold("filler", 1min);
  const std::uint32_t groups = leases::kOwnGroups + kLeases / leases::kLeasesPerExtraGroup;
  for (std::uint32_t group = 0; group < groups; ++group) {
    const leases::KeepAlive open{.client = bob.client.identity(),
                                 .beat = {group + 1},
                                 .group = group,
                                 .joins = {{0, lease->handle()}},
                                 .leases = "\x01"};
    bob.connection.call(open, world.now, [](auto&&...) {});
  }
  world.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(hold_all());
  world.run_for(6s);
  KNOWN_ISSUE(has_lost_none());
}

TEST_F(WithoutGroups, TheSameHolderKeepsItsLeasesIfThereAreGroupsLeft) {
  ASSERT_NO_FATAL_FAILURE(hold_all());
  world.run_for(6s);
  EXPECT_TRUE(has_lost_none());
}

}  // namespace
}  // namespace tidelock::client
