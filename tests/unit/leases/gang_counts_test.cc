// J4: a gang counts against each limit exactly once.
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

using GangCounts = Gangs;

TEST_F(GangCounts, OneThatMayNotWaitTakesNoRoomFromWaiters) {
  User small = user_with({{{Right::kHold, ""}}, {.waiters = 10}});
  bob.hold("printer");
  Job job(small, "job", machines(10));
  job.ask(0ms);
  const Result wait = small.write(Acquire{"printer", small.new_secret(), {1s}, 1min});
  ASSERT_EQ(stage(job), kHeld);
  EXPECT_TRUE(is<Queued>(wait));
}

TEST_F(GangCounts, LoneWaitersCannotUseTheRoomOfOneThatIsJoining) {
  User small = user_with({{{Right::kHold, ""}}, {.waiters = 10}});
  bob.hold("printer");
  bob.hold("m/0");
  Job job(small, "job", machines(10));
  ASSERT_EQ(as<GangState>(job.begin(1h)).stage, kFilling);
  small.write(Acquire{"printer", small.new_secret(), {1s}, 1min});
  job.ask();
  ASSERT_EQ(stage(job), kWaiting);
  EXPECT_TRUE(service.machine.census().waiters <= 10);
}

TEST_F(GangCounts, OneThatPassesToAnotherPrincipalCountsOnce) {
  service.machine.configure(first_config(support::with_long_leases({.max_leases = 4000})));
  User heir = user_with({{{Right::kHold, ""}}});
  Job job(ada, "job", machines(3000));
  ASSERT_EQ(win(job, "job").size(), 3000);
  ASSERT_TRUE(is<HandedOff>(ada.write(HandOff{job.lease})));
  ASSERT_TRUE(is<Granted>(bob.try_acquire("before")));
  ASSERT_TRUE(is<Adopted>(heir.write(Adopt{job.lease, heir.new_secret()})));
  EXPECT_TRUE(is<Granted>(bob.try_acquire("after")));
}

TEST_F(GangCounts, OneThatHasEndedCountsNoLongerAgainstAQuotaOrTheLimit) {
  service.machine.configure(first_config(support::with_long_leases({.max_leases = 3001})));
  User owner = user_with({{{Right::kHold, ""}}, {.leases = 3001}});
  for (std::size_t round = 0; round < 6; ++round) {
    Job job(owner, "job", machines(3000, 3000 * round));
    job.ask();
    if (round % 2 == 0) {
      ASSERT_EQ(stage(job), kHeld);
    }
    EXPECT_EQ(reason(owner.try_acquire("more")), Reason::kFull);
    EXPECT_EQ(reason(ada.try_acquire("more")), Reason::kFull);
    EXPECT_LE(claims(), 3001) << "the new members have paid for the removal of the old";
    owner.release(job.lease);
    EXPECT_EQ(as<Principals>(service.send(ListPrincipals{"default"})).principals.at(0).leases, 0);
  }
}

TEST_F(GangCounts, ATableThatEndedGangsTakeOverTheLimitSurvivesASnapshot) {
  service.machine.configure(first_config(support::with_long_leases({.max_leases = 3001})));
  Job job(ada, "job", machines(3000));
  ASSERT_EQ(win(job, "job").size(), 3000);
  ada.release(job.lease);
  AcquireAll all{{}, {1s}};
  for (const Bytes& name : machines(16, 3000)) all.members.push_back({name, ada.new_secret()});
  ASSERT_TRUE(is<GrantedAll>(ada.write(all)));
  EXPECT_GT(claims(), 3001);
}

TEST_F(GangCounts, OneThatHasPassedOnCountsOnlyAgainstItsHeir) {
  User owner = user_with({{{Right::kHold, ""}}, {.leases = 3001}});
  User heir = user_with({{{Right::kHold, ""}}, {.leases = 3001}});
  Job job(owner, "job", machines(3000));
  ASSERT_EQ(win(job, "job").size(), 3000);
  ASSERT_TRUE(is<HandedOff>(owner.write(HandOff{job.lease})));
  ASSERT_TRUE(is<Adopted>(heir.write(Adopt{job.lease, heir.new_secret()})));
  Job next(owner, "next", machines(3000, 3000));
  EXPECT_TRUE(is<GangState>(next.begin(0ms)));
  EXPECT_EQ(reason(heir.try_acquire("more")), Reason::kFull);
}

TEST_F(GangCounts, APreemptorTakesTheRoomOfItsOwnPlainWait) {
  User scheduler = user_with({{{Right::kAdmin, ""}}, {.leases = 1, .waiters = 1}});
  bob.hold("printer");
  scheduler.queue("printer");
  EXPECT_TRUE(
      is<Queued>(scheduler.write(Preempt{{"printer", scheduler.new_secret(), {1s}, 1min}})));
  EXPECT_EQ(claims(), 2);
}

TEST_F(GangCounts, OneThatPassesToAnotherPrincipalAndBackCountsOnce) {
  User owner = user_with({{{Right::kHold, ""}}, {.leases = 7000}});
  Job job(owner, "job", machines(3000));
  Job next(owner, "next", machines(3000, 3000));
  ASSERT_EQ(win(job, "job").size(), 3000);
  for (User* heir : {&ada, &owner}) {
    const Secret secret = heir->new_secret();
    ASSERT_TRUE(is<HandedOff>(ada.write(HandOff{job.lease})));
    ASSERT_TRUE(is<Adopted>(heir->write(Adopt{job.lease, secret})));
    job.lease.secret = secret;
  }
  const Result at_once = next.begin(0ms);
  service.pass(100ms);
  ASSERT_TRUE(is<GangState>(next.begin(0ms)));
  EXPECT_TRUE(is<GangState>(at_once));
}

TEST_F(GangCounts, OneThatPassesBackWhileItsMembersFollowCountsExactlyOnce) {
  User owner = user_with({{{Right::kHold, ""}}, {.leases = 7000}});
  Job job(owner, "job", machines(3000));
  Job next(owner, "next", machines(3997, 3000));
  Job too_large(owner, "too-large", machines(3998, 3000));
  ASSERT_EQ(win(job, "job").size(), 3000);
  for (User* heir : {&ada, &owner}) {
    const Secret secret = heir->new_secret();
    ASSERT_TRUE(is<HandedOff>(ada.write(HandOff{job.lease})));
    ASSERT_TRUE(is<Adopted>(heir->write(Adopt{job.lease, secret})));
    job.lease.secret = secret;
    service.pass(2ms);  // A sixth of the members follow.
    reload();
  }
  EXPECT_EQ(reason(too_large.begin(0ms)), Reason::kFull);
  ASSERT_TRUE(is<GangState>(next.begin(0ms)));
  for (int i = 0; i < 20; ++i, service.pass(1ms))
    EXPECT_EQ(reason(owner.try_acquire("one-more")), Reason::kFull);
}

TEST_F(GangCounts, APrincipalAtItsQuotaCanAdoptItsGangBackAtOnce) {
  User owner = user_with({{{Right::kHold, ""}}, {.leases = 3001}});
  Job job(owner, "job", machines(3000));
  ASSERT_EQ(win(job, "job").size(), 3000);
  for (User* heir : {&ada, &owner}) {
    const Secret secret = heir->new_secret();
    ASSERT_TRUE(is<HandedOff>(ada.write(HandOff{job.lease})));
    EXPECT_TRUE(is<Adopted>(heir->write(Adopt{job.lease, secret})));
    job.lease.secret = secret;
  }
}

}  // namespace
}  // namespace tidelock::leases
