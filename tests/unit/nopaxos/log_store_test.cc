#include "nopaxos/state/log_store.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class ManualWal : public Wal {
 public:
  void set_vouchers(const ReplicaSet& /*vouchers*/) override {}
  bool ready() const override { return true; }
  WriteNumber write(const HardState& state, Slot keep,
                    std::span<const LoggedEntry* const>) override {
    hard_state = state;
    kept = keep;
    return ++written_;
  }
  WriteNumber synced() const override { return synced_; }
  void trim(Slot slot) override { trimmed = slot; }
  WalSpace space() const override { return {}; }

  void sync() { synced_ = written_; }

  HardState hard_state;
  Slot kept;
  Slot trimmed;

 private:
  WriteNumber written_;
  WriteNumber synced_;
};

constexpr View kView{{1}, 0, {5}};

std::vector<LoggedEntry> entries_of(std::initializer_list<const char*> batches) {
  std::vector<LoggedEntry> entries;
  Prefix prefix;
  for (const char* batch : batches) {
    prefix = prefix.extended_by(Stamped{batch});
    entries.push_back({prefix, Stamped{batch}});
  }
  return entries;
}

class LogStoreTest : public testing::Test {
 protected:
  void sync() {
    log_store.write();
    wal.sync();
    log_store.note_syncs();
  }

  void append_a_megabyte() {
    for (int i = 0; i < 1000; ++i) log_store.append(Stamped{Bytes(1000, 'x')});
  }

  ManualWal wal;
  LogStore log_store{wal,
                     {},
                     {{kView, kView, {1}, Trust::kVerified}, entries_of({"a", "b", "c"})},
                     {kLatestVersion}};
};

TEST_F(LogStoreTest, AnEntryIsDurableOnlyAfterItsSync) {
  log_store.append(Stamped{"d"});
  log_store.write();
  log_store.note_syncs();
  EXPECT_EQ(log_store.durable_end(), Slot{3});
  sync();
  EXPECT_EQ(log_store.durable_end(), Slot{4});
}

TEST_F(LogStoreTest, OnlyCommittedEntriesAreABacklog) {
  append_a_megabyte();
  EXPECT_FALSE(log_store.is_backlogged());
  log_store.advance_sync_point(log_store.log().end());
  EXPECT_TRUE(log_store.is_backlogged());
}

TEST_F(LogStoreTest, APromisePassesABacklogButAViewDoesNot) {
  append_a_megabyte();
  log_store.advance_sync_point(log_store.log().end());
  log_store.promise({{2}, 1, {6}});
  sync();
  EXPECT_TRUE(log_store.promise_is_durable());
  EXPECT_LE(log_store.durable_end().value, 3 + kLeastBacklogBytes / 1000);
  EXPECT_EQ(wal.hard_state.sync_point, log_store.durable_end());

  log_store.install({}, 0);
  sync();
  EXPECT_EQ(log_store.durable_end(), log_store.log().end());
}

TEST(WriteBudget, FollowsTheBandwidthAndNotTheLatency) {
  constexpr std::uint64_t kMegabyte = 1 << 20;
  WriteBudget budget(kLeastBacklogBytes);
  budget.set_most(100 * kMegabyte);
  budget.note_write(4096, 0ms);
  budget.note_write(10 * kMegabyte, 5s);
  EXPECT_NEAR(budget.bytes(), kMegabyte, 1);

  budget.note_write(4096, 5s);
  budget.note_write(10 * kMegabyte, 5s);
  EXPECT_GT(budget.bytes(), 20 * kMegabyte);
  budget.note_write(10 * kMegabyte, 1ms);
  EXPECT_EQ(budget.bytes(), 100 * kMegabyte);
}

TEST_F(LogStoreTest, ANoOpTakesBackWritesThatAreUnderWay) {
  log_store.append(Stamped{"d"});
  log_store.write();
  const Mark before = log_store.log().tip().mark;
  log_store.overwrite_with_noop({2});
  wal.sync();
  log_store.note_syncs();

  EXPECT_EQ(log_store.durable_end(), Slot{1});
  EXPECT_EQ(log_store.log().end(), before.slot);
  EXPECT_FALSE(log_store.log().holds(before));
  EXPECT_EQ(log_store.log().tip().last_noop, Slot{2});
}

TEST_F(LogStoreTest, VotingStopsAtAPromiseAndResumesOnceTheNewViewIsOnDisk) {
  ASSERT_TRUE(log_store.may_vote());
  log_store.promise({{2}, 1, {6}});
  EXPECT_FALSE(log_store.may_vote());
  log_store.install({}, 0);
  EXPECT_FALSE(log_store.may_vote());
  sync();
  EXPECT_TRUE(log_store.may_vote());
}

TEST_F(LogStoreTest, SplicingWhatItHasKeepsWhatFollows) {
  log_store.splice({1}, {Stamped{"b"}});
  EXPECT_EQ(log_store.log().end(), Slot{3});
  log_store.splice({1}, {NoOp{}});
  EXPECT_EQ(log_store.log().end(), Slot{2});
}

TEST_F(LogStoreTest, ASnapshotOfWhatItHasKeepsWhatFollows) {
  log_store.note_snapshot(log_store.log().prefix({2}), {});
  EXPECT_EQ(log_store.log().end(), Slot{3});
  EXPECT_EQ(log_store.durable_end(), Slot{3});
}

TEST(LogStoreRecovery, ALogThatEndsBeforeItsSyncPointIsLost) {
  ManualWal wal;
  const LogStore log_store{wal, {}, {{kView, kView, {3}, Trust::kVerified}, entries_of({"a"})}};
  EXPECT_EQ(log_store.hard_state().trust, Trust::kLost);
  EXPECT_EQ(log_store.hard_state().last_normal, View{});
  EXPECT_EQ(log_store.hard_state().promised, kView);
}

TEST(LogStoreRecovery, OnlyADiskThatWasNeverInAViewIsLostOnceItFindsItsPlaceTaken) {
  for (const View last_normal : {View{}, kView}) {
    ManualWal wal;
    LogStore log_store{wal, {}, {{kView, last_normal, {}, Trust::kUnproven, Generation{1}}}};
    log_store.promise({{2}, 1, {6}});
    log_store.install({Generation{2}}, 0);
    EXPECT_TRUE(log_store.hard_state().replaced);
    EXPECT_EQ(log_store.hard_state().trust, last_normal == kView ? Trust::kUnproven : Trust::kLost);
  }
}

TEST(LogStoreRecovery, ALostDiskKeepsItsLog) {
  ManualWal wal;
  const HardState hard_state{kView, kView, {1}, Trust::kLost};
  const LogStore log_store{wal, {}, {hard_state, entries_of({"a", "b"})}};
  EXPECT_EQ(log_store.log().end(), Slot{2});
  EXPECT_EQ(log_store.hard_state(), hard_state);
  EXPECT_FALSE(log_store.may_vote());
}

// Otherwise a full WAL could take no entry, and with no entry there is no new snapshot.
TEST(LogStoreRecovery, TheWalLetsGoOfAllThatTheSnapshotCoversOrReplaces) {
  ManualWal wal;
  const Prefix fetched = entries_of({"x", "y"}).back().prefix;
  LogStore log_store{
      wal, fetched, {{kView, kView, {}, Trust::kVerified}, entries_of({"a", "b", "c"})}};
  log_store.write();
  EXPECT_EQ(wal.trimmed, Slot{2});
  EXPECT_EQ(wal.kept, Slot{2});
}

}  // namespace
}  // namespace tidelock::nopaxos
