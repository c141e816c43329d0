// States that are large enough for a restore to use threads, and for the sweep to fall behind.
#include <fmt/core.h>

#include <random>
#include <set>

#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

struct LargeState : Story {
  // Sixteen at a time, since a test's requests are slow.
  void hold_all(User& user, int first, int end, const Terms& terms) {
    for (; first < end; first += kMaxMembers) {
      AcquireAll all{.terms = terms};
      for (int n = first; all.members.size() < kMaxMembers; ++n)
        all.members.push_back({name_of(n)});
      ASSERT_TRUE(is<GrantedAll>(user.write(all)));
    }
  }
  static Bytes name_of(int n) {
    return fmt::format("{}{}", n % 3 == 0 ? "a/prefix/too/long/for/a/row/" : "",
                       n * 7919LL % 1'000'003);
  }
  [[nodiscard]] std::size_t leases() const { return service.machine.census().leases; }
};

TEST_F(LargeState, IsRestoredWholeAndInOrder) {
  constexpr int kNames = 144'000;
  hold_all(ada, 0, kNames, {1h, 2, "value"});
  hold_all(bob, 0, 8000, {1s, 2, Bytes(40, 'v')});
  const Handle waiter = cat.queue(name_of(5), {1s, 2});
  const std::uint64_t before = service.machine.fingerprint();

  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine), 1 << 20));
  EXPECT_EQ(service.machine.fingerprint(), before);
  EXPECT_EQ(service.machine.census().names, kNames);
  EXPECT_EQ(service.get(name_of(7999)).holder_count, 2);
  EXPECT_EQ(service.get(name_of(5)).waiter_count, 1);
  service.pass(1s + 2 * kTick);
  EXPECT_EQ(leases(), kNames);
  EXPECT_TRUE(is<Granted>(cat.write(Confirm{waiter})));
  hold_all(bob, kNames, kNames + 16'000, {1h});

  std::set<Bytes> names;
  for (int n = 0; n < kNames + 16'000; ++n) names.insert(name_of(n));
  auto next = names.begin();
  for (std::optional<Bytes> after = ""; after;) {
    const Page page = as<Page>(service.send(List{"", *after}));
    for (const Lease& lease : page.leases)
      ASSERT_TRUE(next != names.end() && lease.name == *next++);
    after = page.after;
  }
  EXPECT_TRUE(next == names.end());
}

// Threads decode the claims, but only one of them may share a long host.
TEST_F(LargeState, KeepsItsHostsInARestoreAndIsRefusedIfAnyClaimIsDamaged) {
  for (int n = 0; n < 4; ++n) {
    const Bytes host(n % 2 == 0 ? 16 : 4, static_cast<char>(n == 3 ? 0xe0 : 1 + n));
    ada.id = as<Registered>(service.send(RegisterFrom{{1U + n}, {}, host}, ada.caller)).client;
    ada.number = {};
    hold_all(ada, n * 20'000, (n + 1) * 20'000, {1h});
  }
  const std::uint64_t before = service.machine.fingerprint();
  const Bytes snapshot = snapshot_of(service.machine);
  LeaseMachine copy;
  ASSERT_TRUE(restore_into(copy, snapshot, 4099));
  EXPECT_EQ(copy.fingerprint(), before);

  for (const int n : {3, 39'999, 79'998}) {
    Bytes damaged = snapshot;
    const Bytes name = wire::encode(name_of(n));
    wire::Cursor in(ByteView(snapshot).substr(snapshot.find(name) + name.size()));
    Handle handle;
    wire::get(in, handle);
    damaged[snapshot.size() - in.rest().size()] = 100;  // Its stage.
    EXPECT_FALSE(restore_into(copy, damaged, 1 << 20)) << n;
  }
}

// Another thread encodes the rows, and the changes fall before, among and behind those.
TEST_F(LargeState, ASnapshotShowsNoneOfTheChangesThatComeWhileItIsEncoded) {
  constexpr int kNames = 70'000;
  const Token first = ada.hold("first").token.next();
  hold_all(ada, 0, kNames, {1h, 2, Bytes(40, 'v')});
  std::mt19937 random(1);
  const auto change_some = [&] {
    const auto any = [&] { return Handle{first + random() % kNames}; };
    service.pass(1ms);
    for (int i = 0; i < 8; ++i) ada.write(Renew{any()});
    const Handle released = any();
    ada.write(Renew{released});
    ada.write(Release{released});
    bob.try_acquire(name_of(static_cast<int>(random() % kNames) * 2), {100ms, 2});
  };

  Bytes abandoned;
  service.machine.begin_snapshot();
  for (int i = 0; i < 50; ++i, change_some()) {
    ASSERT_FALSE(service.machine.continue_snapshot(abandoned));
  }
  const std::uint64_t at_the_start = service.machine.fingerprint();
  Bytes snapshot;
  for (service.machine.begin_snapshot(); !service.machine.continue_snapshot(snapshot);) {
    change_some();
  }

  LeaseMachine copy;
  ASSERT_TRUE(restore_into(copy, snapshot, 1 << 20));
  EXPECT_EQ(copy.fingerprint(), at_the_start);
  ASSERT_TRUE(restore_into(copy, snapshot_of(service.machine), 1 << 20));
  EXPECT_EQ(copy.fingerprint(), service.machine.fingerprint());
  EXPECT_NE(copy.fingerprint(), at_the_start);
}

// Another thread encodes the older changes, while new ones fill the chunk that has the newest.
TEST_F(LargeState, ASnapshotHasALongHistoryInOrderWhileItGrows) {
  for (int first = 0; first < 72'000; first += 2400) {
    const std::size_t value = first % 14'400 == 0 ? kMaxValue : 0;  // So some pieces are oversized.
    hold_all(ada, first, first + 2400, {1h, kExclusive, Bytes(value, 'v')});
  }
  const std::uint64_t before = service.machine.fingerprint();
  service.machine.begin_snapshot();
  Bytes snapshot;
  for (int n = 100'000; !service.machine.continue_snapshot(snapshot); n += kMaxMembers)
    hold_all(bob, n, n + 1, {1h});

  ASSERT_TRUE(restore_into(service.machine, snapshot, 1 << 20));
  EXPECT_EQ(service.machine.fingerprint(), before);
}

TEST_F(LargeState, ASkimRefusesTwoRowsWithOneToken) {
  const Bytes first = wire::encode(ada.hold("first").token);
  const Bytes second = wire::encode(bob.hold("second").token);
  Bytes snapshot = snapshot_of(service.machine);
  for (std::size_t at = 0; (at = snapshot.find("second" + second)) != Bytes::npos;) {
    snapshot.replace(at, ("second" + second).size(), "second" + first);
  }
  LeaseMachine copy;
  ASSERT_FALSE(restore_into(copy, snapshot, 1 << 20));
  LeaseMachine skimmed;
  EXPECT_FALSE(skimmed.skim(snapshot) && skimmed.finish_restore());
}

TEST_F(LargeState, ASkimKeepsWhatASuccessorNeedsAndRefusesASnapshotThatIsCutShort) {
  hold_all(ada, 0, 8000, {1min});
  bob.write(Renew{bob.hold("long"), 50min});
  cat.queue("long");
  const Bytes snapshot = snapshot_of(service.machine);
  const auto successor_of = [](const LeaseMachine& machine) {
    return machine.successor_snapshot({}, LeaseMachine::Keys::kNew);
  };

  LeaseMachine skimmed;
  ASSERT_TRUE(skimmed.skim(snapshot) && skimmed.finish_restore());
  EXPECT_EQ(skimmed.census().leases, 8001);
  EXPECT_EQ(skimmed.census().names, 0);
  EXPECT_EQ(skimmed.longest_ttl(), 50min);
  EXPECT_EQ(successor_of(skimmed), successor_of(service.machine));
  for (std::size_t size = snapshot.size() - 1; size > 0; size = size * 7 / 8) {
    LeaseMachine cut;
    EXPECT_FALSE(cut.skim(ByteView(snapshot).substr(0, size)) && cut.finish_restore()) << size;
  }
}

// At the same pace a million take under 3 s, even when they are scattered among other leases.
TEST_F(LargeState, LeasesThatExpireTogetherAreRecordedAtOverAThirdOfAMillionASecond) {
  constexpr int kDoomed = 20'000;
  for (int n = 0; n < kDoomed; ++n) {
    ada.hold(std::to_string(-1 - n), {1s});
    if (n % 2 == 0) hold_all(bob, 8 * n, 8 * n + 16, {1h});
  }
  service.pass(1s - 1ns);
  const std::size_t before = leases();
  service.pass(kDoomed * 3us);
  EXPECT_EQ(leases(), before - kDoomed);
}

// The wait queue has an alarm of its own, so it does not wait for the sweep.
TEST_F(LargeState, AWaiterGetsALeaseThatExpiresJustBehindManyOthersAtOnce) {
  constexpr int kDoomed = 128'000;
  hold_all(ada, 0, kDoomed, {1s});
  bob.hold("own", {1001ms});
  const Handle waiter = cat.queue("own", {1s});
  service.pass(1s - 1ms);
  service.pass(kTick);
  ASSERT_GT(leases(), kDoomed / 2);
  EXPECT_TRUE(is<Granted>(cat.write(Confirm{waiter})));
}

TEST_F(LargeState, AnExpiryDoesNotWaitBehindManyThatExpiredTogetherEvenOnARestoredMachine) {
  constexpr int kDoomed = 128'000;
  hold_all(ada, 0, kDoomed - 16, {1s});
  const Handle own = bob.hold("own", {1060ms});  // In a run of rows with those.
  hold_all(ada, kDoomed - 16, kDoomed, {1s});
  Watch watch{"own", as<Changes>(service.send(Watch{})).through};
  service.pass(1040ms);
  LeaseMachine copy;
  ASSERT_TRUE(restore_into(copy, snapshot_of(service.machine)));
  const auto tick_both = [&] {
    service.pass(kTick);
    copy.execute(service.clock, {}, service.outputs);
    EXPECT_EQ(copy.fingerprint(), service.machine.fingerprint());
  };
  tick_both();
  tick_both();
  EXPECT_GT(leases(), kDoomed / 3);

  Changes page;
  for (int asked = 0; page.changes.empty(); ++asked, watch.after = page.through) {
    ASSERT_LT(asked, 5);
    page = as<Changes>(service.send(watch));
  }
  EXPECT_EQ(page.changes.at(0).token, own.token);
  EXPECT_EQ(page.changes.at(0).kind, Change::Kind::kExpired);

  ASSERT_TRUE(restore_into(copy, snapshot_of(service.machine)));
  for (int tick = 0; tick < 7; ++tick) tick_both();
  EXPECT_EQ(leases(), 0);
}

}  // namespace
}  // namespace tidelock::leases
