// A client's backlog after an outage.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct AfterAnOutage : ::testing::Test {
  void lose_service_for(Duration time) {
    world.sequencers[0] = Mode::kStandby;
    first = user.get("first");
    world.run_for(50ms);
    while (backlog.size() < 40) backlog.push_back(user.get("stale"));
    release = user.write(leases::Release{});
    world.run_for(time);
    world.sequencers[0] = Mode::kActive;
    world.await(first);
  }
  [[nodiscard]] std::ptrdiff_t count(Outcome outcome) const {
    return std::ranges::count_if(
        backlog, [&](const Later<Reply>& each) { return *each && (*each)->outcome == outcome; });
  }

  World world;
  World::User& user = world.user();
  Later<Reply> first, release;
  std::vector<Later<Reply>> backlog;
};

TEST_F(AfterAnOutage, FreshRequestsAndReleasesPassABacklogThatWaitsForSpareCapacity) {
  world.service.crowded = true;
  lose_service_for(2s);
  EXPECT_EQ(world.await(user.get("fresh")).outcome, Outcome::kDone);
  EXPECT_TRUE(release->has_value());
  EXPECT_EQ(count(Outcome::kDone), 0);
  EXPECT_FALSE(user.client.idle());

  world.service.crowded = false;
  world.run_for(600ms);
  EXPECT_EQ(count(Outcome::kDone), 40);
}

TEST(Credit, RequestsBeyondItWaitInTheClientAndTimeOutThereUnsent) {
  World world;
  world.service.credit = {1s, 2};
  World::User& user = world.user();
  std::vector<Later<Reply>> writes;
  while (writes.size() < 40) writes.push_back(user.write(leases::SetValue{}));
  world.run_for(1500ms);
  EXPECT_EQ(user.calls.ordinary.size(), 2);

  world.run_until([&] { return user.client.idle(); });
  const std::size_t done = std::ranges::count_if(
      writes, [](const Later<Reply>& each) { return (*each)->outcome == Outcome::kDone; });
  EXPECT_LE(done, 12);
  EXPECT_EQ(user.calls.ordinary.size(), done) << "none needed a Resolve";
  EXPECT_EQ((*writes.back())->outcome, Outcome::kNotExecuted);
}

TEST_F(AfterAnOutage, ABacklogThatGetsNoCapacityIsNotExecuted) {
  world.service.crowded = true;
  lose_service_for(2s);
  world.run_for(4s);
  EXPECT_GT(count(Outcome::kNotExecuted), 30);
  EXPECT_EQ(count(Outcome::kNotExecuted) + count(Outcome::kDone), 40);
  EXPECT_TRUE(user.client.idle());
}

TEST_F(AfterAnOutage, AStaleRenewalLeavesWhenItFallsDue) {
  const std::shared_ptr holding = user.hold("lease", 18s);
  world.service.crowded = true;
  world.sequencers[0] = Mode::kStandby;
  user.get("out");
  world.run_for(10ms);
  bool renewed = false;
  holding->renew(world.now, [&](const Reply& reply) { renewed = reply.outcome == Outcome::kDone; });
  world.run_for(2400ms);
  world.sequencers[0] = Mode::kActive;
  world.run_for(100ms);
  EXPECT_FALSE(renewed);
  world.run_for(350ms);
  EXPECT_TRUE(renewed);
}

TEST_F(AfterAnOutage, APromotedRenewalHasDrawnNoBacklogOut) {
  const std::shared_ptr holding = user.hold("lease", 6s);
  world.sequencers[0] = Mode::kStandby;
  holding->renew(world.now, {});
  world.run_for(50ms);
  const Later<Reply> behind = user.get("behind");
  world.run_for(2s);
  const Instant end_of_outage = world.now;
  world.sequencers[0] = Mode::kActive;
  const Reply reply = world.await(behind);
  EXPECT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_GE(reply.first_sent, end_of_outage);
}

TEST_F(AfterAnOutage, ABacklogLeavesALittleFasterThanItCame) {
  world.service.crowded = true;
  world.sequencers[0] = Mode::kStandby;
  first = user.get("first");
  while (backlog.size() < 30) {
    world.run_for(100ms);
    backlog.push_back(user.get("stale"));
  }
  world.sequencers[0] = Mode::kActive;
  world.await(first);
  world.service.crowded = false;
  world.await(user.get("fresh"));
  world.run_for(1s);
  EXPECT_GT(count(Outcome::kDone), 10);
  EXPECT_LE(count(Outcome::kDone), 21);
  world.run_for(1s);
  EXPECT_EQ(count(Outcome::kDone), 30);
}

TEST_F(AfterAnOutage, AShortBacklogLeavesAtOnce) {
  world.service.crowded = true;
  lose_service_for(1s);
  world.run_for(20ms);
  EXPECT_EQ(count(Outcome::kDone), 40);
}

TEST_F(AfterAnOutage, ALongBacklogLeavesAtOnceIfThereIsNoCrowd) {
  lose_service_for(2s);
  world.run_for(20ms);
  EXPECT_EQ(count(Outcome::kDone), 40);
}

}  // namespace
}  // namespace tidelock::client
