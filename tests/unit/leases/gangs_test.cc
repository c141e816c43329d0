#include "unit/leases/gangs.h"

#include <deque>
#include <random>

#include "leases/operations/versions.h"

namespace tidelock::leases {
namespace {

TEST_F(Gangs, TheLargestIsGrantedInSmallStepsAndOneRenewalKeepsItAll) {
  Job job(ada, "job", machines(kMaxGang), 1s);
  job.ask(0ms);
  int slots = 0;
  for (std::uint64_t tokens = service.machine.census().revision; job.confirm() != kHeld; ++slots) {
    service.tick_at(service.clock + 1ms);
    EXPECT_LE(service.machine.census().revision -
                  std::exchange(tokens, service.machine.census().revision),
              260);
    if (slots % 50 == 0) reload();
  }
  EXPECT_LT(slots, 140);
  for (int i = 0; i < 6; ++i) {
    service.pass(500ms);
    EXPECT_TRUE(is<Renewed>(ada.write(Renew{job.lease})));
  }
  const Members all = members("job");
  ASSERT_EQ(all.size(), kMaxGang);
  for (const auto& [name, token] : all) ASSERT_TRUE(service.validate(name, token));
  const Holder shown = service.get("m/7").holders.at(0);
  EXPECT_EQ(shown.remaining, 1s);
  EXPECT_EQ(shown.value, "job");
  EXPECT_EQ(service.machine.longest_ttl(), 1s);

  service.pass(999ms);
  EXPECT_TRUE(is<Busy>(bob.try_acquire("m/9999")));
  service.pass(1ms);
  EXPECT_FALSE(service.validate("m/9999", all.at("m/9999")));
  service.pass(100ms);
  EXPECT_EQ(claims(), 0);
}

TEST_F(Gangs, AReleaseFreesEveryNameAtOnceThoughTheRowsGoLater) {
  Job job(ada, "job", machines(5000));
  const Members all = win(job, "job");
  const Handle waiter = cat.queue("m/998");
  ada.release(job.lease);
  EXPECT_EQ(service.get("m/999").holder_count, 0);
  EXPECT_FALSE(service.validate("m/999", all.at("m/999")));
  EXPECT_GT(bob.hold("m/999").token, all.at("m/999"));
  EXPECT_GT(claims(), 4900);
  service.pass(40ms);
  cat.confirm(waiter);
  EXPECT_EQ(claims(), 2);
}

TEST_F(Gangs, OneThatMayNotWaitNamesWhatIsInItsWayAndLeavesNothing) {
  const Handle rival = bob.hold("m/999", {1min});
  Job job(ada, "job", machines(2000));
  job.ask(0ms);
  EXPECT_EQ(as<Busy>(settle(job)).lease.name, "m/999");
  EXPECT_EQ(claims(), 2);
  EXPECT_EQ(changes().size(), 2);
  bob.release(rival);
  EXPECT_EQ(win(job, "job").size(), 2000);
}

TEST_F(Gangs, WaitInOrderOfArrivalAndNoLaterClaimPassesThem) {
  const Handle first = cat.hold("a", {1min});
  Job early(ada, "early", {"a", "b"});
  Job late(bob, "late", {"b", "c"});
  early.ask();
  late.ask();
  EXPECT_TRUE(is<Busy>(cat.try_acquire("c")));
  EXPECT_EQ(stage(late), kWaiting);
  EXPECT_EQ(as<GangPage>(service.send(ReadGang{"early"})).ready, 1);
  cat.release(first);
  EXPECT_EQ(stage(late), kWaiting);
  EXPECT_EQ(stage(early), kHeld);
  ada.release(early.lease);
  service.pass(kTick);
  EXPECT_EQ(stage(late), kHeld);
}

TEST_F(Gangs, OneThatWaitsAsksAgainByItsHoldersDeadline) {
  cat.hold("a", {1s});
  Job job(ada, "job", {"a"});
  job.ask();
  const auto pause = [&] { return as<GangState>(job.step(GangStep::Confirm{})).pause; };
  EXPECT_EQ(pause(), 50ms);
  service.pass(980ms);
  EXPECT_EQ(pause(), 20ms);
}

TEST_F(Gangs, TheirMembersDoNotSlowTheKeepAlivesOfLoneWaiters) {
  cat.hold("m/0", {1min});
  cat.hold("printer", {1min});
  Job job(ada, "job", machines(10'000));
  job.ask();
  KeepAlive beat{.client = bob.id, .beat = {1}, .joins = {{0, bob.queue("printer")}}};
  add_seat(beat.waiters, 0);
  EXPECT_EQ(as<KeptAlive>(service.send(beat, bob.caller)).pause, 200ms);
}

TEST_F(Gangs, OverlappingOnesWhosePartsComeMixedAreAllGrantedInTurn) {
  std::mt19937 random(1);
  std::deque<Job> jobs;
  std::vector<std::pair<Job*, GangStep::Add>> parts;
  for (int i = 0; i < 12; ++i) {
    std::vector<Bytes> names;
    std::ranges::sample(machines(1000), std::back_inserter(names), 400, random);
    Job& job = jobs.emplace_back(ada, fmt::format("job/{}", i), names);
    job.begin(1h);
    for (const GangStep::Add& part : job.plan.parts) parts.emplace_back(&job, part);
  }
  std::ranges::shuffle(parts, random);
  for (const auto& [job, part] : parts) as<GangState>(job->step(part));
  std::vector<Job*> arrivals;
  for (Job& job : jobs) arrivals.push_back(&job);
  for (; !arrivals.empty(); arrivals.erase(arrivals.begin())) {
    service.pass(2 * kTick);
    for (std::size_t i = arrivals.size() - 1; i > 0; --i) ASSERT_EQ(stage(*arrivals[i]), kWaiting);
    ASSERT_EQ(stage(*arrivals.front()), kHeld);
    ada.release(arrivals.front()->lease);
    reload();
  }
}

TEST_F(Gangs, OneThatWaitsEndsBySilenceByItsWaitByACancelOrWithAClearedQueue) {
  bob.hold("a", {1min});
  Job job(ada, "job", {"a", "b"});
  job.ask();
  service.pass(kGangSilence + kTick);
  EXPECT_EQ(claims(), 2);
  job.ask(1s);
  service.pass(1s);
  EXPECT_EQ(stage(job), kEnded);
  job.ask();
  job.step(GangStep::Cancel{});
  EXPECT_EQ(claims(), 2);
  job.ask();
  cat.write(ClearWaitQueue{"b"});
  EXPECT_EQ(reason(settle(job)), Reason::kGone);
  EXPECT_EQ(claims(), 2);
}

TEST_F(Gangs, ARetryTakesOverWithItsOwnWaitAndOnlyItsCallerCanCancel) {
  Job job(ada, "job", {"a", "b"});
  const auto retry = [&](decltype(GangStep::step) step) {
    return as<GangState>(bob.write(GangStep{job.lease, job.plan.digest, std::move(step)})).stage;
  };
  cat.hold("a", {1min});
  job.begin(0ms);
  ASSERT_EQ(retry(GangStep::Begin{2, 1min}), kFilling);
  retry(job.plan.parts.at(0));
  EXPECT_EQ(as<GangState>(job.step(GangStep::Cancel{})).stage, kEnded);
  EXPECT_EQ(retry(GangStep::Confirm{}), kWaiting);
  EXPECT_EQ(retry(GangStep::Cancel{}), kEnded);
  EXPECT_EQ(claims(), 2);
}

TEST_F(Gangs, OneThatMayNotWaitNamesWhatAnEarlierOneHasTakenFromIt) {
  Job early(ada, "early", {"b"});
  Job late(bob, "late", {"a", "b"});
  early.begin(0ms);
  late.ask(0ms);
  early.ask(0ms);
  EXPECT_EQ(as<Busy>(settle(late)).lease.name, "b");
  EXPECT_EQ(stage(early), kHeld);
}

TEST_F(Gangs, NothingButTheEndOfItsLeaseTakesAGrantedMemberAway) {
  Job job(ada, "job", machines(3000));
  job.ask();
  service.pass(kTick);
  EXPECT_EQ(job.confirm(), kGranting);
  EXPECT_EQ(as<WaitQueueCleared>(cat.write(ClearWaitQueue{"m/999"})).removed, 0);
  EXPECT_EQ(as<CordonState>(cat.write(Cordon{"m/998"})).holders, 1);
  job.step(GangStep::Cancel{});
  EXPECT_EQ(stage(job), kHeld);
  const Members all = members("job");
  EXPECT_EQ(reason(ada.write(Release{{all.at("m/0"), {}}})), Reason::kGone);
  EXPECT_EQ(as<GangState>(job.begin(0ms)).stage, kHeld);
  EXPECT_EQ(reason(ada.write(GangStep{job.lease, {1}, GangStep::Begin{1}})), Reason::kInvalid);
  for (const auto& [name, token] : all) ASSERT_TRUE(service.validate(name, token));
}

TEST_F(Gangs, ATransferFencesEveryMemberAtOnceAndTheRedeemerGetsNewTokens) {
  Job job(ada, "job", machines(3000));
  const Members before = win(job, "job");
  const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
  EXPECT_FALSE(service.validate("m/999", before.at("m/999")));
  EXPECT_TRUE(is<Busy>(cat.try_acquire("m/998")));
  User runner = user_with({{{Right::kHold, ""}}});
  const Token token = as<Granted>(runner.write(Redeem{{ticket, {9}}, {10}, 5s})).token;
  reload();
  service.pass(kTick);
  const Members after = members("job");
  ASSERT_EQ(after.size(), 3000);
  for (const auto& [name, its] : after) ASSERT_TRUE(its > token && service.validate(name, its));
  EXPECT_EQ(as<Principals>(service.send(ListPrincipals{"default"})).principals.at(0).leases, 3001);
}

TEST_F(Gangs, AHandOffKeepsTheMembersTokensAndAnAdoptionFromTheLivingWaits) {
  Job job(ada, "job", {"a", "b"}, 1s);
  const Members before = win(job, "job");
  ada.write(HandOff{job.lease});
  as<Adopted>(bob.write(Adopt{job.lease, {9}}));
  service.pass(kTick);
  EXPECT_EQ(members("job"), before);
  const Token ticket = as<AdoptionPending>(cat.write(Adopt{{job.lease.token, {9}}, {10}})).ticket;
  EXPECT_FALSE(service.validate("a", before.at("a")));
  for (; !is<Adopted>(cat.write(Adopt{{ticket, {10}}, {10}})); service.pass(300ms)) {
    EXPECT_TRUE(is<Busy>(ada.try_acquire("a")));
  }
  service.pass(kTick);
  EXPECT_TRUE(service.validate("a", members("job").at("a")));
}

TEST_F(Gangs, RevokingOneMemberStopsTheWholeGangAtItsDeadline) {
  Job job(ada, "job", {"a", "b"}, 1s);
  const Members all = win(job, "job");
  EXPECT_EQ(as<Revoked>(cat.write(Revoke{"a"})).remaining, 1s);
  EXPECT_EQ(reason(ada.write(Renew{job.lease})), Reason::kRevoked);
  service.pass(999ms);
  EXPECT_TRUE(service.validate("a", all.at("a")));
  service.pass(1ms);
  cat.hold("b");
}

TEST_F(Gangs, ACordonOrAPreemptionTakesANameThatIsOnlyKeptForOne) {
  Job job(ada, "job", {"a", "b"});
  job.ask();
  cat.write(Cordon{"a"});
  EXPECT_EQ(stage(job), kWaiting);
  const Token waiter = as<Queued>(bob.write(Preempt{{"b", {9}, {1s}, 1min}})).waiter;
  cat.write(Uncordon{"a"});
  EXPECT_EQ(stage(job), kWaiting);
  bob.release(bob.confirm({waiter, {9}}));
  const GangStep confirm{job.lease, job.plan.digest, GangStep::Confirm{}};
  EXPECT_EQ(reason(ada.write(Conditional{{"leader", {1}}, confirm})), Reason::kConditionFailed);
  EXPECT_EQ(stage(job), kHeld);
}

TEST_F(Gangs, APreemptorThatReturnsFromASilenceTakesNoMemberOfOneThatIsGranted) {
  const Handle victim = bob.hold("m/999");
  const Secret secret = cat.new_secret();
  const Handle waiter{as<Queued>(cat.write(Preempt{{"m/999", secret, {1s}, 1min}})).waiter, secret};
  bob.release(victim);
  service.pass(5s);
  Job job(ada, "job", machines(1000));
  job.ask();
  service.pass(100ms);
  ASSERT_EQ(job.confirm(), kGranting);
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{waiter})));
  EXPECT_EQ(stage(job), kHeld);
  EXPECT_EQ(service.get("m/999").holders.at(0).value, "job");
}

TEST_F(Gangs, CountAgainstTheirNewPrincipalsQuotaFromTheMomentThatTheyChangeHands) {
  User heir = user_with({{{Right::kHold, ""}}, {.leases = 1002}});
  Job first(ada, "first", machines(1000));
  Job second(ada, "second", machines(500, 1000), 10s);
  win(first, "first");
  win(second, "second");
  const Secret secret = ada.new_secret();
  const Handle ticket{as<Transferred>(ada.write(Transfer{first.lease, secret})).ticket, secret};
  as<HandedOff>(ada.write(HandOff{second.lease}));
  as<Granted>(heir.write(Redeem{ticket, heir.new_secret(), 10s}));
  reload();
  EXPECT_EQ(reason(heir.write(Adopt{second.lease, heir.new_secret()})), Reason::kFull);
  service.pass(100ms);
  heir.hold("last");
  EXPECT_EQ(reason(heir.try_acquire("beyond")), Reason::kFull);
}

TEST_F(Gangs, CannotExceedAQuotaByWayOfAnotherPrincipalsTickets) {
  User heir = user_with({{{Right::kHold, ""}}, {.leases = 150}});
  std::vector<Handle> tickets;
  for (const std::size_t first : {0, 100}) {
    const Bytes name = "job/" + std::to_string(first);
    Job job(ada, name, machines(100, first), 10s);
    win(job, name);
    const Secret secret = bob.new_secret();
    tickets.push_back({as<AdoptionPending>(bob.write(Adopt{job.lease, secret})).ticket, secret});
  }
  const auto adopt = [&](Handle ticket) { return heir.write(Adopt{ticket, ticket.secret}); };
  service.pass(5s);
  for (const Handle ticket : tickets) as<AdoptionPending>(adopt(ticket));
  service.pass(5s);
  as<Adopted>(adopt(tickets[0]));
  EXPECT_EQ(reason(adopt(tickets[1])), Reason::kFull);
}

TEST_F(Gangs, EveryMemberNeedsItsRightToBeAskedForRenewedRedeemedOrRead) {
  User narrow = user_with({{{Right::kHold, "job"}, {Right::kHold, "a"}, {Right::kHold, "c"}}});
  Job denied(narrow, "job/1", {"a", "b", "c"});
  denied.begin(0ms);
  EXPECT_EQ(reason(denied.step(denied.plan.parts[0])), Reason::kDenied);

  Job job(ada, "job/2", {"a1", "a2", "b", "c1", "c2"});
  win(job, "job/2");
  EXPECT_EQ(reason(narrow.write(Renew{job.lease})), Reason::kDenied);
  const KeepAlive keep{narrow.id, {1}, {}, 0, {{0, job.lease}}, "\1"};
  EXPECT_EQ(as<KeptAlive>(service.send(keep, narrow.caller)).kept, "");
  EXPECT_EQ(reason(service.send(ReadGang{"job/2"}, narrow.caller)), Reason::kDenied);
  const Token ticket = as<Transferred>(ada.write(Transfer{job.lease, {9}})).ticket;
  EXPECT_EQ(reason(narrow.write(Redeem{{ticket, {9}}, {10}, 1s})), Reason::kDenied);

  Job allowed(narrow, "job/3", {"a3", "a4", "c3"});
  win(allowed, "job/3");
  EXPECT_TRUE(is<Renewed>(narrow.write(Renew{allowed.lease})));
}

TEST_F(Gangs, CountAgainstQuotasFromTheirFirstRequest) {
  User small = user_with({{{Right::kHold, ""}}, {.leases = 101, .waiters = 99}});
  Job job(small, "job", machines(100));
  EXPECT_THAT(as<Failed>(job.begin(1s)).message, HasSubstr("quota of 99 waiters"));
  job.begin(0ms);
  reload();
  EXPECT_THAT(as<Failed>(small.try_acquire("x")).message, HasSubstr("quota of 101 leases"));
  service.pass(kGangSilence + kTick);
  small.hold("x");
  EXPECT_EQ(reason(job.begin(0ms)), Reason::kFull);

  Job large(ada, "large", machines(100));
  win(large, "large");
  const Token ticket = as<Transferred>(ada.write(Transfer{large.lease, {9}})).ticket;
  EXPECT_EQ(reason(small.write(Redeem{{ticket, {9}}, {10}, 1s})), Reason::kFull);
}

TEST_F(Gangs, BadInputIsRefusedByNameAndChangesNothing) {
  GangPlan plan;
  EXPECT_THAT(plan_gang(machines(kMaxGang + 1), plan).value(), HasSubstr("1 to 16384"));
  EXPECT_THAT(plan_gang({"a", "b", "a"}, plan).value(), HasSubstr("twice"));
  Job job(ada, "job", {"b", "c"});
  EXPECT_THAT(as<Failed>(job.step(GangStep::Begin{kMaxGang + 1})).message, HasSubstr("1 to 16384"));
  job.begin(0ms);
  const auto add = [&](std::uint32_t first, const Bytes& name) {
    GangStep::Add part{first};
    pack_name(part.names, {}, name);
    return job.step(part);
  };
  add(0, "b");
  for (const auto& [first, name] :
       {std::pair(1U, "a"), {1, "b"}, {0, "c"}, {2, "c"}, {~0U, "c"}, {1, "job"}, {1, "c d"}}) {
    EXPECT_EQ(reason(add(first, name)), Reason::kInvalid);
  }
  add(0, "b");
  add(1, "c");
  EXPECT_EQ(stage(job), kHeld);
  EXPECT_EQ(reason(ada.write(GangStep{ada.hold("shared", {1s, kShared}), {}, GangStep::Begin{1}})),
            Reason::kInvalid);
}

TEST_F(Gangs, TheLongestNamesFitTheirRequestsAndAnswers) {
  std::vector names = machines(300);
  for (Bytes& name : names) name.resize(kMaxName, 'x');
  Job job(ada, Bytes(kMaxName, 'j'), names);
  EXPECT_EQ(win(job, Bytes(kMaxName, 'j')).size(), 300);
}

TEST_F(OldLog, GangsNeedTheUpgradeToBeFinalized) {
  EXPECT_TRUE(needs_finalize(as<Failed>(Job(ada, "job", {"a"}).begin(0ms))));
}

}  // namespace
}  // namespace tidelock::leases
