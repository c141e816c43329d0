// No request and no tick does much work. These tests count it; tests/micro/worst_cases.cc times it.
#include <fmt/core.h>

#include <set>

#include "leases/machine/wait_queues.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

struct BoundedWork : Story {
  void fill(int names, int holders, Millis ttl) {
    while (holders-- > 0) {
      User user(service);
      for (int n = 0; n < names; ++n) user.hold(fmt::format("shared/{}", n), {ttl, kShared});
    }
  }
  [[nodiscard]] std::size_t leases() const { return service.machine.census().leases; }
};

TEST_F(BoundedWork, SharersThatExpireTogetherAreClearedOverManyTicksAndTheirWaitersCalled) {
  fill(50, kShared, 1s);
  for (int n = 0; n < 50; ++n) ada.queue(fmt::format("shared/{}", n));
  service.pass(1s - kTick);
  for (int ticks = 0; leases() > 0; ++ticks) {
    ASSERT_LT(ticks, 50);
    const std::size_t before = leases();
    service.pass(kTick);
    EXPECT_LT(before - leases(), 6500);
  }
  const auto called = service.take_called();
  EXPECT_EQ(std::set(called.begin(), called.end()).size(), 50);
}

TEST_F(BoundedWork, ARequestClearsOnlyAFewExpiredSharersButCountsNone) {
  fill(kMaxMembers, kShared - 1, 1s);
  const Handle survivor = ada.hold("shared/15", {1h, kShared});
  service.pass(1s - 1ns);
  service.clock += 1ns;  // Too little time for the sweep to get far.
  AcquireAll all{.terms = {1s, kShared}};
  while (all.members.size() < kMaxMembers) {
    all.members.push_back({fmt::format("shared/{}", all.members.size())});
  }
  const std::size_t before = leases();
  const Lease seen = as<Busy>(bob.write(all)).lease;
  EXPECT_LT(before - leases(), 2 * WaitQueues::kStepsAtOnce);
  EXPECT_EQ(seen.holder_count, 1);
  EXPECT_EQ(seen.holders.at(0).token, survivor.token);

  service.pass(1s);
  EXPECT_TRUE(is<GrantedAll>(bob.write(all)));
}

TEST_F(BoundedWork, RevokingManySharersStopsAllAndTellsTheWatchersAtOnce) {
  fill(1, kShared - 1, 1h);
  const Handle last = ada.hold("shared/0", {1h, kShared});
  const auto revision = [&] { return as<Changes>(service.send(Watch{})).through.value; };
  EXPECT_EQ(as<Revoked>(bob.write(Revoke{"shared/0"})).holders, kShared);
  EXPECT_EQ(reason(ada.write(Renew{last})), Reason::kRevoked);
  EXPECT_EQ(revision(), 2 * kShared);

  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  service.pass(1s);
  EXPECT_EQ(revision(), 2 * kShared);
  EXPECT_EQ(leases(), kShared);
}

TEST_F(BoundedWork, AWaiterThatIsToldItsPlaceIsGoneIsNoLongerCountedThoughTheSweepIsBehind) {
  for (int n = 0; n < 5000; ++n) ada.hold(std::to_string(n), {1s});
  ada.hold("printer", {1h});
  cat.queue("printer");
  const Handle waiter = bob.queue("printer", {1s}, 1s);
  service.pass(1s);
  EXPECT_EQ(reason(bob.write(Confirm{waiter})), Reason::kGone);
  EXPECT_EQ(service.get("printer").waiter_count, 1);
}

// The search for expired leases stops when it has read many in vain, and where it stops is state.
TEST_F(BoundedWork, AnExpiryBehindManyRenewedLeasesIsFoundInTheSameTickByARestoredMachine) {
  std::vector<Handle> renewed(50'000);
  for (int n = 0; Handle & lease : renewed) lease = ada.hold(std::to_string(n++), {1s});
  ada.hold("last", {1s});
  for (const Handle lease : renewed) ada.write(Renew{lease, 1h});
  service.pass(1s);
  EXPECT_EQ(leases(), renewed.size() + 1);

  LeaseMachine copy;
  ASSERT_TRUE(restore_into(copy, snapshot_of(service.machine)));
  for (int tick = 0; tick < 4; ++tick) {
    service.pass(kTick);
    copy.execute(service.clock, {}, service.outputs);
    EXPECT_EQ(copy.fingerprint(), service.machine.fingerprint());
  }
  EXPECT_EQ(leases(), renewed.size());
}

}  // namespace
}  // namespace tidelock::leases
