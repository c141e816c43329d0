#include "nopaxos/state/ledger.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class ManualJournal : public Journal {
 public:
  void set_vouchers(const ReplicaSet& /*vouchers*/) override {}
  bool ready() const override { return true; }
  WriteNumber write(const Standing&, Slot keep, std::span<const LoggedEntry* const>) override {
    kept = keep;
    return ++written_;
  }
  WriteNumber synced() const override { return synced_; }
  void trim(Slot slot) override { trimmed = slot; }
  JournalSpace space() const override { return {}; }

  void sync() { synced_ = written_; }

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

class LedgerTest : public testing::Test {
 protected:
  void sync() {
    ledger.write();
    journal.sync();
    ledger.note_syncs();
  }

  ManualJournal journal;
  Ledger ledger{journal,
                {},
                {{kView, kView, {1}, Trust::kVerified}, entries_of({"a", "b", "c"})},
                {kLatestVersion}};
};

TEST_F(LedgerTest, AnEntryIsDurableOnlyAfterItsSync) {
  ledger.append(Stamped{"d"});
  ledger.write();
  ledger.note_syncs();
  EXPECT_EQ(ledger.durable_end(), Slot{3});
  sync();
  EXPECT_EQ(ledger.durable_end(), Slot{4});
}

TEST_F(LedgerTest, ANoOpTakesBackWritesThatAreUnderWay) {
  ledger.append(Stamped{"d"});
  ledger.write();
  const Mark before = ledger.log().tip().mark;
  ledger.overwrite_with_noop({2});
  journal.sync();
  ledger.note_syncs();

  EXPECT_EQ(ledger.durable_end(), Slot{1});
  EXPECT_EQ(ledger.log().end(), before.slot);
  EXPECT_FALSE(ledger.log().holds(before));
  EXPECT_EQ(ledger.log().tip().last_noop, Slot{2});
}

TEST_F(LedgerTest, VotingStopsAtAPromiseAndResumesOnceTheNewViewIsOnDisk) {
  ASSERT_TRUE(ledger.may_vote());
  ledger.promise({{2}, 1, {6}});
  EXPECT_FALSE(ledger.may_vote());
  ledger.install({}, 0);
  EXPECT_FALSE(ledger.may_vote());
  sync();
  EXPECT_TRUE(ledger.may_vote());
}

TEST_F(LedgerTest, SplicingWhatItHasKeepsWhatFollows) {
  ledger.splice({1}, {Stamped{"b"}});
  EXPECT_EQ(ledger.log().end(), Slot{3});
  ledger.splice({1}, {NoOp{}});
  EXPECT_EQ(ledger.log().end(), Slot{2});
}

TEST_F(LedgerTest, ASnapshotOfWhatItHasKeepsWhatFollows) {
  ledger.note_snapshot(ledger.log().prefix({2}), {});
  EXPECT_EQ(ledger.log().end(), Slot{3});
  EXPECT_EQ(ledger.durable_end(), Slot{3});
}

TEST(LedgerRecovery, ALogThatEndsBeforeItsSyncPointIsLost) {
  ManualJournal journal;
  const Ledger ledger{journal, {}, {{kView, kView, {3}, Trust::kVerified}, entries_of({"a"})}};
  EXPECT_EQ(ledger.standing().trust, Trust::kLost);
  EXPECT_EQ(ledger.standing().last_normal, View{});
  EXPECT_EQ(ledger.standing().promised, kView);
}

TEST(LedgerRecovery, OnlyADiskThatWasNeverInAViewIsLostOnceItFindsItsPlaceTaken) {
  for (const View last_normal : {View{}, kView}) {
    ManualJournal journal;
    Ledger ledger{journal, {}, {{kView, last_normal, {}, Trust::kUnproven, Generation{1}}}};
    ledger.promise({{2}, 1, {6}});
    ledger.install({Generation{2}}, 0);
    EXPECT_TRUE(ledger.standing().replaced);
    EXPECT_EQ(ledger.standing().trust, last_normal == kView ? Trust::kUnproven : Trust::kLost);
  }
}

TEST(LedgerRecovery, ALostDiskKeepsItsLog) {
  ManualJournal journal;
  const Standing standing{kView, kView, {1}, Trust::kLost};
  const Ledger ledger{journal, {}, {standing, entries_of({"a", "b"})}};
  EXPECT_EQ(ledger.log().end(), Slot{2});
  EXPECT_EQ(ledger.standing(), standing);
  EXPECT_FALSE(ledger.may_vote());
}

// Otherwise a full journal could take no entry, and with no entry there is no new snapshot.
TEST(LedgerRecovery, TheJournalLetsGoOfAllThatTheSnapshotCoversOrReplaces) {
  ManualJournal journal;
  const Prefix fetched = entries_of({"x", "y"}).back().prefix;
  Ledger ledger{
      journal, fetched, {{kView, kView, {}, Trust::kVerified}, entries_of({"a", "b", "c"})}};
  ledger.write();
  EXPECT_EQ(journal.trimmed, Slot{2});
  EXPECT_EQ(journal.kept, Slot{2});
}

}  // namespace
}  // namespace tidelock::nopaxos
