// The Relay operation: separate contenders, and idempotency keys.
#include "leases/logged_limits.h"
#include "leases/operations/versions.h"
#include "leases/tables/receipt_table.h"
#include "support/known_issue.h"
#include "unit/leases/finalizing.h"

namespace tidelock::leases {
namespace {

constexpr nopaxos::Date date_at(Duration time) {
  return {static_cast<std::uint64_t>(std::chrono::floor<nopaxos::DateTick>(1000h + time).count())};
}

IdempotencyKey key_numbered(std::uint64_t number, Duration made = {}) {
  return {.id = {{number}, {7}}, .date = date_at(made), .request = {1}, .salt = {number}};
}

template <class T>
T recorded_as(const Result& result) {
  return as<T>(wire::decode<Result>(as<Recorded>(result).result).value());
}

// The Confirm of a gateway that joins the wait queue again if it is told to.
Relay poll_of(Token entry, const Relay& call) {
  Relay poll{Confirm{{entry, {1}}}, call.key};
  poll.key->salt = kNoSalt;
  return poll;
}

bool is_too_old(const Result& result) {
  return is<KeyRefused>(result) && as<KeyRefused>(result).reason == KeyRefused::Reason::kTooOld;
}

class Relayed : public Story {
 protected:
  Relayed() {
    service.machine.configure(first_config(support::with_long_leases({.max_results = 100})));
  }

  Result share(User& user, std::optional<IdempotencyKey> key) {
    return user.write(Relay{Acquire{"s", user.new_secret(), {10min, kShared}}, key});
  }
  void pass_with_dates(Duration time) {
    for (; time > 0s; time -= 1s) {
      service.machine.note_date(nopaxos::wall_time_of(date_at(service.clock)));
      service.pass(1s);
    }
  }
};

TEST_F(OldLog, ARelayIsRefusedUntilTheUpgradeIsFinalized) {
  EXPECT_TRUE(
      needs_finalize(as<Failed>(ada.write(Relay{Acquire{"a", {1}, {1s}}, key_numbered(1)}))));
  EXPECT_EQ(service.get("a").holder_count, 0);
}

TEST_F(Relayed, AcquiresOfOneClientAreSeparateContenders) {
  EXPECT_TRUE(is<Granted>(share(ada, {})));
  EXPECT_TRUE(is<Granted>(share(ada, {})));
  for (const int ahead : {0, 1}) {
    EXPECT_EQ(as<Queued>(ada.write(Relay{Acquire{"s", {1}, {1s}, 1min}})).ahead, ahead);
  }
}

TEST_F(Relayed, AKeyedWaitGoesOnThroughThePauseOfANewCluster) {
  Service paused({.grants_from = 1s});
  User user(paused);
  const Relay waits{Acquire{"a", {1}, {10s}, 1min}, key_numbered(1)};
  const Relay tries{Acquire{"b", {1}, {10s}}, key_numbered(2)};
  for (const Relay& each : {waits, tries}) {
    EXPECT_EQ(recorded_as<Failed>(user.write(each)).reason, Reason::kFull);
  }
  paused.pass(1s);
  const Token token = recorded_as<Granted>(user.write(waits)).token;
  EXPECT_EQ(recorded_as<Granted>(user.write(waits)).token, token);
  EXPECT_EQ(recorded_as<Failed>(user.write(tries)).reason, Reason::kFull);
}

// Two attempts have different salts only if their principal's key was rotated between them.
TEST_F(Relayed, AReceiptHasTheSaltOfTheAttemptThatRan) {
  Service paused({.grants_from = 1s});
  User user(paused);
  Relay waits{Acquire{"a", {1}, {10s}, 1min}, key_numbered(1)};
  ASSERT_EQ(recorded_as<Failed>(user.write(waits)).reason, Reason::kFull);
  paused.pass(1s);
  waits.key->salt = {99};
  ASSERT_EQ(recorded_as<Granted>(user.write(waits)).ttl, 10s);
  const bool replay_has_its_salt = as<Recorded>(user.write(waits)).salt == waits.key->salt;
  EXPECT_TRUE(replay_has_its_salt);
}

TEST_F(Relayed, AKeyedWaiterThatLapsedInSilenceJoinsAgain) {
  const Handle held = cat.hold("a", {1min});
  const Relay waits{Acquire{"a", {1}, {10s}, 10min}, key_numbered(1)};
  const Token entry = recorded_as<Queued>(ada.write(waits)).waiter;
  cat.release(held);
  service.pass(40s);
  ASSERT_EQ(service.get("a").waiter_count, 0);
  EXPECT_EQ(reason(bob.write(poll_of(entry, waits))), Reason::kGone);
  bob.write(waits);
  const bool is_granted = service.get("a").holder_count == 1;
  EXPECT_TRUE(is_granted);
}

TEST_F(Relayed, AKeyRunsOnceWhicheverClientSendsIt) {
  IdempotencyKey key = key_numbered(1);
  const auto first = as<Recorded>(share(ada, key));
  key.salt = {99};
  service.pass(kReceiptLasts - 1s);
  const auto second = as<Recorded>(share(bob, key));
  EXPECT_FALSE(first.replayed);
  EXPECT_TRUE(second.replayed);
  EXPECT_EQ(second.result, first.result);
  EXPECT_EQ(second.salt, first.salt);

  key.request = {2};
  EXPECT_EQ(as<KeyRefused>(share(bob, key)).reason, KeyRefused::Reason::kReused);
  EXPECT_EQ(service.get("s").holder_count, 1);
}

TEST_F(Relayed, AForgottenKeyNeverRunsAgainEvenAfterASnapshot) {
  for (int i = 0; i < 40; ++i) share(ada, key_numbered(i, i * 7 % 40 * 1s));
  service.pass(kReceiptLasts + 1s);
  User dan(service);
  const Result kept = share(dan, key_numbered(50, 5min));
  const std::uint64_t fingerprint = service.machine.fingerprint();
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine), 7));
  EXPECT_EQ(service.machine.fingerprint(), fingerprint);

  for (int i = 0; i < 40; ++i)
    EXPECT_TRUE(is_too_old(share(dan, key_numbered(i, i * 7 % 40 * 1s))));
  EXPECT_EQ(as<Recorded>(share(dan, key_numbered(50, 5min))).result, as<Recorded>(kept).result);
  EXPECT_EQ(service.get("s").holder_count, 41);
}

TEST_F(Relayed, ASnapshotHasTheKeysOfTheMomentThatItBegan) {
  for (int i = 0; i < 3; ++i) {
    share(ada, key_numbered(i, i * 3min));
    service.pass(3min);
  }
  const std::uint64_t fingerprint = service.machine.fingerprint();
  service.machine.begin_snapshot();
  share(ada, key_numbered(3, 9min));
  service.pass(3min);
  Bytes snapshot;
  while (!service.machine.continue_snapshot(snapshot)) continue;
  ASSERT_TRUE(restore_into(service.machine, snapshot));
  EXPECT_EQ(service.machine.fingerprint(), fingerprint);
}

TEST_F(Relayed, AKeyFromBeforeALossOfWritesNeverRuns) {
  share(ada, key_numbered(1, kMaxKeyLead));
  const Bytes successor = service.machine.successor_snapshot({.counts_from = date_at(0s).value},
                                                             LeaseMachine::Keys::kInForce);
  ASSERT_TRUE(restore_into(service.machine, successor));
  User dan(service);
  EXPECT_TRUE(is_too_old(share(dan, key_numbered(1, kMaxKeyLead))));
  EXPECT_TRUE(is<Recorded>(share(dan, key_numbered(2, kMaxKeyLead + 1s))));
}

TEST_F(Relayed, AFullTableRefusesNewKeysAndKeepsOldOnes) {
  for (int i = 0; i < 100; ++i) share(ada, key_numbered(i));
  EXPECT_EQ(reason(share(ada, key_numbered(100))), Reason::kFull);
  EXPECT_TRUE(as<Recorded>(share(ada, key_numbered(0))).replayed);
  EXPECT_EQ(service.get("s").holder_count, 100);
}

TEST_F(Relayed, AWaitHasOneEndThoughTwoGatewaysPollForIt) {
  const Handle held = cat.hold("a");
  const IdempotencyKey key = key_numbered(1);
  const Relay acquire{Acquire{"a", {5}, {1s}, 1min}, key};
  const Handle entry{recorded_as<Queued>(ada.write(acquire)).waiter, {5}};
  EXPECT_EQ(recorded_as<Queued>(bob.write(acquire)).waiter, entry.token);
  cat.release(held);

  const Token token = recorded_as<Granted>(bob.write(Relay{Confirm{entry}, key})).token;
  for (const Relay& late : {acquire, Relay{Confirm{entry}, key}, Relay{Release{entry}, key}}) {
    const Result result = ada.write(late);
    EXPECT_TRUE(as<Recorded>(result).replayed);
    EXPECT_EQ(recorded_as<Granted>(result).token, token);
  }
  EXPECT_TRUE(service.validate("a", token));
}

TEST_F(Relayed, ItsTtlCountsTowardsTheWaitAfterALoss) {
  const Request request = Write{ada.id, {1}, {}, Relay{Acquire{"a", {1}, {90s}}}};
  EXPECT_EQ(service.machine.ttl_asked_by(wire::encode(request)), 90s);
}

// Only a gateway whose own clock is as far ahead lets the first key through.
TEST_F(Relayed, AKeyFromAClockThatIsMinutesAheadBlocksNoOtherCallersKey) {
  const Duration ahead = kReceiptLasts + 1min;
  ASSERT_TRUE(is<Recorded>(share(ada, key_numbered(1, ahead))));
  pass_with_dates(ahead);
  User dan(service);
  ASSERT_TRUE(is<Recorded>(share(dan, key_numbered(2, ahead - 1s))));
  const bool new_key_runs = is<Recorded>(share(dan, key_numbered(3, ahead)));
  EXPECT_TRUE(new_key_runs);
}

TEST_F(Relayed, AKeyFromAClockThatIsAheadIsForgottenOnceItsDateHasPassed) {
  ASSERT_TRUE(is<Recorded>(share(ada, key_numbered(1, 2min))));
  pass_with_dates(2min + kReceiptLasts);
  User dan(service);
  EXPECT_TRUE(is_too_old(share(dan, key_numbered(1, 2min))));
}

TEST_F(Relayed, ALogWhoseDateIsBehindLeavesRoomForNewKeys) {
  for (int i = 0; i < 100; ++i) share(ada, key_numbered(i, 24h));
  pass_with_dates(kReceiptLasts + 1s);
  User dan(service);
  for (int i = 100; i < 150; ++i) EXPECT_TRUE(is<Recorded>(share(dan, key_numbered(i, 25h))));
}

TEST_F(Relayed, KeysFromAFastClockBlockNoOthersThoughTheyFillMostOfTheRoom) {
  const Duration ahead = kReceiptLasts + 1min;
  for (int i = 0; i < 60; ++i) ASSERT_TRUE(is<Recorded>(share(ada, key_numbered(i, ahead))));
  pass_with_dates(ahead);
  User dan(service);
  const bool new_key_runs = is<Recorded>(share(dan, key_numbered(60, ahead)));
  KNOWN_ISSUE(new_key_runs);
}

// A gateway of release 0.3.0 has told its caller that nothing was executed.
TEST_F(Relayed, AWaitWhoseEndWasRecordedNeverJoinsAgain) {
  cat.hold("a");
  const Relay waits{Acquire{"a", {1}, {10s}, 10min}, key_numbered(1)};
  const Token entry = recorded_as<Queued>(ada.write(waits)).waiter;
  service.pass(40s);
  const Relay old_poll{Confirm{{entry, {1}}}, waits.key};
  for (const Relay& step : {old_poll, poll_of(entry, waits), waits}) {
    EXPECT_EQ(recorded_as<Failed>(bob.write(step)).reason, Reason::kGone);
  }
}

TEST_F(Relayed, AWaitThatJoinsAgainHasItsNewSaltAndItsOldEnd) {
  cat.hold("a", {10min});
  Relay waits{Acquire{"a", {1}, {10s}, 45s}, key_numbered(1)};
  const Token first = recorded_as<Queued>(ada.write(waits)).waiter;
  service.pass(40s);
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  waits.key->salt = {99};
  const Token second = recorded_as<Queued>(bob.write(waits)).waiter;
  const Result late = ada.write(poll_of(first, waits));
  EXPECT_EQ(recorded_as<Queued>(late).waiter, second);
  EXPECT_EQ(as<Recorded>(late).salt, waits.key->salt);
  service.pass(5s);
  EXPECT_EQ(recorded_as<Failed>(bob.write(poll_of(second, waits))).reason, Reason::kGone);
}

TEST_F(Relayed, ClearingTheQueueEndsAnAcquireButNotAPreemption) {
  const Handle victim = cat.hold("a");
  const Relay waits{Acquire{"a", {1}, {10s}, 1min}, key_numbered(1)};
  const Relay preempts{Preempt{{"a", {1}, {10s}, 1min}}, key_numbered(2)};
  const Token waiter = recorded_as<Queued>(ada.write(waits)).waiter;
  const Token preemptor = recorded_as<Queued>(ada.write(preempts)).waiter;
  cat.write(ClearWaitQueue{"a"});
  cat.release(victim);
  const Handle next = cat.hold("a");
  EXPECT_EQ(recorded_as<Failed>(ada.write(poll_of(waiter, waits))).reason, Reason::kGone);
  EXPECT_EQ(reason(ada.write(poll_of(preemptor, preempts))), Reason::kGone);
  EXPECT_GT(recorded_as<Queued>(ada.write(preempts)).waiter, preemptor);
  EXPECT_TRUE(is<Renewed>(cat.write(Renew{next})));
}

TEST_F(Relayed, APreemptorJoinsAgainThoughItsVictimWasReplaced) {
  const Handle victim = cat.hold("a");
  const Relay preempts{Preempt{{"a", {1}, {10s}, 1min}, victim.token}, key_numbered(1)};
  const Token entry = recorded_as<Queued>(ada.write(preempts)).waiter;
  cat.write(ClearWaitQueue{"a"});
  cat.release(victim);
  const Handle next = cat.hold("a");
  EXPECT_GT(recorded_as<Queued>(ada.write(preempts)).waiter, entry);
  EXPECT_TRUE(is<Renewed>(cat.write(Renew{next})));
}

TEST_F(Relayed, AReceiptTellsWhetherAFailedPreemptionRevokedAnybody) {
  const Handle victim = cat.hold("a");
  const Preempt preempt{{"a", {1}, {10s}, 1min}, victim.token};
  const Handle term = cat.hold("term");
  const Relay in_term{preempt, key_numbered(1), Condition{"term", term.token}};
  recorded_as<Queued>(ada.write(in_term));
  cat.write(ClearWaitQueue{"a"});
  cat.release(victim);
  cat.release(term);
  cat.hold("a");
  const Result has_revoked = bob.write(in_term);
  EXPECT_EQ(recorded_as<Failed>(has_revoked).reason, Reason::kConditionFailed);
  EXPECT_TRUE(as<Recorded>(has_revoked).replayed);
  EXPECT_NE(as<Recorded>(has_revoked).salt, kNoSalt);
  EXPECT_EQ(as<Recorded>(bob.write(Relay{preempt, key_numbered(2)})).salt, kNoSalt);
}

TEST_F(Finalizing, KeepsAKeyedWaitAndItsSalt) {
  const Handle held = cat.hold("a");
  const Relay waits{Acquire{"a", {1}, {10s}, 1min}, key_numbered(1)};
  const Token entry = recorded_as<Queued>(ada.write(waits)).waiter;
  EXPECT_EQ(recorded_as<Queued>(ada.write(poll_of(entry, waits))).waiter, entry);
  finalize();
  cat.release(held);
  const Token token = recorded_as<Granted>(ada.write(poll_of(entry, waits))).token;
  EXPECT_EQ(recorded_as<Granted>(bob.write(waits)).token, token);
  EXPECT_EQ(as<Recorded>(bob.write(waits)).salt, waits.key->salt);
}

TEST(ForgottenDates, AKeyFromAClockThatWasFarAheadBlocksNoCurrentKey) {
  ForgottenDates forgotten;
  forgotten.cover(date_at(500h));
  for (int hour = 0; hour < 500; hour += 3) {
    ASSERT_FALSE(forgotten.covers(date_at(hour * 1h)));
    forgotten.cover(date_at(hour * 1h));
  }
  EXPECT_FALSE(forgotten.covers(date_at(499h)));
  for (int hour = 0; hour < 500; hour += 3) EXPECT_TRUE(forgotten.covers(date_at(hour * 1h)));
  EXPECT_LE(forgotten.ranges.size(), 16);
}

}  // namespace
}  // namespace tidelock::leases
