#include "protocol/batch.h"
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

// A replica that scrubs, and takes the snapshots that the scrub asks for.
class Scrubbing : public Machine {
 public:
  explicit Scrubbing(std::uint64_t seed = 1, const Layout& layout = kTiny) : Machine(seed, layout) {
    for (int i = 0; i < 2; ++i) {
      append(20);
      snapshot(last, state());
    }
    append(20);
  }

  static Bytes state() {
    Bytes head;
    nopaxos::put_snapshot_config(head, {.version = nopaxos::kVersion2});
    return head + Bytes(20'000, 's');
  }
  void scrub() { alarms += storage->scrub(now_ += 1h) ? 1 : 0; }
  // `entries` are appended at each step.
  void run(int steps, std::size_t entries = 0) {
    for (; steps > 0; --steps) {
      scrub();
      begin_append(awaits_snapshot() ? 1 : entries);
      settle();
      synced = last;
      if (awaits_snapshot()) snapshot(last, state());
    }
  }
  bool awaits_snapshot() {
    return snapshots().is_damaged() || wal().damaged_through() > snapshot_slot();
  }
  Slot snapshot_slot() { return snapshots().latest()->prefix().mark.slot; }
  // As in an outage: no new entry and no snapshot, only the `log` after the snapshot once more.
  void rewrite(const std::vector<LoggedEntry>& log) {
    while (alarms == 0) scrub();
    while (const std::optional damaged = wal().damaged_through()) {
      *damaged > snapshot_slot() ? write_to(wal(), hard_state_in(1), snapshot_slot(), log)
                                 : begin_append(0);
      settle();
    }
  }
  std::vector<LoggedEntry> log_after_restart() {
    restart();
    wal().trim(snapshot_slot());
    std::erase_if(recovered.entries,
                  [&](const LoggedEntry& it) { return it.prefix.mark.slot <= snapshot_slot(); });
    return recovered.entries;
  }
  void overwrite(const std::string& file, std::uint64_t offset) {
    const std::uint64_t start = offset / kPage * kPage;
    Bytes page = *disk.read(file, start, kPage);
    page.at(offset - start) ^= 1;
    disk.write_now({file, start, page, Sync::kThisWrite});
  }
  Found<SnapshotHeader> latest_snapshot() {
    return take_inventory(disk, kOwner).snapshots.found.back();
  }
  std::vector<std::string> spares() {
    const Inventory all = take_inventory(disk, kOwner);
    std::vector<std::string> files = all.segments.files;
    for (const auto& [file, header] : all.segments.found) {
      if (header.number >= all.segments.found.back().header.oldest) std::erase(files, file);
    }
    files.push_back(all.snapshots.found.front().file);
    return files;
  }
  Slot recovered_end() {
    return std::max(last, snapshots().latest() ? snapshots().latest()->prefix().mark.slot : Slot{});
  }

  int alarms = 0;
  Slot synced = last;

 private:
  Instant now_;
};

Layout compressing() {
  Layout layout = kTiny;
  layout.usual_snapshot_bytes = 7000;
  return layout;
}

TEST(Scrub, WritesNothingToASoundDisk) {
  for (const Layout& layout : {kTiny, compressing()}) {
    Scrubbing machine(1, layout);
    for (int starts = 0; starts < 2; ++starts, machine.restart()) {
      machine.settle();
      for (int i = 0; i < 200; ++i) machine.scrub();
      EXPECT_EQ(machine.alarms, 0);
      EXPECT_TRUE(machine.disk.busy_lanes().empty());
    }
  }
}

TEST(Scrub, MendsTheHeaderOfAnyFile) {
  for (const std::string& file : Scrubbing().disk.files()) {
    Scrubbing machine;
    machine.overwrite(file, 40);
    machine.run(100);
    EXPECT_EQ(machine.restart(), Trust::kVerified) << machine.doubt();
    EXPECT_EQ(machine.recovered_end(), machine.synced);
  }
}

TEST(Scrub, MendsTheHeadersOfAllFilesAtOnce) {
  Scrubbing machine;
  for (const std::string& file : machine.disk.files()) machine.overwrite(file, 40);
  machine.run(100);
  EXPECT_EQ(machine.restart(), Trust::kVerified) << machine.doubt();
}

TEST(Scrub, MendsASnapshotsTableOfPieces) {
  Scrubbing machine(1, compressing());
  const auto [file, header] = machine.latest_snapshot();
  ASSERT_NE(header.table_at, 0);
  machine.overwrite(file, header.table_at + 9);
  machine.run(100);
  EXPECT_EQ(machine.alarms, 1);
  EXPECT_EQ(machine.restart(), Trust::kVerified) << machine.doubt();
}

TEST(Scrub, LeavesADamagedSpareAloneOnceItIsInUseAgain) {
  for (int steps = 0; steps < 50; ++steps) {
    Scrubbing machine;
    for (const std::string& file : machine.spares()) machine.overwrite(file, 40);
    for (int i = 0; i < steps; ++i) machine.scrub();
    machine.append(100);
    machine.snapshot(machine.last, Scrubbing::state());
    machine.run(100);
    ASSERT_EQ(machine.alarms, 0) << steps;
    ASSERT_EQ(machine.restart(), Trust::kVerified) << steps << machine.doubt();
  }
}

TEST(Scrub, GoesOnPastASpareThatStaysDamaged) {
  Scrubbing machine;
  const std::string spare = machine.spares().back();
  const std::string latest = machine.latest_snapshot().file;
  for (int i = 0; i < 200 && machine.alarms == 0; ++i) {
    machine.disk.write_now({spare, 0, "damaged", Sync::kThisWrite});
    if (i == 100) machine.overwrite(latest, kPage);
    machine.scrub();
    machine.settle();
  }
  EXPECT_EQ(machine.alarms, 1);
}

// The disk is lost while a header is still damaged, but it has all that was synced.
TEST(Scrub, APowerCutAtAnyWriteLosesNothingWhileSparesAreMended) {
  for (std::size_t writes = 0; writes < 300; ++writes) {
    Scrubbing machine(writes);
    for (const std::string& file : machine.spares()) machine.overwrite(file, 40);
    machine.disk.fail_after(writes / 3);
    EXPECT_THROW(machine.run(200, writes % 3), Error);
    machine.cut_power();
    const Inventory found = take_inventory(machine.disk, kOwner);
    const bool is_mended = found.segments.damaged.empty() && found.snapshots.damaged.empty();
    ASSERT_EQ(machine.start(), is_mended ? Trust::kUnproven : Trust::kLost) << writes;
    ASSERT_GE(machine.recovered_end(), machine.synced) << writes;
  }
}

std::vector<nopaxos::Entry> entries_of(const std::vector<LoggedEntry>& log) {
  std::vector<nopaxos::Entry> entries;
  for (const LoggedEntry& logged : log) entries.push_back(logged.entry);
  return entries;
}

TEST(Scrub, TheLogWrittenAgainMendsEverySegmentWithoutASnapshot) {
  Scrubbing machine;
  const std::vector log = machine.log_after_restart();
  ASSERT_EQ(log.size(), 20);
  for (const std::string& file : machine.segments()) machine.overwrite(file, kHeaderBytes + 40);
  machine.rewrite(log);
  EXPECT_EQ(entries_of(machine.log_after_restart()), entries_of(log));
  EXPECT_EQ(machine.recovered.hard_state.trust, Trust::kVerified) << machine.doubt();
}

// The alarm is false here, so the earlier segments must stay in force until the new ones are whole.
TEST(Scrub, APowerCutAtAnyWriteLosesNothingWhileTheLogIsWrittenAgain) {
  int finished = 0;
  for (std::size_t writes = 0; writes < 200; ++writes) {
    Scrubbing machine(writes);
    const std::vector log = machine.log_after_restart();
    const std::string newest = machine.segments().back();
    machine.overwrite(newest, kHeaderBytes + 40);
    while (machine.alarms == 0) machine.scrub();
    machine.overwrite(newest, kHeaderBytes + 40);
    machine.disk.fail_after(writes / 5);
    try {
      machine.rewrite(log);
      ++finished;
    } catch (const Error&) {
      // The power is cut at this write.
    }
    machine.cut_power();
    ASSERT_EQ(machine.start(), Trust::kUnproven) << writes << machine.doubt();
    ASSERT_EQ(entries_of(machine.log_after_restart()), entries_of(log)) << writes;
  }
  EXPECT_THAT(finished, testing::AllOf(testing::Gt(0), testing::Lt(200)));
}

TEST(Scrub, NoSegmentIsDroppedUntilADamagedSnapshotIsReplaced) {
  Scrubbing machine;
  machine.append(200);
  machine.snapshot(machine.last, Scrubbing::state());
  const auto oldest = [&] {
    return take_inventory(machine.disk, kOwner).segments.found.back().header.oldest;
  };
  const SegmentNumber covered = oldest();
  machine.overwrite(machine.latest_snapshot().file, kPage);
  while (machine.alarms == 0) machine.scrub();
  machine.append(1);
  const std::size_t files = machine.disk.files().size();
  for (int i = 0; i < 10; ++i) machine.append(0);
  EXPECT_EQ(oldest(), covered);
  EXPECT_EQ(machine.disk.files().size(), files);
  machine.run(10);
  EXPECT_GT(oldest(), covered);
}

TEST(Scrub, RepeatedDamageDoesNotPileUpSegmentsThatTheLogStillNeeds) {
  Layout layout = kTiny;
  layout.max_segments = 16;
  Scrubbing machine(1, layout);
  machine.storage->archive().retain(machine.last, {UINT64_MAX});
  const std::size_t before = machine.disk.files().size();
  for (int i = 0; i < 20; ++i) {
    machine.overwrite(machine.latest_snapshot().file, kPage);
    machine.run(40);
  }
  EXPECT_GT(machine.alarms, 2);
  EXPECT_LE(machine.disk.files().size(), before + layout.max_segments);
}

}  // namespace
}  // namespace tidelock::storage
