// The Relay operation: separate contenders, and idempotency keys.
#include "leases/logged_limits.h"
#include "leases/tables/receipt_table.h"
#include "leases/versions.h"
#include "support/known_issue.h"
#include "unit/leases/harness.h"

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
};

TEST_F(Story, ARelayIsRefusedUntilTheUpgradeIsFinalized) {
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
  paused.machine.configure(first_config(support::with_long_leases({})));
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
  paused.machine.configure(first_config(support::with_long_leases({})));
  User user(paused);
  Relay waits{Acquire{"a", {1}, {10s}, 1min}, key_numbered(1)};
  ASSERT_EQ(recorded_as<Failed>(user.write(waits)).reason, Reason::kFull);
  paused.pass(1s);
  waits.key->salt = {99};
  ASSERT_EQ(recorded_as<Granted>(user.write(waits)).ttl, 10s);
  const bool replay_has_its_salt = as<Recorded>(user.write(waits)).salt == waits.key->salt;
  KNOWN_ISSUE(replay_has_its_salt);
}

TEST_F(Relayed, AKeyedWaitWhosePlaceLapsedInSilenceJoinsAgain) {
  const Handle held = cat.hold("a", {1min});
  const Relay waits{Acquire{"a", {1}, {10s}, 10min}, key_numbered(1)};
  const Token place = recorded_as<Queued>(ada.write(waits)).place;
  cat.release(held);
  service.pass(40s);
  ASSERT_EQ(service.get("a").waiter_count, 0);
  bob.write(Relay{Confirm{{place, {1}}}, waits.key});
  bob.write(waits);
  const bool is_granted = service.get("a").holder_count == 1;
  KNOWN_ISSUE(is_granted);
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
                                                             LeaseMachine::Keys::kNew);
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
  const Handle place{recorded_as<Queued>(ada.write(acquire)).place, {5}};
  EXPECT_EQ(recorded_as<Queued>(bob.write(acquire)).place, place.token);
  cat.release(held);

  const Token token = recorded_as<Granted>(bob.write(Relay{Confirm{place}, key})).token;
  for (const Relay& late : {acquire, Relay{Confirm{place}, key}, Relay{Release{place}, key}}) {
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
  service.pass(ahead);
  User dan(service);
  ASSERT_TRUE(is<Recorded>(share(dan, key_numbered(2, ahead - 1s))));
  const bool new_key_runs = is<Recorded>(share(dan, key_numbered(3, ahead)));
  KNOWN_ISSUE(new_key_runs);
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
