// What a call wins by spending a handle or a ticket is kept for its retry, and for nobody else.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct SpentHandles : ::testing::Test {
  struct Call {
    Later<Acquired> result = std::make_shared<std::optional<Acquired>>();
    Acquirer::Wait wait = nullptr;
  };

  Call adopt() {
    Call call;
    call.wait = bob.acquirer.adopt(old->handle(), world.now, bob.claim(call.result));
    return call;
  }
  Acquired redeem(leases::Handle ticket, Bytes value = {}) {
    const Call call;
    bob.acquirer.redeem(ticket, "a", {.ttl = 1min, .value = std::move(value)}, world.now,
                        bob.claim(call.result));
    return world.await(call.result);
  }
  leases::Handle transfer() {
    const Reply reply = world.await(ada.write(leases::Transfer{old->handle(), {7}}));
    return {reply.as<leases::Transferred>()->ticket, {7}};
  }
  void abandon_an_adoption_whose_answer_is_lost() {
    bob.deaf = true;
    const Call call = adopt();
    world.run_for(1s);
    bob.acquirer.abandon(call.wait, world.now);
    bob.deaf = false;
  }
  static bool is_gone(const Acquired& acquired) {
    return acquired.reply.failed_as(leases::Failed::Reason::kGone) &&
           acquired.effect == Effect::kNone;
  }

  World world{Servers::kCurrent};
  World::User& ada = world.user();
  World::User& bob = world.user();
  std::shared_ptr<Holding> old = ada.hold("a", 1min);
  Later<Acquired> rival = world.user().acquire("a", 1h, kForever);
};

TEST_F(SpentHandles, OnlyOneOfTwoRetriesGetsTheLease) {
  world.await(ada.write(leases::HandOff{old->handle()}));
  abandon_an_adoption_whose_answer_is_lost();
  const Call first = adopt();
  const Call second = adopt();
  const auto lease = world.await(first.result).holdings.at(0);
  EXPECT_TRUE(is_gone(world.await(second.result)));
  EXPECT_TRUE(world.await(bob.write(leases::Renew{lease->handle()})).as<leases::Renewed>());
  EXPECT_FALSE(rival->has_value());
}

TEST_F(SpentHandles, ACancelledAdoptionIsKeptForAWholeTtl) {
  const Call call = adopt();
  world.run_for(19s);  // Its next poll is almost due.
  bob.acquirer.abandon(call.wait, world.now);
  world.run_for(59s);
  EXPECT_EQ(world.await(adopt().result).holdings.size(), 1);
  EXPECT_FALSE(rival->has_value());
}

TEST_F(SpentHandles, AnAdoptionWhoseTermHasEndedIsKeptForAWholeTtl) {
  const auto term = bob.hold("term", 1h);
  const Call call;
  Claim claim = bob.claim(call.result);
  claim.condition = leases::Condition{"term", term->validity().token};
  const Acquirer::Wait wait = bob.acquirer.adopt(old->handle(), world.now, claim);
  world.run_for(19s);  // Its next poll is almost due.
  term->release(world.now, {});
  world.run_for(10ms);
  bob.acquirer.abandon(wait, world.now);
  world.run_for(59s);
  KNOWN_ISSUE(world.await(adopt().result).holdings.size() == 1);
}

TEST_F(SpentHandles, ALateLastPollWinsNothingOnceItsTermHasEnded) {
  const auto term = bob.hold("term", 1h);
  const Call call;
  Claim claim = bob.claim(call.result);
  claim.condition = leases::Condition{"term", term->validity().token};
  const Acquirer::Wait wait = bob.acquirer.adopt(old->handle(), world.now, claim);
  world.run_for(58s);
  world.await(ada.write(leases::Release{term->handle()}));
  bob.mute = true;
  bob.acquirer.abandon(wait, world.now);
  world.run_for(3s);  // The old holder's deadline passes.
  bob.mute = false;
  world.run_for(3s);
  const Reply name = world.await(ada.get("a"));
  EXPECT_TRUE(name.as<leases::Lease>()->holders.at(0).in_transfer);
}

TEST_F(SpentHandles, ARetryGetsTheLeaseThatTheLastPollWon) {
  const Call call = adopt();
  world.run_for(59s);
  bob.mute = true;
  bob.acquirer.abandon(call.wait, world.now);
  world.run_for(2s);
  const Call retry = adopt();
  bob.mute = false;
  EXPECT_EQ(world.await(retry.result).holdings.size(), 1);
  EXPECT_FALSE(rival->has_value());
}

TEST_F(SpentHandles, ManyAbandonedRetriesAreEachSentOnce) {
  world.await(ada.write(leases::HandOff{old->handle()}));
  for (int i = 0; i < 100; ++i) bob.acquirer.abandon(adopt().wait, world.now);
  // The answers come in any order.
  world.one_way = [this] { return 500us + world.random() % 500 * 1us; };
  EXPECT_EQ(world.await(adopt().result).holdings.size(), 1);
  EXPECT_EQ(bob.calls.ordinary.size(), 101);
}

TEST_F(SpentHandles, ARetryBelievesNoLongerThanTheFirstCallWouldHave) {
  world.await(ada.write(leases::HandOff{old->handle()}));
  abandon_an_adoption_whose_answer_is_lost();
  world.run_for(30s);
  const auto lease = world.await(adopt().result).holdings.at(0);
  world.await(rival);
  EXPECT_FALSE(lease->is_valid(world.now));
}

TEST_F(SpentHandles, ARetryAfterTheLeasesEndIsToldThatItIsGone) {
  world.await(ada.write(leases::HandOff{old->handle()}));
  abandon_an_adoption_whose_answer_is_lost();
  world.await(rival);
  EXPECT_TRUE(is_gone(world.await(adopt().result)));
}

TEST_F(SpentHandles, ARetryAfterTheTicketsEndIsToldThatItIsGone) {
  abandon_an_adoption_whose_answer_is_lost();
  world.await(rival);
  EXPECT_TRUE(is_gone(world.await(adopt().result)));
}

TEST_F(SpentHandles, AnUnknownRedemptionIsKeptForARetryOnTheSameTerms) {
  const leases::Handle ticket = transfer();
  bob.deaf = true;
  ASSERT_EQ(redeem(ticket).reply.outcome, Outcome::kUnknown);
  bob.deaf = false;
  EXPECT_TRUE(is_gone(redeem(ticket, "another value")));
  EXPECT_EQ(redeem(ticket).holdings.size(), 1);
  EXPECT_FALSE(rival->has_value());
}

TEST_F(SpentHandles, ARedemptionThatCameTooLateIsKept) {
  const leases::Handle ticket = transfer();
  const Call late;
  world.one_way = [] { return 2s; };
  bob.acquirer.redeem(ticket, "a", {3s}, world.now, bob.claim(late.result));
  world.run_for(2100ms);
  world.sequencers = {Mode::kDead, Mode::kDead};
  ASSERT_EQ(world.await(late.result).ending, Acquired::Ending::kTooLate);
  EXPECT_TRUE(bob.client.unclaimed().take_for(leases::Redeem{.ticket = ticket, .ttl = 3s}));
  const auto granted = world.await(late.result).reply.as<leases::Granted>()->token;
  EXPECT_FALSE(bob.client.is_giving_up(granted));
}

TEST_F(SpentHandles, AReleaseAfterAnUnknownTransferFreesTheName) {
  ada.deaf = true;
  ASSERT_EQ(world.await(ada.write(leases::Transfer{old->handle(), {7}})).outcome,
            Outcome::kUnknown);
  ada.deaf = false;
  ada.write(leases::Release{old->handle()});
  world.run_for(3s);
  EXPECT_TRUE(rival->has_value());
}

TEST(EndlessWait, KeepsItsPlaceAheadOfALaterWait) {
  World world{Servers::kCurrent};
  World::User& holder = world.user();
  const auto held = holder.hold("a", 1min);
  const auto first = world.user().acquire("a", 1min, kForever);
  world.run_for(1s);
  const auto second = world.user().acquire("a", 1min, 1min);
  world.run_for(10s);
  held->release(world.now, {});
  world.run_for(1s);
  EXPECT_TRUE(first->has_value());
  EXPECT_FALSE(second->has_value());
}

}  // namespace
}  // namespace tidelock::client
