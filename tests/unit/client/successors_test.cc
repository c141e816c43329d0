// Adoption, preemption, conditions and the pause of a new cluster, as a client meets them.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct Successors : ::testing::Test {
  Later<Acquired> adopt(World::User& user, leases::Handle handle) {
    auto later = std::make_shared<std::optional<Acquired>>();
    user.acquirer.adopt(handle, world.now, user.claim(later));
    return later;
  }
  Later<Acquired> preempt(World::User& user, std::optional<leases::Token> victim = {}) {
    auto later = std::make_shared<std::optional<Acquired>>();
    Claim claim = user.claim(later);
    claim.outwaits_itself = true;
    user.acquirer.preempt("a", victim, {10s}, kForever, world.now, claim);
    return later;
  }
  World::User& operator_with_upkeep() {
    world.credential = leases::kOperator;
    World::User& user = world.user();
    user.auto_renew = user.hears_notices = true;
    return user;
  }

  World world{Servers::kCurrent};
  World::User& ada = operator_with_upkeep();
  World::User& bob = operator_with_upkeep();
  World::User& cat = operator_with_upkeep();
};

TEST_F(Successors, AKeptTokenIsNoStaleGrantAndIsKeptAlive) {
  const auto old = ada.hold("a", 3s);
  bob.hold("newer", 1s);
  old->hand_off(world.now, {});
  world.run_for(10ms);
  const auto adopted = world.await(adopt(bob, old->handle())).holdings.at(0);
  EXPECT_EQ(adopted->validity().token, old->validity().token);
  bob.calls = {};
  bob.keep_alives.clear();
  world.run_for(10s);
  EXPECT_TRUE(adopted->is_valid(world.now));
  EXPECT_EQ(bob.calls.urgent, bob.keep_alives);
}

TEST_F(Successors, AnAdopterOutwaitsADeafHolderThroughAnOutageAndNoWaiterGetsIn) {
  const auto old = ada.hold("a", 3s);
  old->renew(world.now, {}, 20s);
  const auto waiter = cat.acquire("a", 1s, kForever);
  world.run_for(2s);
  ada.deaf = true;
  const auto adoption = adopt(bob, old->handle());
  world.run_until([&] { return adoption->has_value() || !old->is_valid(world.now); });
  EXPECT_FALSE(adoption->has_value());
  world.sequencers = {Mode::kDead, Mode::kDead};
  world.run_for(1min);
  world.sequencers = {Mode::kActive, Mode::kStandby};
  EXPECT_GT(world.await(adoption).holdings.at(0)->validity().token, old->validity().token);
  EXPECT_FALSE(waiter->has_value());
}

TEST_F(Successors, OnlyOneOfTwoAdoptersWinsAndTheOldHolderHearsAtOnce) {
  const auto old = ada.hold("a", 30s);
  const auto first = adopt(bob, old->handle());
  const auto second = adopt(cat, old->handle());
  world.run_for(10ms);
  EXPECT_EQ(old->standing(world.now), Standing::kLost);
  EXPECT_TRUE(world.await(second).reply.failed_as(leases::Failed::Reason::kGone));
  EXPECT_EQ(world.await(first).holdings.size(), 1);
}

TEST_F(Successors, AnAdoptionThatIsGivenUpEndsAsUnknownAndFreesNothingEarly) {
  const auto old = ada.hold("a", 30s);
  ada.deaf = true;
  const auto adoption = adopt(bob, old->handle());
  world.run_for(1s);
  bob.acquirer.stop_waiting(world.now);
  EXPECT_EQ(world.await(adoption).reply.outcome, Outcome::kUnknown);
  EXPECT_EQ(world.await(cat.acquire("a", 1s, kForever)).holdings.size(), 1);
  EXPECT_FALSE(old->is_valid(world.now));
}

TEST_F(Successors, AVictimHearsAtOnceAndItsPreemptorPassesTheQueue) {
  const auto victim = ada.hold("a", 10min);
  const auto waiter = cat.acquire("a", 1s, kForever);
  world.run_for(10ms);
  const auto preemption = preempt(bob);
  world.run_for(10ms);
  EXPECT_EQ(victim->standing(world.now), Standing::kInDoubt);
  victim->release(world.now, {});
  world.run_for(10ms);
  EXPECT_EQ(preemption->value().holdings.size(), 1);
  EXPECT_FALSE(waiter->has_value());
}

TEST_F(Successors, AnAdoptionWhoseFirstAnswerIsLostForLongKeepsItsLease) {
  const auto old = ada.hold("a", 60s);
  const auto waiter = cat.acquire("a", 1s, kForever);
  old->hand_off(world.now, {});
  world.run_for(10ms);
  bob.deaf = true;
  const auto adoption = adopt(bob, old->handle());
  world.run_for(25s);
  bob.deaf = false;
  world.run_for(10s);
  EXPECT_EQ(world.await(adoption).holdings.size(), 1);
  EXPECT_FALSE(waiter->has_value());
}

TEST_F(Successors, AnUnknownPollLeavesTheTicketToItsCaller) {
  const auto old = ada.hold("a", 60s);
  ada.deaf = ada.mute = true;
  const leases::Secret secret{7};
  const Reply first = world.await(bob.write(leases::Adopt{old->handle(), secret}));
  const leases::Adopt poll{{first.as<leases::AdoptionPending>()->ticket, secret}, secret};
  world.run_for(55s);
  bob.deaf = true;
  EXPECT_EQ(world.await(bob.write(poll)).outcome, Outcome::kUnknown);
  bob.deaf = false;
  world.run_for(10s);
  EXPECT_TRUE(world.await(bob.write(poll)).as<leases::Adopted>());
}

TEST_F(Successors, APreemptorThatJoinsTheQueueAgainRevokesNobody) {
  const auto victim = ada.hold("a", 10s);
  const auto first = preempt(bob);
  world.run_for(10ms);
  const auto second = preempt(cat);
  world.run_for(10ms);
  victim->release(world.now, {});
  const auto won = world.await(first).holdings.at(0);
  world.await(ada.write(leases::ClearWaitQueue{"a"}));
  world.run_for(5s);
  EXPECT_EQ(won->standing(world.now), Standing::kHeld);
  won->release(world.now, {});
  EXPECT_EQ(world.await(second).holdings.size(), 1);
}

TEST_F(Successors, APreemptorJoinsTheQueueAgainThoughItsVictimWasReplaced) {
  const auto victim = ada.hold("a", 10s);
  const auto first = preempt(bob, victim->validity().token);
  world.run_for(10ms);
  const auto second = preempt(cat, victim->validity().token);
  world.run_for(10ms);
  victim->release(world.now, {});
  const auto won = world.await(first).holdings.at(0);
  world.await(ada.write(leases::ClearWaitQueue{"a"}));
  const auto waiter = ada.acquire("a", 10s, kForever);
  world.run_for(5s);
  EXPECT_EQ(won->standing(world.now), Standing::kHeld);
  won->release(world.now, {});
  EXPECT_EQ(world.await(second).holdings.size(), 1);
  EXPECT_FALSE(waiter->has_value());
}

TEST_F(Successors, APreemptorPassesAWaitOfItsOwnClient) {
  const auto victim = ada.hold("a", 3s);
  const auto wait = bob.acquire("a", 10s, kForever);
  world.run_for(10ms);
  const Acquired won = world.await(preempt(bob, victim->validity().token));
  ASSERT_EQ(won.holdings.size(), 1);
  EXPECT_FALSE(wait->has_value());
  won.holdings[0]->release(world.now, {});
  EXPECT_EQ(world.await(wait).holdings.size(), 1);
}

TEST_F(Successors, WaitsOutlastTheMomentBeforeARotatedKeyArrives) {
  const auto old = ada.hold("a", 2s);
  const auto adoption = adopt(bob, old->handle());
  const auto wait = cat.acquire("a", 10s, kForever);
  world.run_for(100ms);
  world.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
  world.run_for(1s);
  world.credential = leases::kOperator;
  ASSERT_FALSE(adoption->has_value() || wait->has_value());
  world.await(adoption).holdings.at(0)->release(world.now, {});
  EXPECT_EQ(world.await(wait).holdings.size(), 1);
}

TEST_F(Successors, AWaitOutlastsOneRotationAfterAnother) {
  const auto holder = ada.hold("a", 1min);
  const auto wait = cat.acquire("a", 10s, kForever);
  for (int rotation = 0; rotation < 3; ++rotation) {
    world.run_for(4s);
    world.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
    world.run_for(500ms);
    world.credential = leases::kOperator;
  }
  holder->release(world.now, {});
  EXPECT_EQ(world.await(wait).holdings.size(), 1);
}

TEST_F(Successors, AReleaseOutlastsTheMomentBeforeARotatedKeyArrives) {
  const auto holder = ada.hold("a", 1min);
  world.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
  holder->release(world.now, {});
  world.run_for(250ms);
  world.credential = leases::kOperator;
  ada.client.on_new_key(world.now);
  world.run_for(5s);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST_F(Successors, ReleasesShareOneWaitForEachKey) {
  const auto holder = ada.hold("a", 1min);
  for (int key = 7; key < 9; ++key) {
    world.credential = leases::credential_of(leases::principal_of(leases::kOperator), key);
    std::vector<Later<Reply>> releases(1000);
    for (auto& release : releases) release = ada.write(leases::Release{holder->handle()});
    world.run_for(1900ms);
    for (const auto& release : releases) ASSERT_FALSE(release->has_value());
    world.run_for(600ms);
    ASSERT_TRUE(ada.client.idle());
    for (const auto& release : releases) {
      ASSERT_TRUE((*release)->failed_as(leases::Failed::Reason::kDenied));
    }
    ada.client.on_new_key(world.now);
  }
}

TEST_F(Successors, AReleaseThatAwaitsAKeyKeepsItsTimeoutAndGoesOn) {
  World::User& hasty = world.user({.retry_for = 500ms, .resolve_for = 500ms});
  const auto holder = hasty.hold("a", 1min);
  world.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
  const auto release = hasty.write(leases::Release{holder->handle()});
  world.run_for(1300ms);
  ASSERT_TRUE(release->has_value());
  EXPECT_TRUE((*release)->still_trying);
  EXPECT_TRUE(hasty.client.is_giving_up(holder->handle().token));
  world.credential = leases::kOperator;
  world.run_for(500ms);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST_F(Successors, AReleaseKeepsItsTimeoutThoughItIsDeniedBetweenTwoOutages) {
  World::User& user = world.user({.retry_for = 5s, .resolve_for = 5s});
  const auto holder = user.hold("a", 1min);
  world.loss = 1;
  world.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
  const auto release = user.write(leases::Release{holder->handle()});
  world.run_for(8s);
  world.loss = 0;
  world.run_for(1s);
  world.loss = 1;
  world.run_for(900ms);
  ASSERT_FALSE(release->has_value());
  world.run_for(200ms);
  ASSERT_TRUE(release->has_value());
  EXPECT_TRUE((*release)->still_trying);
  world.loss = 0;
  world.credential = leases::kOperator;
  world.run_for(2s);
  EXPECT_EQ(world.service.census().leases, 0);
}

TEST_F(Successors, ReleasesAwaitARotatedKeyThoughOthersAreRefusedForRoom) {
  for (Duration late = 100ms; late <= 500ms; late += 20ms) {
    World full(Servers::kCurrent, {.max_results = 1});
    full.credential = leases::kOperator;
    World::User& user = full.user();
    const auto kept = user.hold("kept", 1min);
    std::vector<leases::Handle> handles;
    for (int i = 0; i < 300; ++i) handles.push_back(user.hold(std::to_string(i), 1min)->handle());
    full.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
    full.one_way = [turn = 0]() mutable { return Duration(500us + ++turn % 7 * 700us); };
    for (const leases::Handle& handle : handles) user.write(leases::Release{handle});
    for (Duration passed{}; passed < 4s; passed += 20ms) {
      if (passed == late) full.credential = leases::kOperator;
      if (passed % 60ms == 0ms) user.write(leases::Renew{kept->handle()});
      full.run_for(20ms);
    }
    ASSERT_EQ(full.service.census().leases, 1) << late.count();
  }
}

TEST_F(Successors, AWaitIsDeniedIfNoNewKeyArrives) {
  const auto holder = ada.hold("a", 1min);
  const auto wait = cat.acquire("a", 10s, kForever);
  const auto short_wait = bob.acquire("a", 10s, 1500ms);
  world.run_for(100ms);
  world.credential = leases::credential_of(leases::principal_of(leases::kOperator), 7);
  world.run_for(3s);
  ASSERT_TRUE(wait->has_value());
  EXPECT_TRUE(world.await(wait).reply.failed_as(leases::Failed::Reason::kDenied));
  EXPECT_TRUE(world.await(short_wait).reply.failed_as(leases::Failed::Reason::kDenied));
}

TEST_F(Successors, APreemptorThatJoinsTheQueueAgainIsStillFirst) {
  const auto victim = ada.hold("a", 60s);
  const auto preemption = preempt(bob);
  world.run_for(10ms);
  bob.mute = true;
  world.await(ada.write(leases::ClearWaitQueue{"a"}));
  const auto waiter = cat.acquire("a", 10s, kForever);
  world.run_for(10ms);
  bob.mute = false;
  world.run_for(5s);
  victim->release(world.now, {});
  world.run_for(1s);
  ASSERT_NE(preemption->has_value(), waiter->has_value());
  EXPECT_TRUE(preemption->has_value());
}

TEST_F(Successors, APreemptionWhoseGrantCameTooLateHasHadItsEffect) {
  bob.deaf = true;
  const auto preemption = preempt(bob);
  world.run_for(12s);
  bob.deaf = false;
  EXPECT_EQ(world.await(preemption).effect, Effect::kDone);
}

TEST_F(Successors, APreemptorOutwaitsItsClientsCancelledWait) {
  const auto victim = ada.hold("a", 3s);
  const auto wait = std::make_shared<std::optional<Acquired>>();
  Claim claim = bob.claim(wait);
  claim.outwaits_itself = true;
  bob.acquirer.acquire("a", {10s}, kForever, world.now, claim);
  world.run_for(10ms);
  bob.acquirer.stop_waiting(world.now);
  EXPECT_EQ(world.await(preempt(bob)).holdings.size(), 1);
}

TEST_F(Successors, APreemptorDoesNotWaitForACordon) {
  world.await(ada.write(leases::Cordon{"a"}));
  EXPECT_TRUE(world.await(preempt(bob)).reply.as<leases::Busy>());
}

TEST_F(Successors, AWaitersConditionMustHoldAtItsGrant) {
  const auto holder = ada.hold("a", 10s);
  const auto term = bob.hold("leader", 10s);
  const auto wait = std::make_shared<std::optional<Acquired>>();
  Claim claim = bob.claim(wait);
  claim.condition = leases::Condition{"leader", term->validity().token};
  bob.acquirer.acquire("a", {10s}, kForever, world.now, claim);
  world.run_for(1s);
  term->release(world.now, {});
  world.run_for(1s);
  holder->release(world.now, {});
  EXPECT_TRUE(world.await(wait).reply.failed_as(leases::Failed::Reason::kConditionFailed));
  EXPECT_EQ(world.service.census().names, 0);
}

TEST(NewCluster, OnlyACallThatMayWaitSitsOutItsPause) {
  World world({.grants_from = 1min});
  World::User& ada = world.user();
  for (const leases::Millis wait : {0ms, 5000ms}) {
    EXPECT_TRUE(
        world.await(ada.acquire("a", 1s, wait)).reply.failed_as(leases::Failed::Reason::kFull));
  }
  EXPECT_EQ(world.await(ada.acquire("a", 1s, kForever)).holdings.size(), 1);
  EXPECT_LT(world.now - world.start, 62s);
  EXPECT_LT(ada.calls.ordinary.size(), 90);
}

}  // namespace
}  // namespace tidelock::client
