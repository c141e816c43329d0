// Leases whose deadlines pass while the batches say that holders may be unheard.
#include <deque>
#include <functional>

#include "leases/operations/versions.h"
#include "support/known_issue.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

class Overdue : public Gangs {
 protected:
  // `call` comes first, and then after each `pause`. The time ends early once it returns true.
  Duration doubt_for(Duration length, const std::function<bool()>& call = {},
                     Duration pause = 200ms) {
    const Duration began = service.clock;
    for (Duration next = began;; service.tick_at(service.clock + kTick)) {
      if (call && service.clock >= next) {
        if (call()) break;
        next += pause;
      }
      if (service.clock >= began + length) break;
      service.machine.note_doubt();
    }
    return service.clock - began;
  }
  static auto tries(User& user, const Bytes& name, const Terms& terms = {1min}) {
    return [=, &user] { return is<Granted>(user.try_acquire(name, terms)); };
  }
  static auto confirms(User& user, Handle waiter) {
    return [=, &user] { return is<Granted>(user.write(Confirm{waiter})); };
  }
  static auto polls(Job& job) {
    return [&] { return job.confirm() > kWaiting; };
  }
  Census census() { return service.machine.census(); }
};

TEST_F(Overdue, IsKeptAndCanBeRenewedIfNobodyAsks) {
  const Handle lease = ada.hold("printer", {3s});
  doubt_for(50s);
  reload();
  EXPECT_EQ(census().lease_time, 50s);
  EXPECT_EQ(census().doubt, 50s);
  EXPECT_EQ(service.get("printer").holders.at(0).remaining, 1ms);
  EXPECT_TRUE(service.validate("printer", lease.token));
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{lease})));
  EXPECT_EQ(service.get("printer").holders.at(0).remaining, 3s);
  EXPECT_EQ(census().overdue.renewed, 1);
}

TEST_F(Overdue, EndsAMinuteAfterItsDeadline) {
  const Handle lease = ada.hold("printer", {3s});
  doubt_for(63s - kTick);
  EXPECT_TRUE(service.validate("printer", lease.token));
  doubt_for(kTick);
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kGone);
  EXPECT_THAT(events(), ElementsAre(Event::kGranted, Event::kExpired));
}

TEST_F(Overdue, EndsAfterTwoSecondsWithoutDoubtAndItsWaiterIsCalledUnasked) {
  const Handle lease = ada.hold("printer", {3s});
  doubt_for(10s);
  const Handle waiter = bob.queue("printer");
  service.pass(1s);
  reload();
  service.pass(1s - kTick);
  EXPECT_TRUE(service.validate("printer", lease.token));
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{waiter})));
  service.pass(kTick);
  EXPECT_THAT(service.take_called(), ElementsAre(waiter.token));
  EXPECT_EQ(census().doubt, 0s);
}

TEST_F(Overdue, DoubtLongBeforeADeadlineDoesNotMoveIt) {
  ada.hold("printer", {10s});
  doubt_for(8s);
  service.pass(2s - 1ms);
  EXPECT_TRUE(is<Busy>(bob.try_acquire("printer")));
  service.pass(1ms);
  bob.hold("printer");
}

TEST_F(Overdue, ABriefDoubtDelaysByNoMoreThanItsLength) {
  ada.hold("printer", {3s});
  service.pass(2s);
  doubt_for(60ms);
  service.pass(1s - 1ms);
  EXPECT_TRUE(is<Busy>(bob.try_acquire("printer")));
  service.pass(1ms);
  bob.hold("printer");
}

TEST_F(Overdue, YieldsToAWaiterThatIsHeardForFourSecondsFromTwoBeforeTheDeadline) {
  const Handle lease = ada.hold("printer", {10s});
  EXPECT_EQ(doubt_for(1min, confirms(bob, bob.queue("printer"))), 12s);
  EXPECT_EQ(reason(ada.write(Renew{lease})), Reason::kGone);
  EXPECT_THAT(events(), ElementsAre(Event::kGranted, Event::kExpired, Event::kGranted));
  EXPECT_EQ(census().overdue.yielded, 1);
}

TEST_F(Overdue, YieldsToACallerThatKeepsTryingAndTellsItWhenToReturn) {
  ada.hold("printer", {3s});
  doubt_for(10s);
  int refusals = 0;
  for (Result answer; is<Busy>(answer = bob.try_acquire("printer")); ++refusals) {
    reload();
    doubt_for(as<Busy>(answer).lease.holders.at(0).remaining);
  }
  EXPECT_EQ(refusals, 4);
  EXPECT_EQ(census().lease_time, 14s);
}

TEST_F(Overdue, RareCallsProveLittleAndACrowdNoMoreThanOneRival) {
  ada.hold("rare", {3s});
  doubt_for(5s);
  EXPECT_EQ(doubt_for(1min, tries(bob, "rare"), 5s), 15s);
  ada.hold("crowded", {3s});
  EXPECT_EQ(doubt_for(
                1min, [&] { return tries(bob, "crowded")() || tries(cat, "crowded")(); }, kTick),
            5s);
}

TEST_F(Overdue, ARenewalBeginsItsRivalsTimeAnew) {
  const Handle lease = ada.hold("printer", {1s});
  doubt_for(kTick);
  doubt_for(3800ms, tries(bob, "printer"));
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{lease})));
  EXPECT_EQ(doubt_for(1min, tries(bob, "printer")), 4s);
}

TEST_F(Overdue, ReadsAndCallsForACordonedNameAreNoRivals) {
  const Handle read = ada.hold("read", {3s});
  const Handle cordoned = ada.hold("cordoned", {3s});
  as<CordonState>(cat.write(Cordon{"cordoned", "repairs"}));
  doubt_for(20s, [&] { return service.get("read").holders.empty() || tries(bob, "cordoned")(); });
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{read})));
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{cordoned})));
}

TEST_F(Overdue, APreemptorsVictimEndsAtItsDeadlineAndNoSooner) {
  ada.hold("printer", {3s});
  const Secret secret = bob.new_secret();
  const Preempt preempt{{"printer", secret, {1min}, 1min}};
  const Handle waiter{as<Queued>(bob.write(preempt)).waiter, secret};
  EXPECT_EQ(doubt_for(1min, confirms(bob, waiter), kTick), 3s);
}

TEST_F(Overdue, AllHoldersOfASharedNameYieldSideBySide) {
  std::vector<User> readers;
  for (int i = 0; i < 200; ++i) readers.emplace_back(service).hold("file", {3s + i * 1ms, kShared});
  EXPECT_LE(doubt_for(1min, confirms(bob, bob.queue("file"))), 5400ms);
}

TEST_F(Overdue, ASemaphoresRivalEndsOnlyTheLeaseWhoseRoomItNeeds) {
  const Handle first = ada.hold("pool", {3s, 2});
  const Handle second = cat.hold("pool", {3s, 2});
  EXPECT_EQ(doubt_for(1min, tries(bob, "pool", {1min, 2})), 5s);
  EXPECT_EQ(reason(ada.write(Renew{first})), Reason::kGone);
  EXPECT_TRUE(is<Renewed>(cat.write(Renew{second})));
}

TEST_F(Overdue, AnAcquireOfSeveralNamesIsARivalForAllAtOnce) {
  AcquireAll all{.terms = {1min}};
  for (const Bytes& name : machines(10)) {
    ada.hold(name, {3s});
    all.members.push_back({name, bob.new_secret()});
  }
  EXPECT_EQ(doubt_for(1min, [&] { return is<GrantedAll>(bob.write(all)); }), 5s);
}

TEST_F(Overdue, AWaitingGangIsARivalForAllItsNamesAtOnce) {
  for (const Bytes& name : machines(3000)) ada.hold(name, {3s});
  Job job(bob, "job", machines(3000));
  job.ask();
  const Duration waited = doubt_for(1min, polls(job), 60ms);
  EXPECT_GE(waited, 5s);
  EXPECT_LE(waited, 6s);
}

TEST_F(Overdue, AGangsLeaseYieldsToARivalForOneOfItsMembers) {
  Job job(ada, "job", machines(5), 3s);
  win(job, "job");
  EXPECT_EQ(doubt_for(1min, confirms(bob, bob.queue("m/3"))), 5s);
  EXPECT_EQ(reason(ada.write(Renew{job.lease})), Reason::kGone);
  cat.hold("m/4");
}

TEST_F(Overdue, AGangEndsAsItIsGrantedIfItsLeaseHasYieldedAndSomebodyWaitsBehindIt) {
  const Handle blocker = cat.hold("m/1", {1min});
  cat.hold("busy", {1min});
  Job job(ada, "head", machines(3), 3s);
  job.ask();
  const Handle waiter = bob.queue("m/0");
  const AcquireAll rival{{{"busy", {1}}, {"head", {2}}}, {1s}};
  User scheduler(service);
  doubt_for(7s, [&] {
    EXPECT_EQ(job.confirm(), kWaiting);
    EXPECT_TRUE(is<Queued>(bob.write(Confirm{waiter})));
    return !is<Busy>(scheduler.write(rival));
  });
  cat.release(blocker);

  EXPECT_EQ(reason(job.step(GangStep::Confirm{})), Reason::kGone);
  EXPECT_FALSE(service.validate("head", job.lease.token));
  bob.confirm(waiter);
  ada.hold("m/1");
  ada.hold("m/2");
}

// The last name's member is reached by the gang's own work, or by a request for that name.
class RevokedOverdueGang : public Overdue, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AskedFor, RevokedOverdueGang, testing::Bool());

TEST_P(RevokedOverdueGang, EndsWhileItsMembersGetTheirTokens) {
  const Handle blocker = cat.hold("m/0", {1min});
  Job job(ada, "head", machines(100), 3s);
  job.ask();
  const Handle waiter = bob.queue("m/99");
  doubt_for(4s,
            [&] { return job.confirm() != kWaiting || !is<Queued>(bob.write(Confirm{waiter})); });
  cat.release(blocker);
  ASSERT_EQ(job.confirm(), kGranting);
  as<Revoked>(cat.write(Revoke{"head"}));
  GetParam() ? void(cat.try_acquire("m/99")) : void(doubt_for(kTick));

  EXPECT_FALSE(service.validate("head", job.lease.token));
  bob.confirm(waiter);
  doubt_for(kTick);
  EXPECT_EQ(claims(), 1);
}

TEST_F(Overdue, ASilentGangKeepsItsPlacesButNoFreeNameFromARival) {
  cat.hold("a", {1h});
  Job job(ada, "job", {"a", "b"});
  job.ask();
  doubt_for(20s);
  EXPECT_EQ(job.confirm(), kWaiting);
  EXPECT_EQ(doubt_for(1min, tries(bob, "b")), kGangSilence);
}

TEST_F(Overdue, APreemptorEndsNoSharerButItsVictim) {
  const Handle stranded = ada.hold("pool", {3s, 20});
  const Handle victim = cat.hold("pool", {1min, 20});
  const Secret secret = bob.new_secret();
  const Preempt preempt{{"pool", secret, {1min, 20}, 1min}, victim.token};
  const Handle waiter{as<Queued>(bob.write(preempt)).waiter, secret};
  ASSERT_EQ(doubt_for(12s, confirms(bob, waiter)), 12s);
  ASSERT_TRUE(service.validate("pool", victim.token));
  KNOWN_ISSUE(is<Renewed>(ada.write(Renew{stranded})));
}

TEST_F(Overdue, DeadGangsAreSkippedTogether) {
  const Handle blocker = cat.hold("m/0", {1h});
  std::deque<Job> dead;
  for (int i = 0; i < 100; ++i) {
    dead.emplace_back(ada, fmt::format("job/{}", i), machines(1)).ask();
    ASSERT_EQ(dead.back().confirm(), kWaiting);
  }
  const Handle waiter = bob.queue("m/0", {1min}, 1h);
  ASSERT_EQ(doubt_for(5s, confirms(bob, waiter)), 5s);
  cat.release(blocker);
  const Duration waited = doubt_for(1min, confirms(bob, waiter));
  ASSERT_LT(waited, 1min);
  KNOWN_ISSUE(waited <= 5s);
}

TEST_F(Overdue, AGangThatKeepsTryingIsARivalForAllItsNamesAtOnce) {
  for (const Bytes& name : machines(256)) ada.hold(name, {3s});
  Job job(bob, "job", machines(256), 1h);
  ASSERT_GT(job.plan.parts.size(), 1);
  const Duration waited = doubt_for(1min, [&] {
    as<GangState>(job.begin(0ms));
    for (const auto& part : job.plan.parts) as<GangState>(job.step(part));
    const Result answer = job.step(GangStep::Confirm{});
    return is<GangState>(answer) && as<GangState>(answer).stage == kGranting;
  });
  ASSERT_EQ(stage(job), kHeld);
  KNOWN_ISSUE(waited <= 3s + 5s);
}

TEST_F(Overdue, HundredsOfSharersYieldTogetherToACallerThatKeepsTrying) {
  for (int i = 0; i < 400; ++i) User(service).hold("file", {3s, kShared});
  ASSERT_EQ(service.get("file").holder_count, 400);
  const Duration waited = doubt_for(1min, tries(bob, "file"), 1s);
  ASSERT_LT(waited, 1min);
  KNOWN_ISSUE(waited <= 3s + 5s);
}

TEST_F(Overdue, SharersYieldTogetherToOneClientThatWaitsForManyNames) {
  const std::vector names = machines(200);
  for (int i = 0; i < 40; ++i) {
    User reader(service);
    for (const Bytes& name : names) reader.hold(name, {3s, kShared});
  }
  KeepAlive places{.client = bob.id};
  std::vector<Handle> waiters;
  for (const Bytes& name : names) {
    const auto seat = static_cast<Seat>(waiters.size());
    KeepAlive join{.client = bob.id, .beat = ++places.beat};
    join.joins = {{seat, waiters.emplace_back(bob.queue(name, {1h}, 1h))}};
    as<KeptAlive>(service.send(join, bob.caller));
    add_seat(places.waiters, seat);
  }
  const Duration waited = doubt_for(1min, [&] {
    ++places.beat;
    as<KeptAlive>(service.send(places, bob.caller));
    return census().overdue.yielded == 40 * names.size();
  });
  ASSERT_LT(waited, 1min);
  KNOWN_ISSUE(waited <= 3s + 5s);
}

TEST_F(Overdue, AWaiterOutlastsTheDoubtButNotItsWait) {
  ada.hold("printer", {1h});
  const Handle patient = bob.queue("printer", {1s}, 1h);
  const Handle hasty = cat.queue("printer", {1s}, 10s);
  doubt_for(50s);
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{patient})));
  EXPECT_EQ(reason(cat.write(Confirm{hasty})), Reason::kGone);
}

TEST_F(Overdue, InDoubtAnOfferLastsUntilItsWaiterCountsAsSilent) {
  const Handle lease = ada.hold("printer", {1h});
  doubt_for(10s);
  const Handle first = bob.queue("printer");
  const Handle second = cat.queue("printer");
  ada.release(lease);
  EXPECT_EQ(doubt_for(1min, confirms(cat, second)), kWaiterSilence);
  EXPECT_LE(std::ranges::count(service.take_called(), first.token), 30);
}

TEST_F(Overdue, ALateConfirmWinsUnlessALaterWaiterHasConfirmed) {
  const Handle lease = ada.hold("printer", {1h});
  const Handle first = bob.queue("printer");
  const Handle second = cat.queue("printer");
  ada.release(lease);
  service.pass(600ms);
  ASSERT_THAT(service.take_called(), testing::Contains(second.token));
  reload();
  const Granted grant = as<Granted>(bob.write(Confirm{first}));
  EXPECT_TRUE(is<Queued>(cat.write(Confirm{second})));
  std::ignore = service.take_called();
  bob.release({grant.token, first.secret});
  EXPECT_THAT(service.take_called(), ElementsAre(second.token));
  EXPECT_TRUE(is<Granted>(cat.write(Confirm{second})));
}

TEST_F(Overdue, ALateConfirmTakesBackEveryLaterSharersOfferButNoLease) {
  for (const bool one_has_confirmed : {false, true}) {
    const Bytes name = one_has_confirmed ? "printer" : "scanner";
    User dan = user_with({.permits = {{Right::kHold}}});
    const Handle lease = ada.hold(name, {1h});
    const Handle first = bob.queue(name);
    const Handle second = cat.queue(name, {1min, kShared});
    const Handle third = dan.queue(name, {1min, kShared});
    ada.release(lease);
    service.pass(600ms);
    if (one_has_confirmed) as<Granted>(cat.write(Confirm{second}));
    EXPECT_EQ(is<Granted>(bob.write(Confirm{first})), !one_has_confirmed);
    EXPECT_EQ(is<Granted>(dan.write(Confirm{third})), one_has_confirmed);
  }
}

TEST_F(Overdue, ItsPrincipalSetsTheRivalsTime) {
  User careful = user_with({.permits = {{Right::kHold}}});
  const Bytes name = as<Principals>(service.send(ListPrincipals{"default"})).principals.at(0).name;
  const auto rival_time = [&](std::optional<Millis> time) {
    return ada.write(Administer{name, Administer::RivalTime{time}});
  };
  EXPECT_EQ(as<WaitLeft>(rival_time({})).remaining, 4s);
  EXPECT_EQ(reason(rival_time(61s)), Reason::kInvalid);
  EXPECT_EQ(reason(careful.write(Administer{name, Administer::RivalTime{1s}})), Reason::kDenied);
  EXPECT_EQ(as<WaitLeft>(rival_time(30s)).remaining, 30s);
  reload();
  careful.hold("printer", {3s});
  ada.hold("scanner", {3s});
  EXPECT_EQ(doubt_for(1min, tries(bob, "scanner")), 5s);
  EXPECT_EQ(doubt_for(1min, tries(bob, "printer")), 30s);

  as<WaitLeft>(rival_time(0s));
  careful.hold("plotter", {3s});
  EXPECT_EQ(doubt_for(1min, tries(bob, "plotter"), kTick), 3s);
}

TEST(OverdueInSeveralLanes, LeasesThatYieldToAnAcquireLeaveItTheirRoom) {
  Service service({.max_leases = 8}, nopaxos::kLatestVersion, {.spread_from = 0});
  service.pass(kTick);  // Until the lanes have tokens to spare, every name is at home.
  User dead(service);
  User successor(service);
  AcquireAll all{{}, {3s}};
  for (const Bytes& name : machines(8)) all.members.push_back({name, dead.new_secret()});
  as<GrantedAll>(dead.write(all));
  Result result = Busy{};
  while (is<Busy>(result) && service.clock < 1min) {
    service.machine.note_doubt();
    service.tick_at(service.clock + 200ms);
    result = successor.write(all);
  }
  EXPECT_TRUE(is<GrantedAll>(result));
  EXPECT_EQ(service.machine.census().overdue.yielded, 8);
}

TEST(RivalTime, NeedsClusterVersion4) {
  Service service({}, nopaxos::kVersion3);
  EXPECT_TRUE(is_unsupported(
      as<Failed>(User(service).write(Administer{"default", Administer::RivalTime{1s}}))));
}

TEST_F(Overdue, CanBeAdoptedAtOnce) {
  const Handle lease = ada.hold("printer", {3s});
  doubt_for(4s, tries(cat, "printer"));
  const Secret secret = bob.new_secret();
  const auto pending = as<AdoptionPending>(bob.write(Adopt{lease, secret}));
  EXPECT_TRUE(is<Adopted>(bob.write(Adopt{{pending.ticket, secret}, secret})));
  EXPECT_EQ(doubt_for(1min, tries(cat, "printer")), 5s);
}

}  // namespace
}  // namespace tidelock::leases
