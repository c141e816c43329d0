#include "client/keep_alives.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/client/world.h"

namespace tidelock::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr nopaxos::Credential kReplacedKey = leases::credential_of(1, 7);

// Leases that renew themselves, and when they did.
struct Renewals {
  void ask(World::User& user, leases::Millis ttl) {
    Claim claim = user.claim({});
    claim.on_end = [this](Acquired&& got) { leases.push_back(got.holdings.at(0)); };
    claim.upkeep.auto_renew = true;
    claim.upkeep.on_renewal = [this](const Holding& lease, Instant, Instant now) {
      least_left = std::min(least_left, lease.validity().until - now);
      ++at[now];
      ++total;
      return [this](const Reply&) { ++replies; };
    };
    user.acquirer.acquire(std::to_string(asked++), {ttl}, {}, world.now, claim);
  }
  void hold(World::User& user, leases::Millis ttl, std::size_t count = 1) {
    for (std::size_t i = 1; i <= count; ++i) {
      ask(user, ttl);
      if (i % 1000 == 0 || i == count) world.run_until([&] { return user.client.idle(); });
    }
  }
  [[nodiscard]] int largest_burst() const {
    int largest = 0;
    for (const auto& [time, count] : at) largest = std::max(largest, count);
    return largest;
  }

  World& world;
  std::vector<std::shared_ptr<Holding>> leases;
  std::map<Instant, int> at;
  int asked = 0;
  int total = 0;
  int replies = 0;
  Duration least_left = Duration::max();  // Of a local validity, at a renewal.
};

TEST(RenewalTimes, LeasesThatWereGrantedApartShareDatagramsAndAreRenewedInTime) {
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
    EXPECT_EQ(ada.datagrams, 100);
    EXPECT_GE(renewals.least_left, Duration(ttl) * 2 / 3 - 1ms);
  }
}

TEST(RenewalTimes, ClientsThatAnOutageHasAlignedSpreadOutAgain) {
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

TEST(RenewalTimes, ManyLeasesAreRenewedAGroupAtATime) {
  World world;
  Renewals renewals{world};
  renewals.hold(world.user(), 30s, 1000);
  world.run_for(1s);
  renewals.at.clear();
  world.run_for(30s);

  EXPECT_LE(renewals.largest_burst(), leases::kSeats);
}

TEST(RenewalTimes, ALeaseThatIsRevokedDoesNotAffectTheOthersInItsGroup) {
  World world;
  world.credential = leases::kOperator;
  auto& ada = world.user();
  Renewals renewals{world};
  renewals.hold(ada, 1s, 3);
  world.run_for(1s);
  world.user().write(leases::Revoke{"1"});
  world.run_for(5s);

  EXPECT_EQ(renewals.leases[0]->standing(world.now), Standing::kHeld);
  EXPECT_EQ(renewals.leases[1]->standing(world.now), Standing::kLost);
  EXPECT_EQ(renewals.leases[2]->standing(world.now), Standing::kHeld);
}

struct Groups : ::testing::Test {
  explicit Groups(Servers servers = Servers::kCurrent, const leases::Limits& limits = {})
      : world(servers, limits) {}

  void run_until_a_keep_alive_leaves() {
    const std::size_t before = ada.keep_alives.size();
    world.run_until([&] { return ada.keep_alives.size() > before; });
  }
  // Gives how many calls of other kinds Ada made meanwhile.
  std::size_t other_calls_in(Duration time) {
    ada.calls = {};
    ada.keep_alives.clear();
    world.run_for(time);
    return ada.calls.urgent.size() + ada.calls.ordinary.size() - ada.keep_alives.size();
  }
  bool is_held(const Bytes& name) {
    return world.await(bob.get(name)).as<leases::Lease>()->holder_count > 0;
  }

  World world;
  World::User& ada = world.user();
  World::User& bob = world.user();
  Renewals held{world};
};

TEST_F(Groups, OneRequestRenewsUpTo256Leases) {
  held.hold(ada, 3s, 1000);
  world.run_for(3s);
  EXPECT_EQ(other_calls_in(96s), 0);
  EXPECT_EQ(ada.keep_alives.size(), 4 * 100);
  EXPECT_THAT(ada.changes, IsEmpty());
}

TEST_F(Groups, EachLeaseKeepsItsOwnTtlAndALongOneCostsNoRequest) {
  held.hold(ada, 1s);
  held.hold(ada, 100s);
  world.run_for(1s);
  held.total = 0;
  EXPECT_EQ(other_calls_in(320s), 0);
  EXPECT_EQ(ada.keep_alives.size(), 1000);
  EXPECT_NEAR(held.total, 1000 + 10, 1);
  EXPECT_LE(held.leases[0]->validity().until, world.now + 1s);
  EXPECT_GT(held.leases[1]->validity().until, world.now + 66s);
}

TEST_F(Groups, AHundredThousandLeasesOfFiveSecondsStaySafeThroughAnOutageOfOne) {
  held.hold(ada, 5s, 100'000);
  world.loss = 0.01;
  for (int outage = 0; outage < 2; ++outage) {
    world.sequencers[0] = Mode::kStandby;
    world.run_for(1s);
    world.sequencers[0] = Mode::kActive;
    world.run_for(1300ms);
  }
  EXPECT_EQ(other_calls_in(2s), 0);
  EXPECT_THAT(ada.changes, IsEmpty());
}

TEST_F(Groups, ALeaseThatIsDroppedDetachedOrNeverHeardOfExpiresBesideOneThatIsKept) {
  held.hold(ada, 1s, 4);
  ada.write(leases::Acquire{"unheard-of", {7}, {1s}});
  world.run_for(2s);
  held.leases[0].reset();
  held.leases[1]->detach(world.now);
  held.leases[2]->stop_renewing(world.now);
  world.run_for(1010ms);
  for (const char* name : {"0", "1", "2", "unheard-of"}) EXPECT_FALSE(is_held(name)) << name;
  EXPECT_TRUE(is_held("3"));
}

TEST_F(Groups, ANewOccupantIsNamedOnlyWithItsJoin) {
  held.hold(ada, 3s);
  world.run_for(2s);
  const leases::Handle detached = held.leases[0]->handle();
  held.leases.clear();
  held.hold(ada, 1s);
  const Instant ends =
      world.now + world.await(bob.get("0")).as<leases::Lease>()->holders[0].remaining;
  EXPECT_EQ(other_calls_in(ends + 10ms - world.now), 0);
  EXPECT_TRUE(
      world.await(bob.write(leases::Renew{detached})).failed_as(leases::Failed::Reason::kGone));
  EXPECT_THAT(ada.changes, IsEmpty());
}

TEST_F(Groups, AnAnswerForAFormerOccupantIsNoGroundForValidity) {
  held.hold(ada, 1min);
  world.one_way = [] { return 100ms; };
  run_until_a_keep_alive_leaves();
  world.one_way = [] { return 500us; };
  held.leases.clear();
  held.hold(ada, 1s);
  const Instant until = held.leases[0]->validity().until;
  world.run_for(150ms);
  EXPECT_EQ(held.replies, 1);
  EXPECT_EQ(held.leases[0]->validity().until, until);
}

TEST_F(Groups, ValidityCountsFromTheFirstCopy) {
  held.hold(ada, 3s);
  run_until_a_keep_alive_leaves();
  const Instant sent = world.now;
  ada.deaf = true;
  world.run_for(300ms);
  ada.deaf = false;
  world.run_until([&] { return held.replies == 1; });
  EXPECT_EQ(held.leases[0]->validity().until, validity_end(sent, 3s));
}

TEST_F(Groups, ALeaseThatIsNotKeptIsNotBelievedAndARenewalTellsWhy) {
  held.hold(ada, 3s, 2);
  world.run_for(2s);
  const Instant until = held.leases[0]->validity().until;
  world.await(bob.write(leases::Release{held.leases[0]->handle()}));
  EXPECT_EQ(other_calls_in(1s), 1);
  EXPECT_LE(held.leases[0]->validity().until, until);
  EXPECT_THAT(ada.changes, ElementsAre(Standing::kLost));
  EXPECT_EQ(held.replies, held.total);
}

TEST_F(Groups, AKeepAliveThatNamesADroppedLeaseIsNotSentForEver) {
  held.hold(ada, 1min);
  ada.mute = true;
  run_until_a_keep_alive_leaves();
  const Instant ends = held.leases[0]->validity().until + 1s;
  held.leases.clear();
  world.run_for(6s);
  ada.mute = false;
  world.run_for(ends - world.now);
  EXPECT_FALSE(is_held("0"));
  EXPECT_EQ(held.replies, 1);
}

TEST_F(Groups, ALongOutageDoesNotMakeADroppedLeaseBeNamedForLong) {
  held.hold(ada, 10min, 2);
  ada.mute = true;
  run_until_a_keep_alive_leaves();
  const Instant ends = held.leases[1]->validity().until + 7s;
  world.run_for(1min);
  held.leases[0].reset();
  world.run_for(1s);
  held.leases[1].reset();
  world.run_for(10s);
  ada.mute = false;
  world.run_for(ends - world.now);
  EXPECT_FALSE(is_held("1"));
}

TEST_F(Groups, FreedSeatsAreUsedBeforeANewGroup) {
  for (int round = 0; round < 3; ++round) {
    held.leases.clear();
    held.hold(ada, 1s, leases::kSeats);
    world.run_for(1s);
  }
  EXPECT_EQ(world.service.census().groups, 1);
}

TEST_F(Groups, ABacklogOfWritesDoesNotHoldThemBackNorDoTheyPromoteIt) {
  held.hold(ada, 1s, 300);
  world.run_for(1s);
  world.ordinary_calls_wait = 4s;
  for (int i = 0; i < 1000; ++i) ada.write(take(fmt::format("more/{}", i)));
  other_calls_in(10s);
  EXPECT_EQ(ada.calls.urgent, ada.keep_alives);
  EXPECT_THAT(ada.changes, IsEmpty());
}

TEST_F(Groups, LeasesWhoseJoinsWouldTakeTooLongAreRenewedPlainly) {
  world.one_way = [] { return 200ms; };
  ada.auto_renew = true;
  for (int gang = 0; gang < 16; ++gang) {
    std::vector<Bytes> names;
    for (int i = 0; i < 16; ++i) names.push_back(fmt::format("{}/{}", gang, i));
    Claim claim = ada.claim({});
    claim.on_end = [&](Acquired&& got) {
      held.leases.insert(held.leases.end(), got.holdings.begin(), got.holdings.end());
    };
    ada.acquirer.acquire_all(names, {3s}, world.now, claim);
  }
  world.run_for(10s);
  ASSERT_EQ(held.leases.size(), 256);
  EXPECT_THAT(ada.changes, IsEmpty());
  EXPECT_EQ(other_calls_in(10s), 0);
}

TEST_F(Groups, ANewIdentityJoinsAgain) {
  held.hold(ada, 3s, 10);
  world.run_for(2s);
  const leases::ClientId first = ada.client.identity();
  const Bytes goodbye = wire::encode<leases::Request>(leases::Goodbye{first});
  world.service.execute(world.now - world.start, {ada.id, world.credential},
                        wire::encode<nopaxos::ToFrontend>(nopaxos::Call{{999}, goodbye}));
  world.run_until([&] { return ada.client.identity() > first && ada.client.idle(); });
  world.run_for(200ms);
  EXPECT_EQ(other_calls_in(10s), 0);
  EXPECT_THAT(ada.changes, IsEmpty());
}

// As after a rotation with no grace, until the client has read its new key.
TEST_F(Groups, AKeyThatIsOutOfForceForASecondCostsALargeHolderNoLease) {
  held.hold(ada, 5s, 30'000);
  world.one_way = [] { return 15ms; };
  world.run_for(2s);
  const nopaxos::Credential key = std::exchange(world.credential, kReplacedKey);
  world.run_for(1s);
  world.credential = key;
  world.run_for(5s);
  EXPECT_EQ(ada.changes.size(), 0);
}

TEST_F(Groups, AWaitEndsWhenItsKeyIsOutOfForce) {
  const auto bobs = bob.hold("printer", 1min);
  const auto wait = ada.acquire("printer", 1s, 1min);
  world.run_for(1s);
  world.credential = kReplacedKey;
  EXPECT_TRUE(world.await(wait).reply.failed_as(leases::Failed::Reason::kDenied));
}

TEST_F(Groups, ALeaseIsLostSoonAfterAnAcceptedLoss) {
  held.hold(ada, 3s);
  world.run_for(2s);
  world.service.accept_loss();
  world.run_for(1500ms);
  EXPECT_EQ(held.leases[0]->standing(world.now), Standing::kLost);
}

// The service goes back to a state in which the seat is another lease's.
TEST_F(Groups, ALeaseThatTheServiceHasForgottenIsNotBelievedForAnothersSake) {
  held.hold(ada, 3s);
  world.run_for(2s);
  const Bytes old_copy = world.service.snapshot();
  held.leases.clear();
  held.hold(ada, 3s);
  world.run_for(1s);
  world.service.restore(old_copy);
  world.run_for(1s);
  EXPECT_EQ(held.leases[0]->standing(world.now), Standing::kLost);
}

TEST_F(Groups, OneRequestKeepsManyWaiters) {
  std::vector<std::shared_ptr<Holding>> bobs;
  std::vector<Later<Acquired>> waits;
  for (int i = 0; i < 200; ++i) {
    bobs.push_back(bob.hold(fmt::format("busy/{}", i), 10min));
    waits.push_back(ada.acquire(fmt::format("busy/{}", i), 10min, 5min));
  }
  world.run_for(2s);
  EXPECT_EQ(other_calls_in(60s), 0);
  EXPECT_NEAR(ada.keep_alives.size(), 300, 3);
  EXPECT_EQ(world.service.census().waiters, 200);
}

struct NoRoomForGroups : Groups {
  NoRoomForGroups() : Groups(Servers::kCurrent, {.max_leases = 3 * leases::kLeasesPerExtraGroup}) {}
};

TEST_F(NoRoomForGroups, TheLeasesBeyondTheFirstGroupAreRenewedPlainly) {
  const auto filler = bob.hold("filler", 1min);
  for (std::uint32_t group = 2; group <= 4; ++group) {
    const leases::KeepAlive open{bob.client.identity(),   {group}, {}, group,
                                 {{0, filler->handle()}}, "\x01"};
    bob.connection.call(open, world.now, [](auto&&...) {});
  }
  held.hold(ada, 3s, leases::kSeats + 100);
  world.run_for(2s);
  EXPECT_EQ(other_calls_in(9600ms), 10 * 100);
  EXPECT_THAT(ada.changes, IsEmpty());
}

struct LittleRoomForGroups : Groups {
  static constexpr std::size_t kLeases = 80 * leases::kSeats;
  LittleRoomForGroups() : Groups(Servers::kCurrent, {.max_leases = kLeases}) {}
};

TEST_F(LittleRoomForGroups, LeasesThatWereReleasedLongBeforeTheirDeadlinesKeepNone) {
  for (int worker = 0; worker < 2; ++worker) {
    World::User& user = world.user();
    held.hold(user, 1h, kLeases);
    world.run_for(1s);
    for (const auto& lease : std::exchange(held.leases, {})) lease->release(world.now, {});
    world.run_until([&] { return user.client.idle(); });
  }
  world.run_for(1s);
  held.hold(ada, 3s, kLeases);
  world.one_way = [] { return 20ms; };
  world.run_for(5s);
  EXPECT_EQ(ada.changes.size(), 0);
  EXPECT_EQ(other_calls_in(2s), 0);
}

struct RefusedGroups : Groups {
  RefusedGroups() : Groups(Servers::kWithoutGroups) {}
};

TEST_F(RefusedGroups, RenewalsArePlainUntilThereIsRoom) {
  held.hold(ada, 3s, 300);
  world.run_for(2s);
  EXPECT_EQ(other_calls_in(28'800ms), 30 * 300);

  world.service.room_for_groups = UINT32_MAX;
  world.run_for(3s);
  EXPECT_EQ(other_calls_in(10s), 0);
  EXPECT_THAT(ada.changes, IsEmpty());
}

TEST_F(RefusedGroups, NewLeasesDoNotAskToJoinAgainAndAgain) {
  held.hold(ada, 30s, 2000);
  world.run_for(1s);
  EXPECT_LE(held.total, 2000);
}

TEST_F(RefusedGroups, PlainRenewalsOvertakeOrdinaryCalls) {
  held.hold(ada, 2s);
  world.ordinary_calls_wait = 4s;
  for (int i = 0; i < 1000; ++i) ada.get("x");
  world.run_for(5s);
  EXPECT_THAT(ada.changes, IsEmpty());
}

}  // namespace
}  // namespace tidelock::client
