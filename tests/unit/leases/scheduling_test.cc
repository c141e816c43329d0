// Values that change, cordons, conditions and preemption.
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {
namespace {

using Values = ReloadedStory;
using Cordons = ReloadedStory;
using Conditions = ReloadedStory;

class Preemption : public ReloadedStory {
 protected:
  static Preempt of(const Bytes& name, const Terms& terms = {10s},
                    std::optional<Token> victim = {}) {
    return {{name, {99}, terms, 1min}, victim};
  }
  static Handle reserve(User& user, const Preempt& request) {
    return {as<Queued>(user.write(request)).waiter, request.acquire.secret};
  }
};

TEST_F(Values, ANewValueKeepsTheTokenAndTheDeadlineAndMakesAnEvent) {
  const Handle lease = ada.hold("a", {1s, kExclusive, "starting"});
  service.pass(400ms);
  const Bytes longest(kMaxValue, 'x');
  ASSERT_TRUE(is<ValueSet>(ada.write(SetValue{lease, longest})));
  EXPECT_THAT(as<Failed>(ada.write(SetValue{lease, longest + "x"})).message, HasSubstr("256"));
  const Holder holder = service.get("a").holders.at(0);
  EXPECT_EQ(holder.token, lease.token);
  EXPECT_EQ(holder.remaining, 600ms);
  EXPECT_EQ(holder.value, longest);
  EXPECT_THAT(events(), ElementsAre(Event::kGranted, Event::kUpdated));
  EXPECT_EQ(changes().back().value, longest);
  EXPECT_EQ(reason(bob.write(SetValue{bob.queue("a"), "v"})), Reason::kGone);
  cat.write(Revoke{"a"});
  EXPECT_EQ(reason(ada.write(SetValue{lease, "v"})), Reason::kRevoked);
}

TEST_F(Cordons, ACordonRefusesGrantsUntilItIsLifted) {
  EXPECT_TRUE(as<CordonState>(ada.write(Cordon{"a", "fan"})).changed);
  EXPECT_FALSE(as<CordonState>(ada.write(Cordon{"a", "fan"})).changed);
  EXPECT_TRUE(as<CordonState>(ada.write(Cordon{"a", "disk"})).changed);
  service.pass(1min);
  reload();
  Lease busy = as<Busy>(bob.try_acquire("a", {1s, kShared})).lease;
  EXPECT_EQ(reason(bob.write(Release{{busy.holders.at(0).token}})), Reason::kGone);
  EXPECT_EQ(take_cordon(busy), "disk");
  EXPECT_EQ(busy.holder_count, 0);
  EXPECT_EQ(as<Revoked>(bob.write(Revoke{"a"})).holders, 0);
  EXPECT_EQ(as<WaitQueueCleared>(bob.write(ClearWaitQueue{"a"})).removed, 0);
  EXPECT_TRUE(is<Busy>(bob.write(AcquireAll{{{"b"}, {"a"}}, {1s}})));
  EXPECT_EQ(as<Page>(service.send(List{})).leases.size(), 1);
  EXPECT_TRUE(as<CordonState>(ada.write(Uncordon{"a"})).changed);
  EXPECT_FALSE(as<CordonState>(ada.write(Uncordon{"a"})).changed);
  EXPECT_EQ(service.machine.census().names, 0);
  EXPECT_THAT(events(), ElementsAre(Event::kCordoned, Event::kCordoned, Event::kUncordoned));
  EXPECT_TRUE(is<Granted>(bob.try_acquire("a")));
}

TEST_F(Cordons, HoldersGoOnAndWaitersKeepTheirOrder) {
  const Handle lease = ada.hold("a");
  const Handle first = bob.queue("a");
  EXPECT_EQ(as<CordonState>(ada.write(Cordon{"a"})).holders, 1);
  const Handle second = cat.queue("a");
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{lease})));
  EXPECT_EQ(service.get("a").holders.at(0).token, lease.token);
  service.pass(1500ms);
  EXPECT_THAT(service.take_called(), IsEmpty());
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{first})));
  ada.write(Uncordon{"a"});
  EXPECT_THAT(service.take_called(), ElementsAre(first.token));
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{second})));
}

TEST_F(Cordons, ItTakesBackAnOfferThatHasBegun) {
  const Handle lease = ada.hold("a");
  const Handle entry = bob.queue("a");
  ada.release(lease);
  ada.write(Cordon{"a"});
  reload();
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{entry})));
}

TEST_F(Cordons, PagesOfHoldersMissNobodyAndFitADatagram) {
  const Bytes name(kMaxName, 'n');
  for (int i = 0; i < 7; ++i) User(service).hold(name, {1s, kShared, Bytes(kMaxValue, 'v')});
  ada.write(Cordon{name, Bytes(kMaxReason, 'r')});
  EXPECT_THAT(as<Failed>(ada.write(Cordon{name, Bytes(129, 'r')})).message, HasSubstr("128"));
  EXPECT_EQ(as<Page>(service.send(List{})).leases.at(0).holders.size(), 2);
  std::size_t listed = 0;
  for (Lease page = service.get(name); !page.holders.empty();) {
    listed += page.holders.size();
    page = as<Lease>(service.send(Get{name, page.holders.back().token}));
  }
  EXPECT_EQ(listed, 7 + 1);
}

TEST_F(Cordons, TheyOutliveARestoreAndAnAcceptedLoss) {
  ada.hold("a", {5s});
  ada.write(Cordon{"a", "fan"});
  LeaseMachine backup;
  ASSERT_TRUE(backup.skim(snapshot_of(service.machine)) && backup.finish_restore());
  for (const LeaseMachine* from : {&backup, &service.machine}) {
    EXPECT_EQ(from->longest_ttl(), 5s);
    Service next;
    ASSERT_TRUE(restore_into(next.machine, from->successor_snapshot({.counts_from = 1000},
                                                                    LeaseMachine::Keys::kInForce)));
    Lease lease = next.get("a");
    EXPECT_EQ(take_cordon(lease), "fan");
    EXPECT_EQ(lease.holder_count, 0);
    EXPECT_TRUE(is<Busy>(User(next).try_acquire("a")));
  }
}

TEST_F(Cordons, TheyNeedTheAdminRightAndCountAsLeases) {
  User holder = user_with({{{Right::kHold, ""}}});
  EXPECT_EQ(reason(holder.write(Cordon{"a"})), Reason::kDenied);
  EXPECT_EQ(reason(holder.write(Uncordon{"a"})), Reason::kDenied);
  User admin = user_with({{{Right::kAdmin, ""}}, {.leases = 1}});
  EXPECT_TRUE(is<CordonState>(admin.write(Cordon{"a"})));
  EXPECT_EQ(reason(admin.write(Cordon{"b"})), Reason::kFull);
}

TEST_F(Conditions, AWriteRunsOnlyWhileTheTokenHoldsTheName) {
  const Handle term = ada.hold("leader");
  const Condition leads{"leader", term.token};
  const auto claim = [&](const Condition& condition, const Bytes& name) {
    return ada.write(Conditional{condition, AcquireAll{{{name}, {name + "2"}}, {5s}}});
  };
  EXPECT_EQ(reason(claim({"other", term.token}, "a")), Reason::kConditionFailed);
  service.pass(999ms);
  EXPECT_TRUE(is<GrantedAll>(claim(leads, "a")));
  service.pass(1ms);
  EXPECT_EQ(reason(claim(leads, "b")), Reason::kConditionFailed);
  EXPECT_EQ(reason(ada.write(Relay{Revoke{"a"}, {}, leads})), Reason::kConditionFailed);
  EXPECT_EQ(service.get("b").holder_count, 0);
  EXPECT_FALSE(service.get("a").holders.at(0).revoked);
}

TEST_F(Conditions, AWaiterWhoseConditionHasFailedPassesItsOfferOn) {
  const Handle term = bob.hold("leader");
  const Handle lease = ada.hold("a");
  const Handle first = bob.queue("a");
  const Handle second = cat.queue("a");
  bob.release(term);
  ada.release(lease);
  EXPECT_EQ(reason(bob.write(Conditional{{"leader", term.token}, Confirm{first}})),
            Reason::kConditionFailed);
  const Handle won = cat.confirm(second);
  bob.write(Conditional{{"leader", term.token}, Confirm{won}});
  EXPECT_TRUE(service.validate("a", won.token));
}

TEST_F(Conditions, TheyNeedTheRightToReadAndAValidName) {
  const Condition leads{"leader", ada.hold("leader").token};
  const Acquire acquire{"a", {}, {1s}};
  User narrow = user_with({{{Right::kHold, "a"}}});
  EXPECT_EQ(reason(narrow.write(Conditional{leads, acquire})), Reason::kDenied);
  EXPECT_EQ(reason(narrow.write(Relay{acquire, {}, leads})), Reason::kDenied);
  EXPECT_EQ(reason(user_with({{{Right::kRead, ""}}}).write(Conditional{leads, acquire})),
            Reason::kDenied);
  EXPECT_THAT(as<Failed>(ada.write(Conditional{{Bytes(256, 'n')}, acquire})).message,
              HasSubstr("255"));
  EXPECT_EQ(reason(ada.write(Conditional{leads, Acquire{"a"}})), Reason::kInvalid);
}

TEST_F(Preemption, TheHolderIsToldAndThePreemptorPassesEveryWaiter) {
  const Handle lease = ada.hold("a");
  const Handle waiter = cat.queue("a");
  const Handle entry = reserve(bob, of("a"));
  EXPECT_THAT(service.outputs.prompted, ElementsAre(std::pair(ada.caller.connection, lease.token)));
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kRevoked);
  reload();
  EXPECT_EQ(as<Queued>(bob.write(Confirm{entry})).ahead, 0);
  EXPECT_EQ(as<Queued>(cat.write(Confirm{waiter})).ahead, 1);
  ada.release(lease);
  EXPECT_THAT(service.take_called(), ElementsAre(entry.token));
  EXPECT_TRUE(is<Renewed>(bob.write(Renew{bob.confirm(entry)})));
}

TEST_F(Preemption, AReservationOutlastsASilenceOfItsTtlAndNoMore) {
  ada.hold("a");
  reserve(bob, of("a", {10s}));
  service.pass(9999ms);
  EXPECT_TRUE(is<Busy>(cat.try_acquire("a")));
  EXPECT_LT(service.take_called().size(), 100);
  service.pass(1001ms);
  EXPECT_TRUE(is<Granted>(cat.try_acquire("a")));
}

TEST_F(Preemption, ItTakesTheOfferOfAWaiterThatWasCalled) {
  const Handle lease = ada.hold("a");
  const Handle waiter = cat.queue("a");
  ada.release(lease);
  const Handle entry = reserve(bob, of("a"));
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{waiter})));
  bob.release(bob.confirm(entry));
  EXPECT_TRUE(is<Granted>(cat.write(Confirm{waiter})));
}

TEST_F(Preemption, OneVictimOfASemaphoreLeavesTheOthersAlone) {
  const Handle victim = ada.hold("s", {1s, 2});
  const Handle other = cat.hold("s", {5s, 2});
  const Handle entry = reserve(bob, of("s", {5s, 2}, victim.token));
  service.pass(999ms);
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{entry})));
  service.pass(1ms);
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{entry})));
  EXPECT_TRUE(is<Renewed>(cat.write(Renew{other})));
}

TEST_F(Preemption, AFreeNameIsGrantedAndAClientMayPreemptItsOwnLease) {
  const Handle lease{as<Granted>(ada.write(of("a"))).token, {99}};
  const Handle entry = reserve(ada, of("a"));
  EXPECT_TRUE(is<Busy>(ada.write(of("a"))));
  ada.release(lease);
  EXPECT_TRUE(is<Granted>(ada.write(Confirm{entry})));
}

TEST_F(Preemption, ARefusalRevokesNobody) {
  const Handle lease = ada.hold("a");
  EXPECT_TRUE(is<Busy>(bob.write(of("a", {1s}, ada.hold("b").token))));
  EXPECT_EQ(reason(user_with({{{Right::kHold, ""}}}).write(of("a"))), Reason::kDenied);
  EXPECT_EQ(reason(user_with({{{Right::kAdmin, ""}}, {.ttl = 1s}}).write(of("a"))),
            Reason::kDenied);
  EXPECT_EQ(reason(user_with({{{Right::kAdmin, ""}}, {.leases = 0}}).write(of("a"))),
            Reason::kFull);
  EXPECT_EQ(reason(user_with({{{Right::kAdmin, ""}}, {.waiters = 0}}).write(of("a"))),
            Reason::kFull);
  EXPECT_EQ(reason(bob.write(Preempt{{"a", {}, {1s}}})), Reason::kInvalid);
  cat.write(Cordon{"a"});
  EXPECT_TRUE(is<Busy>(bob.write(of("a"))));
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{lease})));
}

}  // namespace
}  // namespace tidelock::leases
