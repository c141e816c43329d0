// HandOff and Adopt.
#include "leases/operations/versions.h"
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {
namespace {

class Adoption : public ReloadedStory {
 protected:
  static constexpr Secret kNew{1'000'000};

  Handle seize(Handle lease) {
    return {as<AdoptionPending>(bob.write(Adopt{lease, kNew})).ticket, kNew};
  }
  bool keeps(const User& user, std::vector<KeepAlive::Join> joins = {}) {
    const KeepAlive request{user.id, ++beat_, {}, 0, std::move(joins), "\x01"};
    return has_seat(as<KeptAlive>(service.send(request, user.caller)).kept, 0);
  }
  void expect_powerless(Handle handle) {
    for (const Operation& operation : std::vector<Operation>{
             Renew{handle}, Release{handle}, Transfer{handle}, HandOff{handle}, SetValue{handle},
             Adopt{handle, {77}}, Redeem{handle, {}, 1s}, Confirm{handle}}) {
      EXPECT_EQ(reason(ada.write(operation)), Reason::kGone) << operation.index();
    }
  }

 private:
  Beat beat_;
};

TEST_F(OldLog, NoneOfTheSchedulersOperationsRunsBeforeTheUpgradeIsFinalized) {
  const Handle lease = ada.hold("a");
  for (const Operation& operation : std::vector<Operation>{
           HandOff{lease}, Adopt{lease}, SetValue{lease}, Cordon{"a"}, Uncordon{"a"},
           Preempt{{"a", {}, {1s}, 1s}}, Conditional{{"a", lease.token}, Release{lease}}}) {
    EXPECT_TRUE(needs_finalize(as<Failed>(ada.write(operation))));
  }
  bob.write(Revoke{"a"});
  EXPECT_THAT(service.outputs.prompted, IsEmpty());
}

TEST_F(Adoption, AfterAHandOffTheTokenStaysAndNoWaiterGetsIn) {
  const Handle lease = ada.hold("a", {1s, kExclusive, "job"});
  const Handle waiter = cat.queue("a");
  service.pass(900ms);
  ASSERT_TRUE(is<HandedOff>(ada.write(HandOff{lease})));
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kGone);
  service.pass(900ms);
  reload();
  EXPECT_TRUE(service.validate("a", lease.token));
  const auto adopted = as<Adopted>(bob.write(Adopt{lease, kNew}));
  EXPECT_EQ(adopted.token, lease.token);
  EXPECT_EQ(adopted.name, "a");
  EXPECT_EQ(service.get("a").holders.at(0).remaining, 1s);
  EXPECT_EQ(service.get("a").holders.at(0).value, "job");
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{waiter})));
  expect_powerless(lease);
  EXPECT_TRUE(is<Renewed>(bob.write(Renew{{lease.token, kNew}})));
  EXPECT_THAT(events(), ElementsAre(Event::kGranted, Event::kUpdated));
  EXPECT_TRUE(is<Transferred>(bob.write(Transfer{{lease.token, kNew}})));
}

TEST_F(Adoption, ALeaseThatNobodyAdoptsEndsOneTtlAfterItsFirstHandOff) {
  const Handle lease = ada.hold("a");
  ada.write(HandOff{lease});
  service.pass(900ms);
  EXPECT_TRUE(is<HandedOff>(ada.write(HandOff{lease})));
  service.pass(100ms);
  expect_powerless(lease);
  EXPECT_TRUE(is<Granted>(cat.try_acquire("a")));
}

TEST_F(Adoption, TheOldHoldersSeatRenewsNothing) {
  const Handle lease = ada.hold("a");
  ASSERT_TRUE(keeps(ada, {{0, lease}}));
  ada.write(HandOff{lease});
  EXPECT_FALSE(keeps(ada));
  ASSERT_TRUE(is<Adopted>(bob.write(Adopt{lease, kNew})));
  EXPECT_TRUE(keeps(bob, {{0, {lease.token, kNew}}}));
  reload();
  EXPECT_FALSE(keeps(ada));
  EXPECT_FALSE(keeps(ada, {{0, lease}}));
  EXPECT_TRUE(keeps(bob));
  EXPECT_TRUE(keeps(cat, {{0, {lease.token, kNew}}}));  // As after the adopter's eviction.
}

TEST_F(Adoption, WithoutAHandOffNobodyHasTheNameBeforeTheOldDeadline) {
  const Handle lease = ada.hold("a", {1s, kExclusive, "job"});
  ASSERT_TRUE(keeps(ada, {{0, lease}}));
  ada.write(Renew{lease, 2500ms});
  const Handle ticket = seize(lease);
  EXPECT_THAT(service.outputs.prompted, ElementsAre(std::pair(ada.caller.connection, lease.token)));
  expect_powerless(lease);
  EXPECT_FALSE(keeps(ada));
  EXPECT_FALSE(keeps(bob, {{0, ticket}}));
  service.pass(2499ms);
  reload();
  EXPECT_TRUE(is<Busy>(cat.try_acquire("a")));
  EXPECT_FALSE(service.validate("a", ticket.token));
  EXPECT_EQ(reason(bob.write(Release{ticket})), Reason::kDenied);
  for (const Operation& operation : std::vector<Operation>{
           Renew{ticket}, Transfer{ticket}, HandOff{ticket}, Redeem{ticket, {}, 1s}}) {
    EXPECT_EQ(reason(bob.write(operation)), Reason::kGone);
  }
  EXPECT_EQ(as<AdoptionPending>(bob.write(Adopt{ticket, kNew})).remaining, 1ms);
  service.pass(999ms);
  EXPECT_TRUE(is<Busy>(cat.try_acquire("a")));
  const auto adopted = as<Adopted>(bob.write(Adopt{ticket, kNew}));
  EXPECT_GT(adopted.token, ticket.token);
  EXPECT_EQ(service.get("a").holders.at(0).value, "job");
  expect_powerless(ticket);
  EXPECT_THAT(events(), ElementsAre(Event::kGranted, Event::kTransferred, Event::kGranted));
}

TEST_F(Adoption, AnAdopterThatDiesFreesTheNameAfterOneTtl) {
  const Handle lease = ada.hold("a");
  service.pass(500ms);
  seize(lease);
  const Handle waiter = cat.queue("a");
  service.pass(999ms);
  EXPECT_THAT(service.take_called(), IsEmpty());
  service.pass(1ms);
  EXPECT_THAT(service.take_called(), ElementsAre(waiter.token));
}

TEST_F(Adoption, ASharerKeepsExactlyItsOwnPlace) {
  const Handle first = ada.hold("s", {1s, 2});
  cat.hold("s", {1500ms, 2});
  service.pass(900ms);
  ada.write(HandOff{first});
  EXPECT_EQ(as<Adopted>(bob.write(Adopt{first, kNew})).limit, 2);
  EXPECT_TRUE(is<Busy>(ada.try_acquire("s", {1s, 2})));
  service.pass(600ms);
  EXPECT_TRUE(is<Busy>(bob.try_acquire("s", {1s, 2})));
  EXPECT_TRUE(is<Granted>(ada.try_acquire("s", {1s, 2})));
}

TEST_F(Adoption, ItDoesNotEscapeARevocation) {
  const Handle held = ada.hold("a");
  const Handle handed = ada.hold("b");
  ada.write(HandOff{handed});
  const Handle ticket = seize(ada.hold("c"));
  for (const char* name : {"a", "b", "c"}) cat.write(Revoke{name});
  EXPECT_EQ(reason(ada.write(HandOff{held})), Reason::kRevoked);
  for (const Handle handle : {held, handed, ticket}) {
    EXPECT_EQ(reason(bob.write(Adopt{handle, {77}})), Reason::kRevoked);
  }
  EXPECT_EQ(reason(bob.write(Release{ticket})), Reason::kDenied);
}

TEST_F(Adoption, WhoeverUsesAnothersHandleForANewTokenNeedsRoomInItsOwnQuota) {
  const Handle lease = ada.hold("a");
  const Handle waiter = cat.queue("a");
  User full = user_with({{{Right::kHold, "a"}}, {.leases = 0}});
  EXPECT_EQ(reason(full.write(Transfer{lease, kNew})), Reason::kFull);
  as<Released>(full.write(Release{lease}));
  EXPECT_EQ(reason(full.write(Confirm{waiter})), Reason::kFull);
  as<Granted>(cat.write(Confirm{waiter}));
}

TEST_F(Adoption, ARefusalLeavesTheLeaseWithItsHolder) {
  const Handle lease = ada.hold("a");
  const auto refusal = [&](const Policy& policy) {
    return reason(user_with(policy).write(Adopt{lease, kNew}));
  };
  EXPECT_EQ(refusal({{{Right::kHold, "b"}}}), Reason::kDenied);
  EXPECT_EQ(refusal({{{Right::kHold, "a"}}, {.ttl = 500ms}}), Reason::kDenied);
  EXPECT_EQ(refusal({{{Right::kHold, "a"}}, {.leases = 0}}), Reason::kFull);
  EXPECT_EQ(reason(bob.write(Adopt{lease, lease.secret})), Reason::kInvalid);
  EXPECT_EQ(reason(bob.write(Adopt{cat.queue("a"), kNew})), Reason::kGone);
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{lease})));
}

}  // namespace
}  // namespace tidelock::leases
