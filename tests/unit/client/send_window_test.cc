// Which of an identity's requests are sent, and which wait.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

TEST(SendWindow, ReadsThatWaitAtTheFrontendDoNotHoldBackARenewal) {
  World world;
  auto& ada = world.user();
  ada.auto_renew = true;
  const auto lease = ada.hold("printer", 2s);
  world.ordinary_calls_wait = 4s;
  for (int i = 0; i < 1000; ++i) ada.get("x");
  world.run_for(5s);
  EXPECT_EQ(ada.changes, std::vector<Standing>{});
}

TEST(SendWindow, WritesThatOvertakeAStuckOneLeaveNumbersForARenewal) {
  World world;
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 1min);
  world.ordinary_calls_wait = 4s;
  const auto stuck = ada.write(take("scanner"));
  world.run_for(10ms);
  world.ordinary_calls_wait = 0s;
  for (int i = 0; i < 1000; ++i) ada.write(take(std::to_string(i)));
  world.run_for(1s);

  EXPECT_NE(world.await(ada.write(leases::Renew{lease->handle()})).as<leases::Renewed>(), nullptr);
  EXPECT_FALSE(*stuck);
}

TEST(SendWindow, ALostRenewalIsSentAgainWhileAnOlderReadWaitsAtTheFrontend) {
  World world;
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 3s);
  world.ordinary_calls_wait = 4s;
  ada.get("x");
  world.run_for(1s);
  ada.mute = true;
  const auto renewal = ada.write(leases::Renew{lease->handle()});
  world.run_for(500ms);
  ada.mute = false;
  EXPECT_NE(world.await(renewal).as<leases::Renewed>(), nullptr);
}

TEST(SendWindow, LaterCallsWaitUntilTheWholeBatchIsAnsweredAndThenLeaveTogether) {
  World world;
  auto& ada = world.user();
  world.ordinary_calls_wait = 1s;
  const auto first = ada.get("x");
  ada.get("x");
  for (int i = 0; i < 50; ++i) {
    world.run_for(10ms);
    ada.get("x");
  }
  EXPECT_EQ(ada.calls.ordinary.size(), 2);
  world.await(first);
  world.run_for(10ms);
  EXPECT_EQ(ada.calls.ordinary.size(), 52);
}

TEST(SendWindow, BatchesOfCostlyWritesGrowOnlyWhileTheRateKeepsUp) {
  World world;
  auto& ada = world.user();
  // A batch's writes have the same time of leaving.
  const auto batches_of = [&](std::size_t count) {
    std::vector<Later<Reply>> writes;
    while (writes.size() < count) writes.push_back(ada.write(leases::Revoke{"printer", {}}));
    std::vector<int> sizes;
    Instant last = kNever;
    for (const auto& write : writes) {
      const Instant sent = world.await(write).first_sent;
      if (std::exchange(last, sent) != sent) sizes.push_back(0);
      ++sizes.back();
    }
    return sizes;
  };
  EXPECT_EQ(batches_of(62), (std::vector{6, 12, 22, 22}));
  world.rate = 4;
  EXPECT_EQ(batches_of(18), (std::vector{6, 6, 6}));
}

TEST(SendWindow, ABatchThatIsBeingResolvedIsStillOut) {
  World world;
  auto& ada = world.user();
  ada.mute = true;
  ada.write(take("printer"));
  world.run_for(4s);
  const auto later = ada.write(take("scanner"));
  EXPECT_EQ(world.await(later).outcome, Outcome::kNotExecuted);
}

TEST(SendWindow, AWriteThatWaitedForTheBatchStillHasTimeToBeAnswered) {
  World world;
  auto& ada = world.user({.retry_for = 5s});
  world.ordinary_calls_wait = 4800ms;
  ada.get("x");
  world.run_for(10ms);
  world.ordinary_calls_wait = 1s;
  EXPECT_NE(world.await(ada.write(take("printer"))).as<leases::Granted>(), nullptr);
}

TEST(SendWindow, ConfirmationsDoNotWaitForTheBatchButReleasesDo) {
  World world;
  auto& ada = world.user();
  world.ordinary_calls_wait = 1s;
  ada.get("x");
  world.run_for(10ms);
  const auto release = ada.write(leases::Release{});
  const auto confirm = ada.write(leases::Confirm{});
  world.run_for(10ms);
  EXPECT_TRUE(*confirm);
  EXPECT_FALSE(*release);
}

TEST(SendWindow, TheKeepaliveAndTheRegistrationThatARenewalWaitsForAreUrgent) {
  World world({.client_idle = 1s});
  const leases::Handle lease = world.user().hold("printer", 1min)->handle();
  auto& bob = world.user();
  world.run_for(2s);
  world.ordinary_calls_wait = 1h;
  EXPECT_NE(world.await(bob.write(leases::Renew{lease})).as<leases::Renewed>(), nullptr);
}

TEST(SendWindow, ARenewalThatFindsTheResultTableFullPromotesTheWritesThatItWaitsFor) {
  World world({.max_results = 1, .result_reserve_bytes = 0});
  auto& ada = world.user();
  const auto lease = ada.hold("printer", 1min);
  world.user().hold("fills-the-table", 1min);
  world.ordinary_calls_wait = 4s;
  ada.write(take("scanner"));
  world.run_for(10ms);
  const auto renewal = ada.write(leases::Renew{lease->handle()});
  world.run_for(100ms);
  EXPECT_TRUE(*renewal);
}

TEST(SendWindow, AConfirmThatFindsTheResultTableFullPromotesTheWritesThatItWaitsFor) {
  World world({.max_results = 1, .result_reserve_bytes = 0});
  auto& ada = world.user();
  world.user().hold("fills-the-table", 1min);
  world.ordinary_calls_wait = 4s;
  ada.write(take("scanner"));
  world.run_for(10ms);
  const auto confirm = ada.write(leases::Confirm{});
  world.run_for(100ms);
  EXPECT_TRUE(*confirm);
}

// The principal is at its quota of results. Ada has 1,000 leases of 3 s, and each of her callers
// tries a taken name every 100 ms. Returns how often a lease of hers changed its standing.
std::size_t doubts_beside_busy_answers(int callers, Duration round_trip,
                                       const Bytes& name = "taken", std::size_t value = 200,
                                       std::uint32_t room_for_groups = UINT32_MAX) {
  World world({.max_results = 1});
  world.service.room_for_groups = room_for_groups;
  const leases::Acquire taken{name, {7}, {.ttl = 1h, .value = Bytes(value, 'v')}};
  world.await(world.user().write(taken));
  auto& ada = world.user();
  ada.auto_renew = true;
  world.one_way = [] { return 10us; };
  std::vector<std::shared_ptr<Holding>> held;
  for (int i = 0; i < 1000; ++i) held.push_back(ada.hold(std::to_string(i), 3s));
  world.one_way = [round_trip] { return round_trip / 2; };
  std::vector<Later<Reply>> tries(callers);
  for (int round = 0; round < 100; ++round) {
    for (Later<Reply>& last : tries) {
      if (last && !*last) continue;
      EXPECT_TRUE(!last || (*last)->as<leases::Busy>() != nullptr);
      last = ada.write(taken);
    }
    world.run_for(100ms);
  }
  return ada.changes.size();
}

TEST(SendWindow, BusyAnswersThatFillTheReserveCostNoLease) {
  EXPECT_EQ(doubts_beside_busy_answers(30, 10ms), 0U);
}

TEST(SendWindow, AWholeBatchThatFindsNoRoomCostsNoLease) {
  EXPECT_EQ(doubts_beside_busy_answers(130, 30ms), 0U);
}

TEST(SendWindow, RenewalsLeaveTheReserveToLongBusyAnswers) {
  EXPECT_EQ(doubts_beside_busy_answers(130, 30ms, "taken", leases::kMaxValue), 0U);
  const Bytes name(leases::kMaxName, 'n');
  EXPECT_EQ(doubts_beside_busy_answers(130, 25ms, name, leases::kMaxValue), 0U);
}

TEST(SendWindow, TheLongestBusyAnswersCostNoLeaseThoughTheServiceIsFar) {
  const Bytes name(leases::kMaxName, 'n');
  EXPECT_EQ(doubts_beside_busy_answers(130, 40ms, name, leases::kMaxValue), 0);
}

// Ada's principal has no room for further groups, so most of her leases are renewed one by one.
TEST(SendWindow, BusyAnswersCostNoLeaseThatIsRenewedAlone) {
  constexpr std::uint32_t kRoom = leases::kOwnGroups;
  EXPECT_EQ(doubts_beside_busy_answers(30, 10ms, "taken", 200, kRoom), 0U);
  EXPECT_EQ(doubts_beside_busy_answers(130, 30ms, "taken", 200, kRoom), 0U);
  EXPECT_EQ(doubts_beside_busy_answers(130, 30ms, "taken", leases::kMaxValue, kRoom), 0U);
}

TEST(SendWindow, TheLongestBusyAnswersCostNoLeaseThatIsRenewedAlone) {
  const Bytes name(leases::kMaxName, 'n');
  KNOWN_ISSUE(doubts_beside_busy_answers(130, 25ms, name, leases::kMaxValue, leases::kOwnGroups) ==
              0);
}

// Ada holds a lease for 6 s, so a renewal is due after 1 s. Ordinary calls take 4 s.
struct SlowService : ::testing::Test {
  SlowService() {
    ada.calls = {};
    world.ordinary_calls_wait = 4s;
  }

  Later<Reply> renew(leases::Millis ttl = {}) {
    auto later = std::make_shared<std::optional<Reply>>();
    lease->renew(
        world.now, [later](const Reply& got) { *later = got; }, ttl);
    return later;
  }
  void send_a_batch() {
    ada.get("x");
    world.run_for(10ms);
  }

  World world;
  World::User& ada = world.user();
  std::shared_ptr<Holding> lease = ada.hold("printer", 6s);
};

TEST_F(SlowService, ARenewalThatWaitsInTheClientBecomesUrgentWhenItIsDue) {
  send_a_batch();
  const auto renewal = renew();
  world.run_for(900ms);
  EXPECT_FALSE(*renewal);
  world.run_for(100ms);
  EXPECT_TRUE(*renewal);
}

TEST_F(SlowService, ARenewalThatWaitsAtTheFrontendBecomesUrgentWhenItIsDue) {
  for (int round = 0; round < 2; ++round) {
    const Instant sent = world.now;
    const Reply reply = world.await(renew());
    EXPECT_LE(reply.ended, sent + 1s);
    EXPECT_EQ(lease->validity().until, validity_end(sent, 6s));
    EXPECT_TRUE(ada.client.idle());
  }
  world.run_for(5s);
  EXPECT_EQ(ada.calls.urgent.size(), 2);
}

TEST_F(SlowService, ARenewalThatIsAskedForWhileAnotherIsOutFallsDueToo) {
  renew();
  world.run_for(500ms);
  const auto second = renew();
  world.run_for(1100ms);
  EXPECT_TRUE(*second);
}

TEST_F(SlowService, ALaterRenewalFallsDueOnlyWhenNoUrgentOneOfItsLeaseIsOut) {
  world.run_for(1s);
  ada.mute = true;
  renew();
  const auto second = renew(1min);
  const auto third = renew(2min);
  world.run_for(1500ms);
  EXPECT_EQ(ada.calls.urgent.size(), 1);
  ada.mute = false;
  world.run_for(1s);
  EXPECT_TRUE(*second && *third);
}

// The first renewal times out in an outage, and the second is asked for just before that is known.
struct FailedRenewal : SlowService {
  void expect_the_next_to_fall_due(bool behind_a_batch) {
    world.ordinary_calls_wait = 0s;
    lease = ada.hold("scanner", 1min);
    world.ordinary_calls_wait = 4s;
    world.run_for(10s);
    ada.mute = true;
    const auto first = renew();
    world.run_for(ada.client.settings().retry_for + 100ms);
    if (behind_a_batch) send_a_batch();
    const auto second = renew();
    ada.mute = false;
    EXPECT_EQ(world.await(first).outcome, Outcome::kNotExecuted);
    world.run_for(100ms);
    EXPECT_TRUE(*second);
    EXPECT_GT(lease->validity().until, world.now + 55s);
  }
};

TEST_F(FailedRenewal, MakesOneThatWaitsInTheClientDue) { expect_the_next_to_fall_due(true); }

TEST_F(FailedRenewal, MakesOneThatWaitsAtTheFrontendDue) { expect_the_next_to_fall_due(false); }

TEST_F(SlowService, ARenewalThatIsDueAlreadyLeavesAsUrgent) {
  world.run_for(1s);
  world.await(renew());
  EXPECT_EQ(ada.calls.ordinary.size(), 0);
}

TEST_F(SlowService, RenewalsThatWaitShareOneRequestUnlessTheirTtlsDiffer) {
  world.ordinary_calls_wait = 200ms;
  send_a_batch();
  const auto first = renew();
  world.run_for(10ms);
  const auto second = renew();
  const auto longer = renew(2min);

  EXPECT_EQ(world.await(first).number, world.await(second).number);
  EXPECT_NE(world.await(longer).number, world.await(first).number);
  EXPECT_GT(lease->validity().until, world.now + 1min);
}

TEST_F(SlowService, ARenewalThatIsDueTakesOneThatWaitsAlong) {
  send_a_batch();
  const auto waiting = renew();
  const auto due = ada.write(leases::Renew{lease->handle()});
  world.run_for(10ms);
  EXPECT_TRUE(*waiting && *due);
}

TEST_F(SlowService, ARenewalDoesNotShareARequestThatHasBeenSent) {
  ada.get("x");
  const auto sent = renew();
  world.run_for(10ms);
  const auto next = renew();
  world.ordinary_calls_wait = 0s;
  EXPECT_NE(world.await(sent).number, world.await(next).number);
}

TEST_F(SlowService, ARenewalDoesNotShareARequestThatHasBeenSentAndIsPromoted) {
  ada.get("x");
  const auto sent = renew();
  world.run_for(10ms);
  // More than the write numbers allow, so that the batch is promoted at once.
  for (std::size_t i = 0; i < leases::kMaxInFlight; ++i) ada.write(leases::Confirm{});
  const auto next = renew();
  world.ordinary_calls_wait = 0s;
  EXPECT_NE(world.await(sent).number, world.await(next).number);
}

TEST_F(SlowService, AskingOftenMakesNoMoreUrgentCalls) {
  world.run_for(1s);
  for (int i = 0; i < 100; ++i) renew(6s + i * 1ms);
  world.run_for(500ms);
  EXPECT_EQ(ada.calls.urgent.size(), 1);
}

TEST_F(SlowService, AnOutageDrawsOneUrgentRenewalOfALeaseHoweverOftenItsHolderAsks) {
  world.run_for(1s);
  world.sequencers = {Mode::kStandby, Mode::kStandby};
  for (int i = 0; i < 40; ++i, world.run_for(100ms)) renew();
  EXPECT_EQ(ada.calls.urgent.size(), 1);
}

// A write's number must be near that of the oldest write that is unanswered.
TEST_F(SlowService, UrgentWritesThatRunOutOfNumbersPromoteTheWriteThatHoldsThemBack) {
  ada.write(take("scanner"));
  const Instant began = world.now;
  for (std::size_t i = 0; i < 2 * leases::kMaxInFlight; ++i) {
    world.await(ada.write(leases::Renew{lease->handle()}));
  }
  EXPECT_LT(world.now - began, 2s);
}

// One client, whose window is full of unanswered calls.
class FullWindow : public ::testing::Test {
 protected:
  void SetUp() override {
    ada.mute = true;
    for (std::size_t i = 0; i < leases::kMaxInFlight; ++i) ada.write(leases::Release{});
    world.run_for(100ms);
  }

  Later<Reply> renew(leases::Millis ttl = {}) {
    return ada.write(leases::Renew{lease->handle(), ttl});
  }

  World world;
  World::User& ada = world.user();
  std::shared_ptr<Holding> lease = ada.hold("printer", 1min);
};

TEST_F(FullWindow, ARenewalOvertakesTheBacklog) {
  const auto earlier = ada.write(take("scanner"));
  const auto renewal = renew();
  ada.mute = false;
  EXPECT_LT(world.await(renewal).number, world.await(earlier).number);
}

TEST_F(FullWindow, RenewalsThatAreAlikeShareARequestButOnlyUntilItIsSent) {
  const auto first = renew();
  world.run_for(10ms);
  const auto second = renew();
  const auto longer = renew(2min);
  ada.mute = false;

  EXPECT_EQ(world.await(second).number, world.await(first).number);
  EXPECT_EQ(world.await(longer).as<leases::Renewed>()->ttl, 2min);
  world.run_for(1s);
  const auto sent = renew();
  world.run_for(0s);
  const auto next = renew();
  EXPECT_NE(world.await(sent).number, world.await(next).number);
}

TEST_F(FullWindow, ARenewalWithTheWrongSecretDoesNotShareTheAnswerToARightOne) {
  renew();
  const auto forged = ada.write(leases::Renew{{lease->handle().token, {}}});
  ada.mute = false;
  EXPECT_EQ(world.await(forged).as<leases::Renewed>(), nullptr);
}

}  // namespace
}  // namespace tidelock::client
