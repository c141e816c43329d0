// P8: the first live waiter gets a dead holder's lease soon, however many dead waiters are ahead.
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

struct DeadWaiters : Story {
  void queue_and_die(std::size_t waiters, const Terms& terms = {1s}) {
    while (waiters-- > 0) User(service).queue("leader", terms, 24h);
  }

  // Polls as slowly as any client does, and confirms when it is called. Gives up after a minute.
  Duration time_until_granted(User& waiter, Handle entry) {
    Duration waited{};
    for (; waited < 1min; waited += kTick, service.pass(kTick)) {
      const bool called = std::ranges::count(service.take_called(), entry.token) > 0;
      if ((called || waited % 1s == 0s) && is<Granted>(waiter.write(Confirm{entry}))) break;
    }
    return waited;
  }
};

TEST_F(DeadWaiters, DelayTheFirstLiveOneByUnderFourSecondsHoweverManyTheyAre) {
  for (const std::size_t dead : {1, 7, 120, 199'999}) {
    service.pass(kSkippedWaiterLasts + 20s);
    service.pass(1s - service.clock % 1s + 1ms);  // At this moment they stay active for longest.
    ada.hold("leader", {kMinTtl});
    queue_and_die(dead);
    EXPECT_LT(time_until_granted(bob, bob.queue("leader")), 3600ms) << dead;
  }
}

TEST_F(DeadWaiters, DelayNobodyOnceTheyHaveBeenSilentForThreeSeconds) {
  ada.hold("leader", {3s});
  queue_and_die(1000);
  EXPECT_EQ(time_until_granted(bob, bob.queue("leader")), 3s);
}

TEST_F(DeadWaiters, KeepNoSharerAndNoNewcomerOut) {
  ada.hold("leader", {1h, kShared});
  queue_and_die(1);
  EXPECT_EQ(time_until_granted(bob, bob.queue("leader", {1h, kShared})), 2s);
  EXPECT_TRUE(is<Granted>(cat.try_acquire("leader", {1s, kShared})));
}

TEST_F(DeadWaiters, GiveTheirRoomBackInHalfAMinute) {
  ada.hold("leader", {1h});
  queue_and_die(1000);
  service.pass(kWaiterSilence + kSkippedWaiterLasts + 100ms);
  EXPECT_EQ(service.machine.census().waiters, 0);
}

TEST_F(DeadWaiters, ALiveOneThatWasCutOffComesBackToItsPlace) {
  const Handle lease = ada.hold("leader", {1h});
  const Handle bobs = bob.queue("leader");
  const Handle cats = cat.queue("leader");
  service.pass(kSkippedWaiterLasts);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));

  EXPECT_EQ(as<Queued>(cat.write(Confirm{cats})).ahead, 0);
  EXPECT_EQ(as<Queued>(bob.write(Confirm{bobs})).ahead, 0);
  EXPECT_EQ(as<Queued>(cat.write(Confirm{cats})).ahead, 1);
  ada.release(lease);
  EXPECT_THAT(service.take_called(), ElementsAre(bobs.token));
}

TEST_F(DeadWaiters, AnOutageMakesNobodyLookDead) {
  const Handle lease = ada.hold("leader", {1h});
  const Handle entry = bob.queue("leader");
  service.tick_at(service.clock + 1h);
  ada.release(lease);
  EXPECT_THAT(service.take_called(), ElementsAre(entry.token));
}

TEST_F(DeadWaiters, AClientIsNotKeptOutByAWaitThatItNeverHeardOf) {
  const Handle lease = ada.hold("leader");
  const Handle forgotten = bob.queue("leader");
  ada.release(lease);
  service.pass(Limits{}.confirm_within);
  EXPECT_TRUE(is<Granted>(bob.try_acquire("leader")));
  EXPECT_EQ(reason(bob.write(Confirm{forgotten})), Reason::kGone);
}

TEST_F(DeadWaiters, AForgottenWaiterKeepsNobodyOutThoughItFillsTheQuota) {
  const Administer::Add one_lease{{{{Right::kHold, ""}}, {.leases = 1}}};
  User runner(service, as<Principal>(ada.write(Administer{"runners", one_lease})).credential);
  const Handle lease = ada.hold("leader");
  runner.queue("leader");
  ada.release(lease);
  service.pass(Limits{}.confirm_within);
  EXPECT_EQ(reason(runner.try_acquire("other")), Reason::kFull);
  EXPECT_TRUE(is<Granted>(runner.try_acquire("leader")));
}

TEST_F(DeadWaiters, AForgottenWaiterMakesRoomForOneMemberOfASet) {
  const Administer::Add two_leases{{{{Right::kHold, ""}}, {.leases = 2}}};
  User runner(service, as<Principal>(ada.write(Administer{"runners", two_leases})).credential);
  const Handle lease = ada.hold("leader");
  runner.queue("leader");
  ada.release(lease);
  service.pass(Limits{}.confirm_within);
  AcquireAll all{.members = {{"leader", {1}}, {"a", {2}}, {"b", {3}}}, .terms = {.ttl = 3s}};
  EXPECT_EQ(reason(runner.write(all)), Reason::kFull);
  all.members.pop_back();
  EXPECT_TRUE(is<GrantedAll>(runner.write(all)));
}

// Another thread of the waiter's client may be the first to get through after a partition.
TEST_F(DeadWaiters, AskingAgainForANameThatIsTakenDoesNotEndASkippedWaiter) {
  const Handle lease = ada.hold("leader", {1h});
  const Handle first = bob.queue("leader");
  const Handle second = cat.queue("leader");
  service.pass(7s);
  cat.write(Confirm{second});
  EXPECT_TRUE(is<Busy>(bob.try_acquire("leader")));
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{first})));
  ada.release(lease);
  EXPECT_THAT(service.take_called(), ElementsAre(first.token));
}

TEST_F(DeadWaiters, ACallThatIsRefusedForAnotherNameDoesNotEndASkippedWaiter) {
  ada.hold("printer", {1h});
  const Handle lease = ada.hold("leader", {1h});
  const Handle entry = bob.queue("leader");
  service.pass(7s);
  ada.release(lease);
  EXPECT_TRUE(is<Busy>(bob.write(AcquireAll{{{"leader", {1}}, {"printer", {2}}}, {1s}})));
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{entry})));
}

TEST_F(DeadWaiters, ClearingAQueueEndsTheOldestWaitersFirstAndNoLease) {
  const Handle lease = ada.hold("leader", {1h});
  const Handle oldest = cat.queue("leader");
  queue_and_die(39);
  const Handle live = bob.queue("leader");
  service.pass(1s);
  cat.write(Confirm{oldest});

  EXPECT_THAT(as<WaitQueueCleared>(cat.write(ClearWaitQueue{"leader"})), testing::FieldsAre(32, 9));
  EXPECT_EQ(reason(cat.write(Confirm{oldest})), Reason::kGone);
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{live})));
  EXPECT_THAT(as<WaitQueueCleared>(cat.write(ClearWaitQueue{"leader"})), testing::FieldsAre(9, 0));
  EXPECT_EQ(reason(bob.write(Confirm{live})), Reason::kGone);
  EXPECT_TRUE(service.validate("leader", lease.token));
}

}  // namespace
}  // namespace tidelock::leases
