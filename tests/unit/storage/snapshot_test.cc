#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

Bytes all_of(nopaxos::Snapshot& snapshot) { return snapshot.read(0, snapshot.size()).value(); }

TEST(Snapshots, AnySizeComesBackAfterAPowerCut) {
  for (const std::size_t size : {0, 1, 4087, 4088, 4089, 100'000}) {
    Machine machine;
    machine.snapshot({7}, noise(size, 1));
    machine.reboot();
    EXPECT_EQ(machine.snapshots().latest()->prefix().mark.slot, Slot{7});
    EXPECT_EQ(all_of(*machine.snapshots().latest()), noise(size, 1));
  }
}

TEST(Snapshots, AnyRangeCanBeRead) {
  Machine machine;
  const Bytes contents = noise(100'000, 1);
  machine.snapshot({7}, contents);
  for (const std::size_t offset : {99'500, 0, 4000, 69'500, 100'000}) {
    EXPECT_EQ(machine.snapshots().latest()->read(offset, 1000), contents.substr(offset, 1000));
  }
  EXPECT_EQ(machine.snapshots().latest()->read(200'000, 1000), "");
}

TEST(Snapshots, ADraftBecomesTheLatestOnlyWhenItIsDurable) {
  Machine machine;
  machine.snapshot({1}, "old");
  machine.snapshots().begin({.mark = {.slot = {2}}});
  machine.snapshots().append(noise(20'000, 1));
  EXPECT_FALSE(machine.snapshots().ready());
  machine.snapshots().publish();
  machine.storage->poll();
  EXPECT_TRUE(machine.snapshots().publishing());
  EXPECT_EQ(all_of(*machine.snapshots().latest()), "old");

  machine.settle();
  EXPECT_FALSE(machine.snapshots().publishing());
  EXPECT_EQ(all_of(*machine.snapshots().latest()), noise(20'000, 1));
}

// A header that outlived its pieces would look like a corrupt disk.
TEST(Snapshots, APowerCutAtAnyStepOfPublishingLeavesTheOldOneOrTheNew) {
  for (std::uint64_t steps = 0; steps < 20; ++steps) {
    Machine machine(steps);
    machine.append(2);
    machine.snapshot({1}, "old");
    machine.snapshots().begin({.mark = {.slot = {2}}});
    machine.snapshots().append(noise(20'000, 1));
    machine.snapshots().publish();
    for (std::uint64_t step = 0; step < steps; ++step) machine.disk.finish_next(Lane::kSnapshot);
    machine.storage->poll();
    const bool published = !machine.snapshots().publishing();

    ASSERT_EQ(machine.reboot(), Trust::kUnproven) << machine.doubt();
    const Bytes found = all_of(*machine.snapshots().latest());
    EXPECT_TRUE(found == noise(20'000, 1) || (found == "old" && !published));
  }
}

TEST(Snapshots, ADroppedDraftLeavesNoTrace) {
  Machine machine;
  machine.snapshots().begin({.mark = {.slot = {1}}});
  machine.snapshots().append(noise(20'000, 1));
  machine.snapshot({2}, "kept");
  machine.restart();
  EXPECT_EQ(all_of(*machine.snapshots().latest()), "kept");
}

TEST(Snapshots, ADonorCanFinishSendingOneThatWasReplaced) {
  Machine machine;
  machine.snapshot({1}, noise(10'000, 1));
  const auto being_sent = machine.snapshots().latest();
  for (std::uint64_t slot = 2; slot < 10; ++slot) machine.snapshot({slot}, noise(10'000, slot));

  EXPECT_EQ(all_of(*being_sent), noise(10'000, 1));
  EXPECT_EQ(take_inventory(machine.disk, kOwner).snapshots.files.size(), 3);
}

TEST(Snapshots, APieceThatRotsLaterIsNeverServed) {
  Machine machine;
  machine.snapshot({1}, noise(10'000, 1));
  SimulatedDisk::Image image = machine.disk.copy();
  image["snapshot-000"][9000] ^= 1;
  machine.disk.restore(image);

  EXPECT_NE(machine.snapshots().latest()->read(0, 1000), std::nullopt);
  EXPECT_EQ(machine.snapshots().latest()->read(4000, 1000), std::nullopt);
}

TEST(Snapshots, EntriesThatOneSupersededAreNotTakenForCommittedOnceItIsGone) {
  using Image = SimulatedDisk::Image;
  const std::string fetched = "snapshot-000";
  Image before_fetching;
  const std::map<std::string, std::function<void(Image&)>> damages{
      {"corrupt", [&](Image& image) { image.at(fetched).at(9000) ^= 1; }},
      {"deleted", [&](Image& image) { image.erase(fetched); }},
      {"emptied", [&](Image& image) { image.at(fetched).clear(); }},
      {"truncated", [&](Image& image) { image.at(fetched).resize(9000); }},
      {"rolled back", [&](Image& image) { image.at(fetched) = before_fetching.at(fetched); }}};
  for (const auto& [name, damage] : damages) {
    for (const bool restarts_first : {false, true}) {
      SCOPED_TRACE(name);
      Machine machine;
      machine.append(3);
      machine.snapshot({1}, "its own");
      machine.snapshot({2}, "its own");
      before_fetching = machine.disk.copy();
      machine.snapshot({3}, noise(10'000, 1));
      HardState after_fetching = hard_state_in(2);
      after_fetching.sync_point = {3};
      machine.append(1, after_fetching);
      if (restarts_first) machine.restart();
      machine.tamper(damage);

      for (int start = 0; start < 2; ++start) {
        EXPECT_EQ(machine.restart(), Trust::kLost);
        EXPECT_EQ(machine.recovered.hard_state.sync_point, Slot{});
        EXPECT_EQ(machine.recovered.hard_state.last_normal, nopaxos::View{});
        EXPECT_EQ(machine.last, Slot{4}) << "the entries may be the only copy";
      }
      machine.append(1, hard_state_in(3));
      EXPECT_EQ(machine.restart(), Trust::kVerified);
    }
  }
}

TEST(Snapshots, PrefetchedBytesAreReadWithoutTheDisk) {
  Machine machine;
  const Bytes contents = noise(300'000, 1);
  machine.snapshot({7}, contents);
  nopaxos::Snapshot& snapshot = *machine.snapshots().latest();
  machine.disk.hold_reads();
  EXPECT_FALSE(snapshot.prefetch(60'000, 10'000));  // It spans two blocks.
  machine.disk.finish_next_read();
  EXPECT_FALSE(snapshot.prefetch(60'000, 10'000));
  while (machine.disk.has_reads()) machine.disk.finish_next_read();

  for (const std::string& file : machine.disk.files()) machine.disk.fail_reads(file);
  for (const std::size_t offset : {60'000, 0, 299'000}) {
    ASSERT_TRUE(snapshot.prefetch(offset, 10'000));
    EXPECT_EQ(snapshot.read(offset, 10'000), contents.substr(offset, 10'000));
  }
  snapshot.free_prefetched();
  EXPECT_EQ(snapshot.read(0, 10), std::nullopt);
}

TEST(Snapshots, APrefetchThatFailsGivesNoBytes) {
  Machine machine;
  machine.snapshot({7}, noise(10'000, 1));
  for (const std::string& file : machine.disk.files()) machine.disk.fail_reads(file);
  ASSERT_TRUE(machine.snapshots().latest()->prefetch(0, 10));
  EXPECT_EQ(machine.snapshots().latest()->read(0, 10), std::nullopt);
}

TEST(Snapshots, ALargeOneTakesLargerWritesAndRaisesTheWalsBound) {
  Layout layout = kTiny;
  layout.usual_snapshot_bytes = 25'000;
  layout.max_scaled_segments = 5 * layout.max_segments;
  Machine machine(1, layout);
  const std::uint64_t usual = machine.wal().space().bound;
  const auto writes_for = [&](std::size_t size) {
    const Ticket before = machine.disk.finished(Lane::kSnapshot);
    machine.snapshot({7}, noise(size, 1));
    return lead(machine.disk.finished(Lane::kSnapshot), before);
  };
  const std::uint64_t writes = writes_for(25'000);
  EXPECT_EQ(machine.wal().space().bound, usual);
  writes_for(100'000);
  EXPECT_EQ(machine.wal().space().bound, 4 * usual);
  EXPECT_EQ(writes_for(100'000), writes);

  writes_for(1'000'000);
  EXPECT_EQ(machine.wal().space().bound, 5 * usual);
  machine.reboot();
  EXPECT_EQ(all_of(*machine.snapshots().latest()), noise(1'000'000, 1));
}

}  // namespace
}  // namespace tidelock::storage
