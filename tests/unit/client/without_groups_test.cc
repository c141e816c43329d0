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

TEST_F(WithoutGroups, AClientThatKeepsOneLeaseOfEachGroupGivesTheGroupsBack) {
  ASSERT_NO_FATAL_FAILURE(hold_all());
  for (std::size_t i = 0; i < calls.size(); ++i) {
    if (i % leases::kSeats != 0) calls[i]->reset();
  }
  world.run_for(10s);
  EXPECT_EQ(world.service.census().groups, 1);
  EXPECT_EQ(world.service.census().leases, kLeases / leases::kSeats);
  EXPECT_TRUE(ada.changes.empty());
}

TEST(WithoutTheRight, ForAMomentALargeHolderKeepsItsLeases) {
  World world(Servers::kCurrent);
  const auto administer = [&](decltype(leases::Administer::change) change) {
    const auto execute = [&](const leases::Request& request) {
      const Bytes body = wire::encode(request);
      world.service.execute(world.now - world.start, {{0}, leases::kOperator},
                            wire::encode<nopaxos::ToFrontend>(nopaxos::Call{{1'000'000}, body}));
    };
    const leases::ClientId next = world.user().client.identity().next();
    execute(leases::Register{{next.value}});
    execute(leases::Write{next, {1}, {}, leases::Administer{"default", std::move(change)}});
  };
  auto& ada = world.user();
  ada.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> held;
  while (held.size() < 20 * leases::kSeats)
    held.push_back(ada.hold(std::to_string(held.size()), 3s));
  world.run_for(2s);
  world.one_way = [] { return 100ms; };
  ada.calls = {};
  ada.keep_alives.clear();
  administer(leases::Administer::Amend{});
  world.run_for(700ms);
  administer(leases::Administer::Amend{{{{leases::Right::kHold, ""}}}});
  world.run_for(6s);
  ASSERT_GT(ada.calls.urgent.size(), ada.keep_alives.size()) << "no lease asked why";
  EXPECT_EQ(ada.changes.size(), 0);
}

TEST_F(WithoutGroups, AWholeGroupSoonHearsThatItHasExpired) {
  ASSERT_NO_FATAL_FAILURE(hold_all());
  world.one_way = [] { return 1ms; };
  ada.mute = true;
  world.run_for(4s);
  ada.mute = false;
  world.run_for(400ms);
  EXPECT_EQ(std::ranges::count(ada.changes, Standing::kLost), kLeases);
}

}  // namespace
}  // namespace tidelock::client
