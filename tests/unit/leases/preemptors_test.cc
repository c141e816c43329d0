// Whom a preemptor waits for, and who waits for it.
#include "unit/leases/finalizing.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

using Preemptors = Gangs;

TEST_F(Preemptors, WaitForTheirVictimThoughASemaphoreHasRoom) {
  const Terms terms{5s, 3};
  const Handle victim = ada.hold("pool", terms);
  const Result result = bob.write(Preempt{{"pool", bob.new_secret(), terms, 1min}, victim.token});
  ASSERT_EQ(reason(ada.write(Renew{victim})), Reason::kRevoked);
  ASSERT_TRUE(service.validate("pool", victim.token));
  EXPECT_TRUE(is<Queued>(result));
}

TEST_F(Preemptors, WithATokenTakeAFreeNameThatIsKeptForAGang) {
  const Handle victim = ada.hold("a");
  ada.hold("b");
  Job job(cat, "job", {"a", "b"});
  job.ask();
  ada.release(victim);
  ASSERT_EQ(stage(job), kWaiting);
  ASSERT_EQ(service.get("a").holder_count, 0);
  const Result result = bob.write(Preempt{{"a", bob.new_secret(), {1s}, 1min}, victim.token});
  ASSERT_FALSE(is<Failed>(result));
  EXPECT_TRUE(!is<Busy>(result));
}

TEST_F(Preemptors, WhoseKeyIsRevokedAreSkippedWithinThreeSeconds) {
  const Administer add{"leaked", Administer::Add{{{{Right::kAdmin, ""}}}, fresh_serial(1, 1)}};
  User leaked(service, as<Principal>(ada.write(add)).credential);
  const Handle victim = bob.hold("printer");
  const Handle entry = cat.queue("printer");
  ASSERT_TRUE(is<Queued>(leaked.write(Preempt{{"printer", leaked.new_secret(), {1min}, 1min}})));
  ASSERT_TRUE(is<Principal>(ada.write(Administer{"leaked", Administer::Remove{}})));
  const Duration revoked_at = service.clock;
  bob.release(victim);
  while (is<Queued>(cat.write(Confirm{entry}))) service.pass(100ms);
  ASSERT_EQ(service.get("printer").holder_count, 1);
  EXPECT_TRUE(service.clock <= revoked_at + 3s);
}

TEST_F(Preemptors, WaitForTheirOwnVictimsAndForNoOthers) {
  const Terms terms{5s, 9};
  const Handle first = ada.hold("pool", terms);
  const Handle second = User(service).hold("pool", terms);
  const Handle one{as<Queued>(bob.write(Preempt{{"pool", {1}, terms, 1min}, second.token})).waiter,
                   {1}};
  const Handle all{as<Queued>(cat.write(Preempt{{"pool", {2}, terms, 1min}})).waiter, {2}};
  EXPECT_TRUE(is<Busy>(User(service).try_acquire("pool", terms)));
  reload();
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{one})));
  ada.release(second);
  service.pass(1s);
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{one})));
  service.pass(3999ms);
  ASSERT_TRUE(service.validate("pool", first.token));
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{all})));
  service.take_called();
  service.pass(1ms);
  EXPECT_THAT(service.take_called(), ElementsAre(all.token));
  EXPECT_TRUE(is<Granted>(cat.write(Confirm{all})));
}

TEST_F(Preemptors, ThatMayNotWaitForTheirVictimRevokeNobody) {
  const Handle holder = ada.hold("pool", {5s, 3});
  User limited = user_with({{{Right::kAdmin, ""}}, {.waiters = 0}});
  EXPECT_EQ(reason(limited.write(Preempt{{"pool", {1}, {5s, 3}, 1min}})), Reason::kFull);
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{holder})));
}

TEST_F(Preemptors, ThatJoinAgainPassTheWaitersAndRevokeNobody) {
  const Handle holder = ada.hold("a");
  cat.queue("a");
  ada.write(Cordon{"a"});
  EXPECT_EQ(as<Queued>(bob.write(Preempt{{"a", {1}, {1s}, 1min}, kNoNewVictim})).ahead, 0);
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{holder})));
}

TEST_F(Preemptors, EndTheirClientsPlainWaitUnlessTheyAreRefused) {
  const Handle victim = ada.hold("a");
  const Handle entry = bob.queue("a");
  EXPECT_TRUE(is<Busy>(bob.write(Preempt{{"a", {1}, {1s}, 1min}, entry.token})));
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{entry})));
  EXPECT_TRUE(is<Queued>(bob.write(Preempt{{"a", {1}, {1s}, 1min}, victim.token})));
  EXPECT_EQ(reason(bob.write(Confirm{entry})), Reason::kGone);
  EXPECT_TRUE(is<Busy>(bob.write(Preempt{{"a", {2}, {1s}, 1min}, victim.token})));
  reload();
  EXPECT_EQ(service.get("a").waiter_count, 1);
}

TEST_F(Preemptors, WhoLoseTheRightAreSkipped) {
  User admin = user_with({{{Right::kAdmin, ""}}});
  const Bytes name = as<Principals>(service.send(ListPrincipals{"o"})).principals.at(0).name;
  bob.hold("a");
  ASSERT_TRUE(is<Queued>(admin.write(Preempt{{"a", {1}, {1min}, 1min}})));
  ASSERT_TRUE(is<Principal>(ada.write(Administer{name, Administer::Amend{}})));
  service.pass(3s);
  EXPECT_TRUE(is<Granted>(cat.try_acquire("a")));
}

TEST_F(Preemptors, WhoLoseTheRightAreSkippedThoughTheyKeepCalling) {
  User admin = user_with({{{Right::kHold, ""}, {Right::kAdmin, "a"}}});
  const Bytes name = as<Principals>(service.send(ListPrincipals{"o"})).principals.at(0).name;
  const Handle victim = bob.hold("a", {1min});
  const Handle waiter = cat.queue("a");
  const Handle entry{as<Queued>(admin.write(Preempt{{"a", {1}, {1min}, 1min}})).waiter, {1}};
  ASSERT_TRUE(
      is<Principal>(ada.write(Administer{name, Administer::Amend{{{{Right::kHold, ""}}}}})));
  for (std::uint32_t beat = 1; beat <= 6; ++beat, service.pass(500ms)) {
    const KeepAlive keep{
        .client = admin.id, .beat = {beat}, .joins = {{0, entry}}, .waiters = "\x01"};
    ASSERT_TRUE(is<KeptAlive>(service.send(keep, admin.caller)));
    admin.write(Confirm{entry});
  }
  bob.release(victim);
  EXPECT_TRUE(is<Granted>(cat.write(Confirm{waiter})));
  EXPECT_EQ(reason(admin.write(Confirm{entry})), Reason::kDenied);
}

TEST_F(Preemptors, WhoHaveShownANewerKeyKeepTheirReservations) {
  const Administer add{"admin", Administer::Add{{{{Right::kAdmin, ""}}}, fresh_serial(1, 1)}};
  User admin(service, as<Principal>(ada.write(add)).credential);
  const auto reserve = [&](const Bytes& name) {
    bob.hold(name, {5s});
    return Handle{as<Queued>(admin.write(Preempt{{name, {1}, {1min}, 1min}})).waiter, {1}};
  };
  const Handle confirmed = reserve("a");
  const Handle kept = reserve("b");
  const Administer rotate{"admin", Administer::Rotate{1s, false, fresh_serial(2, 1)}};
  admin.caller.credential = as<Principal>(ada.write(rotate)).credential;
  ASSERT_TRUE(is<Queued>(admin.write(Confirm{confirmed})));
  const KeepAlive keep{.client = admin.id, .beat = {1}, .joins = {{0, kept}}, .waiters = "\x01"};
  ASSERT_TRUE(is<KeptAlive>(service.send(keep, admin.caller)));
  service.pass(20s);
  EXPECT_TRUE(is<Busy>(cat.try_acquire("a")));
  EXPECT_TRUE(is<Busy>(cat.try_acquire("b")));
}

TEST_F(Finalizing, KeepsAPreemptorAheadOfTheWaiters) {
  const Handle victim = ada.hold("a");
  const Handle waiter = cat.queue("a");
  EXPECT_TRUE(is<Busy>(bob.write(Preempt{{"a", {1}, {1s}, 1min}, kNoNewVictim})));
  const Handle entry{as<Queued>(bob.write(Preempt{{"a", {1}, {1s}, 1min}})).waiter, {1}};
  finalize();
  ada.release(victim);
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{waiter})));
  EXPECT_TRUE(is<Granted>(bob.write(Confirm{entry})));
}

}  // namespace
}  // namespace tidelock::leases
