#include <set>

#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

using Waiting = Story;

TEST_F(Waiting, AReleaseCallsTheFirstInTheQueueOnItsOwnConnection) {
  const Handle lease = ada.hold("printer");
  const Handle bobs = bob.queue("printer");
  const Handle cats = cat.queue("printer");
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{bobs})));

  ada.release(lease);
  EXPECT_THAT(service.take_called(), ElementsAre(bobs.token));
  EXPECT_THAT(service.outputs.called_connections, ElementsAre(bob.caller.connection));
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{cats})));
  EXPECT_TRUE(is<Busy>(ada.try_acquire("printer")));
  EXPECT_GT(bob.confirm(bobs).token, cats.token);
}

TEST_F(Waiting, AClientHasOnePlaceInAQueue) {
  const Acquire again{"printer", {}, {1s}, 1min};
  const Handle lease = ada.hold("printer");
  cat.queue("printer");
  bob.queue("printer", {1s}, 200ms);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_TRUE(is<Busy>(bob.write(again)));

  service.pass(200ms);
  EXPECT_TRUE(is<Queued>(bob.write(again)));
  ada.release(lease);
  EXPECT_TRUE(is<Busy>(cat.write(again))) << "it has been called";
}

TEST_F(Waiting, ACalledWaiterHoldsNothingYet) {
  const Handle lease = ada.hold("printer");
  const Handle waiter = bob.queue("printer");
  ada.release(lease);

  EXPECT_FALSE(service.validate("printer", waiter.token));
  EXPECT_EQ(reason(bob.write(Renew{waiter})), Reason::kGone);
  EXPECT_EQ(service.get("printer").holder_count, 0U);
  EXPECT_EQ(service.get("printer").waiter_count, 1U);
}

// A waiter believes from the moment it confirms, not from the moment it was called.
TEST_F(Waiting, ALateConfirmationStillGetsAWholeTtl) {
  const Handle first = ada.hold("printer");
  const Handle waiter = bob.queue("printer", {1s});
  ada.release(first);
  service.pass(400ms);

  const Handle lease = bob.confirm(waiter);
  service.pass(999ms);
  EXPECT_TRUE(service.validate("printer", lease.token));
}

TEST_F(Waiting, AWaiterIsRemindedAndThenLosesItsOfferButNotItsPlace) {
  const Handle lease = ada.hold("printer");
  const Handle bobs = bob.queue("printer");
  const Handle cats = cat.queue("printer");
  ada.release(lease);
  for (int i = 0; i < 499; ++i) service.pass(1ms);
  // At 0, 5, 10, 20, 40, 80, 160 and 320 ms.
  EXPECT_EQ(service.take_called(), std::vector<Token>(8, bobs.token));

  service.pass(1ms);
  EXPECT_THAT(service.take_called(), ElementsAre(cats.token));
  const Handle adas = ada.queue("printer");
  const Handle cats_lease = cat.confirm(cats);
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{bobs})));
  cat.release(cats_lease);
  EXPECT_TRUE(is<Queued>(ada.write(Confirm{adas})));
  bob.confirm(bobs);
}

TEST_F(Waiting, ExpiryCallsAWaiterAtTheRenewedDeadline) {
  const Handle lease = ada.hold("printer", {1s});
  const Handle waiter = bob.queue("printer");
  service.pass(500ms);
  ada.write(Renew{lease});
  service.pass(999ms);
  EXPECT_THAT(service.take_called(), IsEmpty());
  service.pass(1ms);
  EXPECT_THAT(service.take_called(), ElementsAre(waiter.token));
}

TEST_F(Waiting, ASharerDoesNotPassAWaitingWriter) {
  ada.hold("table", {1s, kShared});
  const Handle writer = bob.queue("table");
  EXPECT_TRUE(is<Busy>(cat.try_acquire("table", {1s, kShared})));
  const Handle reader = cat.queue("table", {1s, kShared});

  bob.release(writer);
  EXPECT_THAT(service.take_called(), ElementsAre(reader.token));
}

TEST_F(Waiting, AWaitThatRunsOutMakesWayForThoseBehind) {
  ada.hold("table", {10s, kShared});
  const Handle writer = bob.queue("table", {1s}, 200ms);
  const Handle reader = cat.queue("table", {1s, kShared});
  service.pass(200ms);

  EXPECT_THAT(service.take_called(), ElementsAre(reader.token));
  EXPECT_EQ(reason(bob.write(Confirm{writer})), Reason::kGone);
}

TEST_F(Waiting, ACrowdOfSharersIsCalledInOrderUpToTheirLimit) {
  const Handle lease = ada.hold("table");
  std::vector<Token> waiters;
  for (int i = 0; i < 150; ++i) waiters.push_back(User(service).queue("table", {1s, 100}).token);
  ada.release(lease);
  service.pass(1ms);

  waiters.resize(100);
  EXPECT_EQ(service.take_called(), waiters);
}

TEST_F(Waiting, TenThousandWaitersAreServedInOrder) {
  Handle lease = ada.hold("hot");
  std::vector<Handle> waiters(10'000);
  for (Handle& waiter : waiters) waiter = User(service).queue("hot");

  for (const Handle& waiter : waiters) {
    bob.release(lease);
    ASSERT_THAT(service.take_called(), ElementsAre(waiter.token));
    lease = bob.confirm(waiter);
  }
}

TEST_F(Waiting, WhenAFleetDiesEveryWaiterIsCalledWithinFourTicks) {
  for (int i = 0; i < 30'000; ++i) ada.hold("unwanted/" + std::to_string(i), {1s});
  for (int i = 0; i < 12'000; ++i) {
    ada.hold("wanted/" + std::to_string(i), {1s});
    bob.queue("wanted/" + std::to_string(i));
  }
  service.pass(1s - 1ns);
  EXPECT_THAT(service.take_called(), IsEmpty());

  service.pass(4 * kTick);
  const auto called = service.take_called();
  EXPECT_EQ(std::set(called.begin(), called.end()).size(), 12'000U);
}

}  // namespace
}  // namespace tidelock::leases
