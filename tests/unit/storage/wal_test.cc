#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

TEST(Wal, GivesBackEveryKindOfEntryAndTheLatestHardState) {
  Machine machine;
  const std::vector<LoggedEntry> entries{
      {{.mark = {{1}, {11}}}, nopaxos::Session{.number = {1}, .opened_at = {1}, .sequencer = {9}}},
      {{.mark = {{2}, {22}}}, nopaxos::Stamped{"batch"}},
      {{.mark = {{3}, {33}}}, nopaxos::NoOp{}}};
  write_to(machine.wal(), hard_state_in(1), {}, entries);
  write_to(machine.wal(), hard_state_in(2), {3}, {});
  machine.settle();
  machine.restart();

  EXPECT_EQ(machine.recovered.hard_state, hard_state_in(2));
  ASSERT_EQ(machine.recovered.entries.size(), entries.size());
  for (std::size_t i = 0; i < entries.size(); ++i) {
    EXPECT_EQ(machine.recovered.entries[i].prefix, entries[i].prefix);
    EXPECT_EQ(machine.recovered.entries[i].entry, entries[i].entry);
  }
}

TEST(Wal, ReportsAWriteOnlyWhenAllOfItIsOnTheDisk) {
  Machine machine;
  const nopaxos::WriteNumber write = machine.begin_append(30);  // Several segments.
  machine.disk.finish_next(Lane::kWal);
  machine.storage->poll();
  EXPECT_LT(machine.wal().synced(), write);
  EXPECT_FALSE(machine.wal().ready());

  machine.settle();
  EXPECT_EQ(machine.wal().synced(), write);
  EXPECT_TRUE(machine.wal().ready());
}

TEST(Wal, MovesTheMarkerWhenAWriteIsSyncedAndNotBefore) {
  Machine machine;
  machine.append(1);
  const nopaxos::WriteNumber write = machine.begin_append(1);
  machine.storage->poll();
  EXPECT_LT(machine.disk.marker()->write, write);
  machine.settle();
  EXPECT_EQ(machine.disk.marker()->write, write);
}

TEST(Wal, AViewChangeThatIsCutShortLeavesTheOldLogAndView) {
  Machine machine;
  machine.append(5);
  machine.last = Slot{2};
  machine.begin_append(30, hard_state_in(2));
  machine.disk.finish_next(Lane::kWal);
  machine.disk.finish_next(Lane::kWal);

  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_EQ(machine.recovered.hard_state, hard_state_in(1));
  EXPECT_EQ(machine.last, Slot{5});
}

TEST(Wal, KeepingASlotBeyondTheEndDropsEveryOlderEntry) {
  Machine machine;
  machine.append(3);
  machine.snapshot({100}, "from a donor");
  machine.last = Slot{100};
  machine.append(1);

  EXPECT_EQ(machine.restart(), Trust::kVerified);
  ASSERT_EQ(machine.recovered.entries.size(), 1);
  EXPECT_EQ(machine.last, Slot{101});
}

TEST(Wal, ReusesItsFilesOnceSnapshotsTrimIt) {
  Machine machine;
  const auto run_a_while = [&] {
    for (int round = 0; round < 10; ++round) {
      machine.append(30);
      machine.snapshot(machine.last, "state");
    }
    return machine.disk.files().size();
  };
  const std::size_t files = run_a_while();
  EXPECT_EQ(run_a_while(), files);

  machine.append(1);
  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_EQ(machine.last, Slot{601});
  EXPECT_LT(machine.recovered.entries.size(), 50);
}

TEST(Wal, SmallWritesShareAPage) {
  Machine machine;
  for (Slot slot; slot.value < 50; ++slot) {
    write_to(machine.wal(), hard_state_in(1), slot, {entry_at(slot.next(), "tick")});
    machine.settle();
  }
  EXPECT_EQ(machine.segments().size(), 1);
}

TEST(Wal, OnlyOverwritesWhilePreparationKeepsUp) {
  Machine machine;
  machine.settle();
  for (int write = 0; write < 50; ++write) {
    machine.begin_append(1);
    const SimulatedDisk::Image before = machine.disk.copy();
    machine.disk.finish_next(Lane::kWal);
    for (const auto& [file, bytes] : machine.disk.copy()) {
      ASSERT_TRUE(before.contains(file));
      ASSERT_EQ(bytes.size(), before.at(file).size());
    }
    machine.settle();
  }
}

TEST(Wal, PreparesItsUsualSpaceOnlyOnceItIsBusy) {
  Machine machine;
  machine.append(1);
  EXPECT_EQ(machine.disk.files().size(), 1 + kTiny.spare_segments);
  machine.append(10);
  EXPECT_EQ(machine.disk.files().size(), kTiny.usual_segments);
}

TEST(Wal, NeverReportsAnotherWriteAfterOneHasFailed) {
  Machine machine;
  machine.append(1);
  const nopaxos::WriteNumber before = machine.wal().synced();
  machine.disk.fail_after(0);
  machine.begin_append(1);
  EXPECT_THAT([&] { machine.settle(); }, fails_saying("cannot write"));

  machine.disk.fail_after(100);
  machine.begin_append(1);
  EXPECT_THAT([&] { machine.settle(); }, fails_saying("cannot write"));
  EXPECT_EQ(machine.wal().synced(), before);
}

Layout four_segments() {
  Layout layout = kTiny;
  layout.max_segments = 4;
  return layout;
}

TEST(Wal, SaysWhenItIsFullAndStillTakesWritesAndRestarts) {
  Machine machine(1, four_segments());
  machine.append(20);
  EXPECT_TRUE(machine.wal().space().over_half());
  EXPECT_FALSE(machine.wal().space().full());
  machine.append(20);
  EXPECT_TRUE(machine.wal().space().full());

  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_TRUE(machine.wal().space().full());
  machine.append(10, hard_state_in(2));
  machine.snapshot(machine.last, "state");
  EXPECT_FALSE(machine.wal().space().over_half());  // With no further write.
}

TEST(Wal, NeedsNoSnapshotOfEntriesThatItHasDropped) {
  for (const bool restarts : {false, true}) {
    Machine machine(1, four_segments());
    machine.append(40);
    machine.last = Slot{2};
    machine.append(1, hard_state_in(2));
    if (restarts) machine.restart();
    machine.snapshot(machine.last, "state");
    EXPECT_FALSE(machine.wal().space().over_half());

    machine.append(10, hard_state_in(2));  // Which reuses their files.
    EXPECT_EQ(machine.restart(), Trust::kVerified);
    EXPECT_EQ(machine.last, Slot{13});
  }
}

}  // namespace
}  // namespace tidelock::storage
