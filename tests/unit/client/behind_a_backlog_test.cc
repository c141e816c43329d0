// Writes without which a lease, a ticket or a gang's places lapse, behind a backlog.
#include "client/gang_call.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct BehindABacklog : ::testing::Test {
  // At a rate of 200 the backlog takes 15 s.
  void begin_backlog(int rate = 200) {
    world.rate = rate;
    for (int i = 0; i < 3000; ++i) ada.write(take("other/" + std::to_string(i)));
    world.run_for(10ms);
  }
  void wait_as_gang(const Holding& job, const Bytes& name) {
    GangRequest request{.lease = job.handle(), .wait = 1min};
    ASSERT_FALSE(plan_gang({name}, request.plan));
    const auto at = [this](Instant when, std::function<void(Instant)> step) {
      timers.emplace_back(ada.connection.schedule(), std::move(step)).set(when);
    };
    GangCall::Port port{.write = std::bind_front(&Client::write, &ada.client),
                        .read = std::bind_front(&Client::read, &ada.client),
                        .at = at,
                        .is_unwanted = [] { return false; },
                        .on_list = [](const GangList&) {},
                        .on_failure = [](const Reply&) {}};
    std::make_shared<GangCall>(ada.client, std::move(port))->acquire(request, world.now);
  }
  bool gang_stays_first(const std::function<void()>& delay) {
    const auto machine = bob.hold("machine", 1min);
    wait_as_gang(*ada.hold("job", 1min), "machine");
    world.run_for(200ms);
    const auto rival = world.user().acquire("machine", 1min, 1min);
    world.run_for(200ms);
    delay();
    world.run_for(8s);
    machine->release(world.now, {});
    world.run_for(4s);
    return !*rival;
  }
  Later<Acquired> adopt(const Holding& lease) {
    auto later = std::make_shared<std::optional<Acquired>>();
    ada.acquirer.adopt(lease.handle(), world.now, ada.claim(later));
    return later;
  }
  bool adopter_keeps_rival_out(const std::function<void()>& delay, int other_adoptions = 1) {
    for (int i = 0; i < other_adoptions; ++i) adopt(*bob.hold(std::to_string(i), 1min));
    const auto adoption = adopt(*bob.hold("a", 3s));
    const auto rival = world.user().acquire("a", 1min, 1min);
    world.run_for(200ms);
    delay();
    return world.await(adoption).holdings.size() == 1 && !*rival;
  }
  Duration longest_renewal(const Holding& lease) {
    Duration longest{};
    for (int i = 0; i < 20; ++i, world.run_for(330ms)) {
      const Instant began = world.now;
      EXPECT_TRUE(world.await(ada.write(leases::Renew{lease.handle()})).as<leases::Renewed>());
      longest = std::max(longest, world.now - began);
    }
    return longest;
  }

  World world{Servers::kCurrent};
  World::User& ada = world.user({.retry_for = 1min});
  World::User& bob = world.user();
  std::list<Timer> timers;
};

TEST_F(BehindABacklog, AGangKeepsItsPlaces) {
  EXPECT_TRUE(gang_stays_first([&] { begin_backlog(); }));
}

TEST_F(BehindABacklog, OfOtherClientsAGangKeepsItsPlaces) {
  EXPECT_TRUE(gang_stays_first([&] { world.ordinary_calls_wait = 4s; }));
}

TEST_F(BehindABacklog, AnAdopterKeepsItsTicket) {
  EXPECT_TRUE(adopter_keeps_rival_out([&] { begin_backlog(); }));
}

TEST_F(BehindABacklog, ThatFillsTheQueueAnAdopterKeepsItsTicket) {
  EXPECT_TRUE(adopter_keeps_rival_out([&] {
    for (int i = 0; i < 6; ++i) begin_backlog();
  }));
}

TEST_F(BehindABacklog, OfOtherClientsAnAdopterKeepsItsTicket) {
  EXPECT_TRUE(adopter_keeps_rival_out([&] { world.ordinary_calls_wait = 4s; }));
}

TEST_F(BehindABacklog, OfOtherClientsACancelledAdoptionIsKeptForAWholeTtl) {
  World::User& cat = world.user();
  const auto old = bob.hold("a", 30s);
  const auto rival = world.user().acquire("a", 1min, 1min);
  const auto first = std::make_shared<std::optional<Acquired>>();
  const Acquirer::Wait wait = cat.acquirer.adopt(old->handle(), world.now, cat.claim(first));
  world.run_for(7s);
  world.ordinary_calls_wait = 20s;
  cat.write(take("other"));
  world.run_for(2s);
  cat.acquirer.abandon(wait, world.now);
  world.run_for(15s);
  world.ordinary_calls_wait = 0s;
  world.run_for(14s);
  const auto retry = std::make_shared<std::optional<Acquired>>();
  cat.acquirer.adopt(old->handle(), world.now, cat.claim(retry));
  EXPECT_EQ(world.await(retry).holdings.size(), 1);
  EXPECT_FALSE(*rival);
}

TEST_F(BehindABacklog, OverATinyRateASoleAdopterKeepsItsTicket) {
  world.await(adopt(*bob.hold("adopted", 1s)));
  EXPECT_TRUE(adopter_keeps_rival_out([&] { begin_backlog(20); }, /*other_adoptions=*/0));
}

// As when a gateway's thread gets its first request with some key.
TEST_F(BehindABacklog, ARegistrationIsUrgentIfUpkeepWaitsForIt) {
  const auto lease = bob.hold("a", 1min);
  world.ordinary_calls_wait = 1h;
  World::User& cat = world.newcomer();
  cat.write(leases::Adopt{lease->handle(), {6}});
  world.run_for(100ms);
  EXPECT_NE(cat.client.identity(), leases::ClientId{});
  EXPECT_EQ(cat.calls.urgent.size(), 1);
}

TEST_F(BehindABacklog, ARegistrationIsPromotedForALaterRenewalAndGivesOneIdentity) {
  const auto lease = bob.hold("a", 1min);
  World::User& cat = world.newcomer();
  cat.deaf = true;
  cat.write(take("b"));
  world.run_for(10ms);
  cat.deaf = false;
  world.ordinary_calls_wait = 1h;
  const auto renewal = cat.write(leases::Renew{lease->handle()});
  world.run_for(100ms);
  EXPECT_TRUE(*renewal && (*renewal)->as<leases::Renewed>());
  EXPECT_EQ(cat.client.identity(), bob.client.identity().next());
}

// Their polls need 160 calls a second. A real frontend charges 2 units for each.
TEST_F(BehindABacklog, OverARateSixteenHundredAdoptionsAllSucceed) {
  const auto failures_at = [this](int rate) {
    world.rate.reset();
    std::vector<std::shared_ptr<Holding>> leases;
    while (leases.size() < 1600) {
      leases.push_back(bob.hold(std::to_string(rate) + "/" + std::to_string(leases.size()), 30s));
    }
    world.rate = rate;
    std::vector<Later<Acquired>> adoptions(leases.size());
    std::ranges::transform(leases, adoptions.begin(), [&](auto& lease) { return adopt(*lease); });
    return std::ranges::count_if(
        adoptions, [&](const auto& each) { return world.await(each).holdings.empty(); });
  };
  ASSERT_EQ(failures_at(200), 0);
  EXPECT_EQ(failures_at(100), 0);
}

TEST_F(BehindABacklog, OverARateAdoptersNeverRankWithRenewals) {
  for (int i = 0; i < 400; ++i) adopt(*bob.hold(std::to_string(i), 30s));
  world.run_for(1s);
  world.rate = 20;
  world.run_for(29s);
  EXPECT_GE(ada.calls.ordinary.size(), 800);
  EXPECT_EQ(ada.calls.urgent.size(), 0);
}

TEST_F(BehindABacklog, ALeaseIsPassedOnBeforeItExpires) {
  const auto first = ada.hold("first", 1s);
  const auto second = ada.hold("second", 1s);
  begin_backlog();
  const auto hand_off = ada.write(leases::HandOff{first->handle()});
  const Reply ticket = world.await(ada.write(leases::Transfer{second->handle(), {5}}));
  world.await(hand_off);
  const auto both_are_taken_over = [&] {
    const auto adoption = ada.write(leases::Adopt{first->handle(), {6}});
    const leases::Redeem redeem{{ticket.as<leases::Transferred>()->ticket, {5}}, {7}, 1s};
    return world.await(ada.write(redeem)).as<leases::Granted>() != nullptr &&
           world.await(adoption).as<leases::Adopted>() != nullptr;
  };
  EXPECT_TRUE(ticket.as<leases::Transferred>() != nullptr && both_are_taken_over());
}

TEST_F(BehindABacklog, AHandOffTakesAlongTheEarlierWritesThatNeedItsLease) {
  const auto lease = ada.hold("a", 1min);
  begin_backlog();
  const auto set = ada.write(leases::SetValue{lease->handle(), "state"});
  const auto guarded = ada.write(leases::Conditional{{"a", lease->handle().token}, take("b")});
  const auto other = ada.write(take("c"));
  EXPECT_TRUE(world.await(ada.write(leases::HandOff{lease->handle()})).as<leases::HandedOff>());
  EXPECT_TRUE(world.await(set).as<leases::ValueSet>());
  EXPECT_TRUE(world.await(guarded).as<leases::Granted>());
  EXPECT_FALSE(*other);
}

TEST_F(BehindABacklog, UpkeepAndEarlierRequestsTakeTurnsAndLaterOnesWait) {
  std::string order;
  const auto ask = [&](char label, int count, const leases::Operation& operation) {
    for (int i = 0; i < count; ++i) {
      ada.client.write(operation, world.now, [&order, label](const Reply&) { order += label; });
    }
    world.run_for(10us);
  };
  ask('-', 1, take("first"));
  ask('e', 2, take("earlier"));
  ask('u', SendWindow::kMaxBesideBatch + 4, leases::HandOff{});
  ask('l', 2, take("later"));
  world.run_for(1s);
  EXPECT_EQ(order, "-" + std::string(SendWindow::kMaxBesideBatch, 'u') + "eueuuull");
}

// However few each client made urgent, those of many clients would hold up another's renewals.
TEST_F(BehindABacklog, GangsAndHandOffsNeverRankWithRenewals) {
  const auto machine = bob.hold("machine", 1min);
  const auto passed = bob.hold("passed", 1min);
  wait_as_gang(*ada.hold("job", 1min), "machine");
  world.run_for(200ms);
  world.ordinary_calls_wait = 4s;
  ada.calls = bob.calls = {};
  passed->hand_off(world.now, {});
  world.run_for(3s);
  for (const World::User* user : {&ada, &bob}) {
    EXPECT_GE(user->calls.ordinary.size(), 1);
    EXPECT_EQ(user->calls.urgent.size(), 0);
  }
}

TEST_F(BehindABacklog, OfHandOffsARenewalIsPrompt) {
  const auto kept = ada.hold("kept", 1min);
  std::vector<std::shared_ptr<Holding>> leases;
  while (leases.size() < 1500) leases.push_back(ada.hold(std::to_string(leases.size()), 1min));
  world.rate = 100;
  for (const auto& lease : leases) lease->hand_off(world.now, {});
  EXPECT_LT(longest_renewal(*kept), 400ms);
}

TEST_F(BehindABacklog, OfGangsARenewalIsPromptAndAReadIsAnswered) {
  const auto kept = ada.hold("kept", 1min);
  const auto machine = bob.hold("machine", 1min);
  for (int i = 0; i < 200; ++i) wait_as_gang(*ada.hold(std::to_string(i), 1min), "machine");
  world.run_for(1s);
  world.rate = 100;
  EXPECT_LT(longest_renewal(*kept), 400ms);
  const auto read = ada.get("kept");
  world.run_for(5s);
  EXPECT_TRUE(*read && (*read)->as<leases::Lease>());
}

}  // namespace
}  // namespace tidelock::client
