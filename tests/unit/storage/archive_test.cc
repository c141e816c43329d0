// Entries that have left a replica's memory are read back from its WAL.
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

class Archive : public testing::Test {
 protected:
  Archive() { archive.retain({}, {UINT64_MAX}); }

  // Writes `count` entries after `keep`, and drops any that were there.
  void write(std::size_t keep, std::size_t count) {
    log.resize(keep);
    std::vector<LoggedEntry> entries;
    while (entries.size() < count) {
      entries.push_back(entry_at({log.size() + 1}, noise(900, ++seed)));
      log.push_back(entries.back());
    }
    write_to(machine.wal(), hard_state_in(1), {keep}, entries);
    machine.settle();
  }
  void append(std::size_t writes) {
    for (; writes > 0; --writes) write(log.size(), 1);
  }
  bool gives_back(std::size_t slot) {
    const LoggedEntry* found = archive.find({slot}).logged;
    return found != nullptr && found->entry == log[slot - 1].entry &&
           found->prefix.mark == log[slot - 1].prefix.mark;
  }

  Machine machine;
  nopaxos::LogArchive& archive = machine.storage->archive();
  std::vector<LoggedEntry> log;
  std::uint64_t seed = 0;
};

TEST_F(Archive, GivesTheLastEntryThatWasWrittenInEachSlot) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 300; ++i) {
    const std::size_t dropped = random() % 4 == 0 ? random() % 12 : 0;
    write(log.size() - std::min(dropped, log.size()), random() % 12);
    if (!log.empty() && random() % 3 == 0) {
      ASSERT_TRUE(gives_back(log.size() - random() % std::min<std::size_t>(log.size(), 20)));
    }
  }
  for (std::size_t slot = 1; slot <= log.size(); ++slot) ASSERT_TRUE(gives_back(slot)) << slot;
}

TEST_F(Archive, NeverWaitsForTheDiskAndReadsAhead) {
  append(30);
  machine.disk.hold_reads();
  const auto [logged, damaged] = archive.find({1});
  EXPECT_TRUE(logged == nullptr && !damaged);
  while (machine.disk.has_reads()) machine.disk.finish_next_read();
  for (std::size_t slot = 1; slot <= 20; ++slot) EXPECT_TRUE(gives_back(slot)) << slot;
}

// With tiny segments, a laggard's window of requests spans hundreds of them.
TEST_F(Archive, HasAWholeWindowAtHandWhenItIsAskedAgain) {
  constexpr std::size_t kWindow = 2048;
  while (log.size() < kWindow) write(log.size(), 64);
  machine.disk.hold_reads();
  for (std::size_t slot = 1; slot <= kWindow; ++slot) ASSERT_FALSE(gives_back(slot)) << slot;
  while (machine.disk.has_reads()) machine.disk.finish_next_read();
  for (std::size_t slot = 1; slot <= kWindow; ++slot) ASSERT_TRUE(gives_back(slot)) << slot;
}

// One write can fill a segment, and these writes are more than the cache holds.
TEST(ArchiveOfLargeWrites, ReadingAheadLeavesRoomForTheEntryThatIsWanted) {
  Machine machine(1, {.segment_bytes = 32 << 20, .spare_segments = 1, .usual_segments = 0});
  nopaxos::LogArchive& archive = machine.storage->archive();
  archive.retain({}, {UINT64_MAX});
  for (int i = 0; i < 3; ++i) {
    machine.begin_append(32'000);
    machine.settle();
  }
  machine.disk.hold_reads();
  ASSERT_EQ(archive.find({1}).logged, nullptr);
  while (machine.disk.has_reads()) machine.disk.finish_next_read();
  const LoggedEntry* found = archive.find({1}).logged;
  ASSERT_NE(found, nullptr);
  EXPECT_EQ(found->prefix.mark.slot, Slot{1});
}

TEST(ArchiveOfLargeWrites, ReadersDoNotPushOutEachOthersEntries) {
  Machine machine(1, {.segment_bytes = 32 << 20, .spare_segments = 1, .usual_segments = 0});
  nopaxos::LogArchive& archive = machine.storage->archive();
  archive.retain({}, {UINT64_MAX});
  const std::array wanted{Slot{16'000}, Slot{48'000}, Slot{80'000}};
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    machine.begin_append(32'000);
    machine.settle();
  }
  machine.disk.hold_reads();
  for (const Slot slot : wanted) ASSERT_EQ(archive.find(slot).logged, nullptr);
  while (machine.disk.has_reads()) machine.disk.finish_next_read();
  for (const Slot slot : wanted) EXPECT_NE(archive.find(slot).logged, nullptr) << slot.value;
}

TEST_F(Archive, KeepsTrimmedSegmentsOnlyWhileTheyAreRetained) {
  append(50);
  machine.snapshot({50}, "state");
  append(100);
  for (std::size_t slot = 1; slot <= 50; ++slot) ASSERT_TRUE(gives_back(slot)) << slot;

  archive.retain({50}, {50});
  append(10);
  const std::size_t files = machine.disk.files().size();
  append(25);
  EXPECT_EQ(machine.disk.files().size(), files);
}

TEST(ArchiveAfterARestart, HasEveryEntryThroughTruncationsTornWritesAndRecycledSegments) {
  Layout layout = kTiny;
  layout.resident_log_bytes = 0;
  Machine machine(1, layout);
  std::mt19937_64 random(1);
  std::vector<LoggedEntry> log;
  HardState hard_state = hard_state_in(1);
  Slot snapshot;
  std::size_t left_on_disk = 0;
  std::size_t torn = 0;
  const auto begin_write = [&] {
    const std::size_t uncommitted = log.size() - hard_state.sync_point.value;
    const Slot keep{log.size() - (random() % 3 == 0 ? random() % (uncommitted + 1) : 0)};
    log.resize(keep.value);
    for (auto count = 1 + random() % 12; count > 0; --count) {
      log.push_back(entry_at({log.size() + 1}, noise(900, random())));
    }
    hard_state.sync_point =
        hard_state.sync_point + random() % (lead(keep, hard_state.sync_point) + 1);
    write_to(machine.wal(), hard_state, keep, {&log[keep.value], &log.back() + 1});
  };
  for (int run = 0; run < 300; ++run) {
    for (auto writes = 1 + random() % 3; writes > 0; --writes, machine.settle()) begin_write();
    if (random() % 4 == 0 && snapshot < hard_state.sync_point) {
      machine.snapshot(snapshot = hard_state.sync_point, "state");
      machine.storage->archive().retain(snapshot, {UINT64_MAX});
    }
    const std::vector before = log;
    begin_write();
    for (auto steps = random() % 5; steps > 0 && !machine.disk.busy_lanes().empty(); --steps) {
      machine.disk.finish_next(machine.disk.busy_lanes().front());
      machine.storage->poll();
    }
    ASSERT_NE(random() % 2 == 0 ? machine.restart() : machine.reboot(), Trust::kLost);
    if (machine.recovered.entries.back().prefix.mark != log.back().prefix.mark) {
      log = before;
      ++torn;
    }
    ASSERT_EQ(machine.last.value, log.size());
    hard_state.sync_point = machine.recovered.hard_state.sync_point;
    for (const nopaxos::ArchivedEntry& entry : machine.recovered.archived) {
      ASSERT_LE(entry.mark.slot, hard_state.sync_point);
      ASSERT_TRUE(entry.mark == log.at(entry.mark.slot.value - 1).prefix.mark);
      ++left_on_disk;
    }
    machine.wal().trim(snapshot);
    machine.settle();
    for (Slot slot = snapshot.next(); slot <= machine.last; ++slot) {
      const LoggedEntry* found = machine.storage->archive().find(slot).logged;
      ASSERT_TRUE(found != nullptr && found->entry == log[slot.value - 1].entry) << slot.value;
    }
  }
  EXPECT_GT(left_on_disk, 1000);
  EXPECT_GT(torn, 30);
}

TEST_F(Archive, SaysWhenAnEntryCannotBeRead) {
  append(3);
  for (const std::string& file : machine.segments()) machine.disk.fail_reads(file);
  EXPECT_TRUE(archive.find({2}).damaged);
  EXPECT_TRUE(archive.find({4}).damaged);
}

}  // namespace
}  // namespace tidelock::storage
