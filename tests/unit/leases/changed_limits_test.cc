// The lease machine, as ClusterConfig entries change its version and its limits.
#include "leases/logged_limits.h"
#include "leases/operations/versions.h"
#include "unit/leases/random_operations.h"

namespace tidelock::leases {
namespace {

class ChangedLimits : public Story {
 protected:
  ChangedLimits() : Story(nopaxos::kVersion1) { set({}); }

  void set(const Limits& limits) { service.machine.configure(first_config(limits)); }

  // The copy's own limits are tiny, so it must take all from the snapshot.
  void expect_snapshot_restores() {
    LeaseMachine copy({.max_leases = 1, .max_clients = 1, .max_changes = 1});
    ASSERT_TRUE(restore_into(copy, snapshot_of(service.machine), 1));
    EXPECT_EQ(copy.fingerprint(), service.machine.fingerprint());
    EXPECT_EQ(copy.limits(), service.machine.limits());
  }
};

TEST_F(ChangedLimits, ARaisedLimitAdmitsMore) {
  set({.max_leases = 1});
  ada.hold("a");
  EXPECT_EQ(reason(ada.try_acquire("b")), Reason::kFull);
  set({.max_leases = 2});
  EXPECT_TRUE(is<Granted>(ada.try_acquire("b")));
}

TEST_F(ChangedLimits, LoweringEndsNoLeaseAndTheLargerStateStillRestores) {
  const Handle first = ada.hold("a", {1min});
  const Handle second = bob.hold("b", {1min});
  set({.max_ttl = 1s, .max_leases = 1, .max_clients = 1, .max_changes = 1});
  service.pass(2s);
  EXPECT_EQ(as<Renewed>(ada.write(Renew{first})).ttl, 1min);
  EXPECT_EQ(as<Renewed>(bob.write(Renew{second, 1min})).ttl, 1min);
  EXPECT_EQ(reason(bob.write(Renew{second, 2min})), Reason::kInvalid);
  EXPECT_EQ(reason(cat.try_acquire("c", {2s})), Reason::kInvalid);
  EXPECT_EQ(reason(cat.try_acquire("c")), Reason::kFull);
  expect_snapshot_restores();
}

TEST_F(ChangedLimits, EveryCopyOfAWriteHasOneResultThoughALimitChangesBetweenThem) {
  const Write granted{ada.id, {1}, {}, Acquire{"a", {1}, {1min}}};
  const Write refused{ada.id, {2}, {}, Acquire{"b", {2}, {1min}}};
  const Token token = as<Granted>(ada.send(granted)).token;
  set({.max_ttl = 1s});
  EXPECT_EQ(as<Granted>(ada.send(granted)).token, token);
  EXPECT_EQ(reason(ada.send(refused)), Reason::kInvalid);
  set({});
  EXPECT_EQ(reason(ada.send(refused)), Reason::kInvalid);
}

TEST_F(ChangedLimits, AWaitBeyondALoweredLimitIsCutAndEarlierWaitersStay) {
  ada.hold("a", {1min});
  const Handle earlier = bob.queue("a", {1s}, 24h);
  set({.max_wait = 1s});
  const Handle later = cat.queue("a", {1s}, 24h);
  service.pass(1100ms);
  EXPECT_TRUE(is<Queued>(bob.write(Confirm{earlier})));
  EXPECT_EQ(reason(cat.write(Confirm{later})), Reason::kGone);
}

TEST_F(ChangedLimits, AClientKeepsTheIdleLimitThatItWasPromised) {
  set({.client_idle = 1s});
  User newcomer(service);
  ada.hold("a");
  newcomer.hold("b");
  service.pass(3s);
  EXPECT_TRUE(is<Granted>(ada.try_acquire("c")));
  EXPECT_EQ(reason(newcomer.try_acquire("d")), Reason::kUnknownClient);
}

TEST_F(ChangedLimits, AWatchFromTheBeginningNeverSkipsForgottenChanges) {
  for (int i = 0; i < 600; ++i) ada.hold(std::to_string(i));
  set({.max_changes = 2});
  EXPECT_EQ(as<HistoryGone>(service.send(Watch{"", Revision{}})).earliest, Revision{598});
  set({});
  ada.hold("last");
  EXPECT_TRUE(is<HistoryGone>(service.send(Watch{"", Revision{}})));
  const Changes kept = as<Changes>(service.send(Watch{"", Revision{598}}));
  ASSERT_EQ(kept.changes.size(), 3);
  EXPECT_EQ(kept.changes.front().name, "598");
  EXPECT_EQ(kept.changes.back().name, "last");
  expect_snapshot_restores();
}

TEST_F(ChangedLimits, AResetGoesBackToVersion1AndTheFilesLimits) {
  set({.max_leases = 7});
  service.machine.reset();
  EXPECT_EQ(service.machine.config().version, nopaxos::kVersion1);
  EXPECT_EQ(service.machine.limits().in_force.max_leases, Limits().max_leases);
}

std::vector<std::uint64_t> fingerprints_during(Service& service, Duration time) {
  std::vector<std::uint64_t> all;
  for (; time > 0s; time -= kTick) {
    service.pass(kTick);
    if (const auto next = service.machine.take_fingerprint()) all.push_back(*next);
  }
  return all;
}

TEST(RunningFingerprints, BeginWithVersion2AndAgreeAfterARestore) {
  Service original({}, nopaxos::kVersion1);
  User(original).hold("a", {1min});
  EXPECT_THAT(fingerprints_during(original, 3s), IsEmpty());
  original.machine.configure(first_config({}));
  fingerprints_during(original, 1500ms);

  Service copy;
  ASSERT_TRUE(restore_into(copy.machine, snapshot_of(original.machine)));
  copy.clock = original.clock;
  const std::vector<std::uint64_t> expected = fingerprints_during(original, 3s);
  ASSERT_EQ(expected.size(), 3);
  EXPECT_THAT(fingerprints_during(copy, 3s), ElementsAre(expected[1], expected[2]));
}

TEST(RunningFingerprints, FindOneWrongRowInATableThatTakesSeveralSeconds) {
  constexpr int kLeases = 60'000;
  const auto run = [](int wrong_row) {
    Service service({.max_changes = 1});
    User user(service);
    for (int i = 0; i <= kLeases; ++i) user.hold(std::to_string(i), {i == wrong_row ? 2min : 1min});
    return fingerprints_during(service, 4s);
  };
  const std::vector<std::uint64_t> right = run(-1);
  EXPECT_EQ(run(-1), right);
  for (const int row : {0, kLeases / 2, kLeases - 1}) EXPECT_NE(run(row), right) << row;
}

Limits draw_limits(RandomOperations& random) {
  const auto count = [&] { return std::uint32_t{1} << random.below(10); };
  const auto time = [&] { return kMinTtl * count(); };
  return {time(), time(), time(), time(), count(), count(), count(), count(), count(), count()};
}

// The copy has other limits in its file, and is restored from a snapshot now and then.
TEST(RunningFingerprints, AgreeThroughRandomChangesOfEveryLimitAndRestores) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    RandomOperations random(seed, 30);
    // Their files differ, so both begin with no entry.
    Service original({}, nopaxos::kVersion1);
    Service copy({.max_leases = 1, .max_clients = 1, .max_changes = 1}, nopaxos::kVersion1);
    ClientId newest{1};
    int compared = 0;
    for (std::uint64_t step = 0; step < 5000; ++step) {
      if (step % 100 == 0) {
        const nopaxos::ClusterConfig config = first_config(draw_limits(random));
        for (Service* each : {&original, &copy}) each->machine.configure(config);
      }
      if (random.below(150) == 0) {
        ASSERT_TRUE(
            restore_into(copy.machine, snapshot_of(original.machine), 1 + random.below(99)));
      }
      copy.clock = original.clock += Millis(random.below(100));
      const RequestNumber acknowledged{step / 20};
      const Write write{{newest.value - random.below(std::min(newest.value, 3UL))},
                        acknowledged + 1 + random.below(200),
                        acknowledged,
                        random.next(original.machine.census().revision)};
      const Request request = step % 25 == 0 ? Request(Register{{step}}) : Request(write);
      const Result result = original.send(request);
      ASSERT_EQ(wire::encode(copy.send(request)), wire::encode(result));
      if (is<Registered>(result)) newest = as<Registered>(result).client;
      const std::optional expected = original.machine.take_fingerprint();
      if (const std::optional found = copy.machine.take_fingerprint()) {
        ASSERT_EQ(found, expected);
        ++compared;
      }
    }
    EXPECT_GT(compared, 100);
    EXPECT_GT(original.machine.census().revision, 50);
  }
}

// The previous release cannot decode the request, and its frontends log an empty body instead.
TEST(Versions, ANewRequestHasNoEffectUntilTheUpgradeIsFinalized) {
  Service service({}, nopaxos::kVersion1);
  User user(service);
  service.pass(1s);
  const std::uint64_t before = service.machine.fingerprint();
  const Relay relayed{Acquire{"a", {1}, {1s}}};
  EXPECT_TRUE(needs_finalize(as<Failed>(user.write(relayed))));
  EXPECT_EQ(reason(service.send_bytes("", user.caller)), Reason::kInvalid);
  EXPECT_EQ(service.machine.fingerprint(), before);
  service.machine.configure(first_config({}));
  EXPECT_TRUE(is<Granted>(user.write(relayed)));
}

TEST(Versions, AWriteThatALimitOfVersion1RefusedNeverRuns) {
  Limits limits{.max_ttl = 1min, .max_wait = 1min};
  Service service(limits, nopaxos::kVersion1);
  User early(service);
  const Write too_long{early.id, {7}, {}, Acquire{"a", {1}, {1h}}};
  const Write too_patient{early.id, {8}, {}, Acquire{"b", {2}, {1s}, 1h}};
  for (const Write& write : {too_long, too_patient}) {
    ASSERT_EQ(reason(early.send(write)), Reason::kInvalid);
  }
  service.machine.configure(first_config(limits));
  User late(service);
  limits.max_ttl = 1h;
  service.machine.configure(first_config(limits));
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));

  for (const Write& copy : {too_long, too_patient}) {
    EXPECT_THAT(as<Failed>(early.send(copy)).message, HasSubstr("restart it"));
  }
  EXPECT_TRUE(is<Granted>(late.write(too_long.operation)));
  EXPECT_TRUE(is<Granted>(late.write(too_patient.operation)));
  EXPECT_TRUE(is<Granted>(early.write(Relay{Acquire{"c", {3}, {1h}}})));
}

TEST(Versions, EveryRequestOfVersion1IsAllowedBeforeAnUpgradeIsFinalized) {
  EXPECT_EQ(version_needed(Request(RegisterHolder{})), nopaxos::kVersion1);
  EXPECT_EQ(version_needed(Operation(ShortenWait{})), nopaxos::kVersion1);
  EXPECT_EQ(version_needed(Operation(Administer{"a", Administer::ShortenGrace{}})),
            nopaxos::kVersion1);
}

}  // namespace
}  // namespace tidelock::leases
