#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

TEST(Trust, AFormattedDiskIsUnprovenEvenIfAnOldMarkerSaidVerified) {
  Machine machine;
  machine.append(1);
  machine.crash();
  machine.disk.wipe();
  format(machine.disk, kOwner, seeded(2));

  EXPECT_EQ(machine.start(), Trust::kUnproven);
  EXPECT_TRUE(machine.recovered.entries.empty());
}

TEST(Trust, CopiesBesideTheFilesAreNeitherReadNorReused) {
  for (const char* suffix : {".bak", "~", "-old", "1", "20270105"}) {
    SCOPED_TRACE(suffix);
    Machine machine;
    machine.append(30);
    machine.snapshot({10}, "state");
    machine.crash();
    SimulatedDisk::Image copies;
    for (const auto& [file, bytes] : machine.disk.copy()) copies[file + suffix] = bytes;
    machine.tamper([&](auto& image) { image.insert(copies.begin(), copies.end()); });

    ASSERT_EQ(machine.restart(), Trust::kVerified);
    machine.append(60);
    for (const auto& [file, bytes] : copies)
      EXPECT_TRUE(machine.disk.copy()[file] == bytes) << file;
  }
}

TEST(Trust, AMarkerTellsOfNoHistoryThatHasCommittedNoSession) {
  Machine machine;
  machine.append(1);
  const auto write_with_sync_point = [&](Slot committed) {
    LoggedEntry entry = entry_at(machine.last.next(), "batch");
    entry.prefix.origin = {1};
    entry.prefix.birth = {7};
    entry.prefix.session = {.number = {9}, .opened_at = {2}, .resumed = {50}};
    HardState hard_state = hard_state_in(1);
    hard_state.sync_point = committed;
    write_to(machine.storage->wal(), hard_state, machine.last, {entry});
    ++machine.last;
    machine.disk.finish_all();
    machine.storage->poll();
    return machine.disk.marker().value_or(Marker{}).log;
  };
  const nopaxos::MarkedLog attempt = write_with_sync_point({1});
  EXPECT_FALSE(attempt.shows_loss_in({3}, {1}, {100}));
  EXPECT_EQ(attempt.resumed.value, 50);
  EXPECT_TRUE(write_with_sync_point({2}).shows_loss_in({3}, {1}, {100}));
}

TEST(Trust, FormatRefusesADiskThatHoldsData) {
  Machine machine;
  machine.append(1);
  machine.crash();
  EXPECT_THAT([&] { format(machine.disk, kOwner, seeded(2)); }, fails_saying("already holds"));
  EXPECT_EQ(machine.start(), Trust::kVerified);
}

TEST(Trust, AnotherOwnersDiskIsRefusedAndLeftAlone) {
  Machine machine;
  machine.append(1);
  machine.crash();
  const SimulatedDisk::Image before = machine.disk.copy();
  for (const Owner other : {Owner{kOwner.cluster, 3}, Owner{{0xC2}, kOwner.replica}}) {
    EXPECT_THAT([&] { Storage(machine.disk, other, seeded(2), kTiny); },
                fails_saying("belongs to replica 2 of cluster 00000000000000c1"));
  }
  EXPECT_EQ(machine.disk.copy(), before);
  EXPECT_EQ(machine.start(), Trust::kVerified);
}

TEST(Trust, ACrashBetweenASyncAndItsMarkerIsStillVerified) {
  Machine machine;
  machine.append(1);
  machine.begin_append(1);
  machine.disk.finish_all();

  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_EQ(machine.doubt(), "");
  EXPECT_EQ(machine.last, Slot{2});
}

// As in a container with a /dev/shm of its own. A copy from now on would match either marker.
TEST(Trust, AMarkerThatHasMissedARunProvesNothing) {
  Machine machine;
  machine.append(1);
  machine.crash();
  const std::optional<Marker> usual = machine.disk.marker();
  machine.disk.set_marker(std::nullopt);
  ASSERT_EQ(machine.start(), Trust::kUnproven);
  machine.append(1, hard_state_in(2));
  machine.crash();

  machine.disk.set_marker(usual);
  EXPECT_EQ(machine.start(), Trust::kUnproven);
  EXPECT_THAT(machine.doubt(), HasSubstr("without this marker"));
  machine.append(1, hard_state_in(3));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
}

TEST(Trust, AMarkerThatTheDiskHasLeftFarBehindDoesNotCondemnIt) {
  for (const bool same_disk : {true, false}) {
    Machine machine;
    machine.append(1);
    const std::optional<Marker> usual = machine.disk.marker();
    ASSERT_EQ(machine.reboot(), Trust::kUnproven);
    HardState later = hard_state_in(2);
    if (!same_disk) later.generation = {7};
    machine.append(20, later);
    machine.snapshot({20}, "state");
    machine.append(20, later);
    machine.crash();

    machine.disk.set_marker(usual);
    EXPECT_EQ(machine.start(), same_disk ? Trust::kUnproven : Trust::kLost);
  }
}

TEST(Trust, StartsThatCrashBeforeTheyMoveTheMarkerAreStillVerified) {
  Machine machine;
  machine.append(1);
  const std::optional<Marker> marker = machine.disk.marker();
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(machine.restart(), Trust::kVerified);
    machine.disk.set_marker(marker);
  }
}

TEST(Trust, TheMarkedWriteIsNeverTrimmedAway) {
  Machine machine;
  machine.append(3);
  machine.snapshot({100}, "from a donor");
  machine.begin_append(30);  // Starts several segments, each a chance to trim.
  machine.disk.finish_all();

  EXPECT_EQ(machine.restart(), Trust::kVerified);
}

// As when its volume is mounted late, or `data` names the wrong directory.
TEST(Trust, AStartOnAnotherDirectoryCostsTheRightOneNothing) {
  for (const bool rebooted : {false, true}) {
    for (const bool empty : {false, true}) {
      Machine machine;
      machine.append(1);
      const SimulatedDisk::Image wrong = empty ? SimulatedDisk::Image{} : machine.disk.copy();
      machine.append(2);
      const SimulatedDisk::Image right = machine.disk.copy();
      if (rebooted) machine.cut_power();

      machine.tamper([&](auto& image) { image = wrong; });
      machine.append(1, hard_state_in(2, machine.start()));
      machine.tamper([&](auto& image) { image = right; });

      EXPECT_EQ(machine.start(), rebooted ? Trust::kUnproven : Trust::kVerified) << machine.doubt();
      EXPECT_EQ(machine.last, Slot{3});
    }
  }
}

TEST(Trust, OnceAnotherDirectoryIsVerifiedTheFirstOneIsLost) {
  Machine machine;
  machine.append(3);
  const SimulatedDisk::Image first = machine.disk.copy();
  machine.tamper([](auto& image) { image.clear(); });
  ASSERT_EQ(machine.start(), Trust::kLost);
  machine.append(1, hard_state_in(2, Trust::kVerified));

  machine.tamper([&](auto& image) { image = first; });
  EXPECT_EQ(machine.start(), Trust::kLost);
}

TEST(Trust, DamageIsFoundAgainIfRecoveryFailsToRecordIt) {
  for (std::size_t writes = 0;; ++writes) {
    Machine machine;
    machine.append(20);
    machine.flip_bit(machine.segments().back(), 20);
    machine.cut_power();  // So that the marker does not help.
    machine.disk.fail_after(writes);
    try {
      machine.start();
      return;
    } catch (const Error&) {
      EXPECT_EQ(machine.reboot(), Trust::kLost) << "after " << writes << " writes";
    }
  }
}

TEST(Trust, FilesThatRecoveryCannotUseAreKeptAsTheyWere) {
  for (const bool snapshot_is_damaged : {false, true}) {
    Machine machine;
    machine.append(20);
    machine.snapshot(machine.last, noise(10'000, 1));
    machine.append(20);
    const std::string newest = machine.segments().back();
    const std::string victim = snapshot_is_damaged ? "snapshot-000" : machine.segments().end()[-2];
    machine.flip_bit(victim, 20);
    const SimulatedDisk::Image found = machine.disk.copy();

    ASSERT_EQ(machine.start(), Trust::kLost);
    EXPECT_THAT(machine.doubt(), HasSubstr("damaged-*"));
    machine.append(40, hard_state_in(2, Trust::kLost));
    machine.snapshot(machine.last, noise(10'000, 2));
    for (const std::string& file : {victim, newest}) {
      EXPECT_THAT(machine.disk.copy(), testing::Contains(testing::Pair(
                                           testing::StartsWith("damaged-"), found.at(file))));
    }
  }
}

TEST(Trust, APowerCutLeavesTheDiskUnprovenUntilItIsVerified) {
  Machine machine;
  machine.append(1);
  EXPECT_EQ(machine.reboot(), Trust::kUnproven);
  EXPECT_THAT(machine.doubt(), HasSubstr("no marker"));
  EXPECT_EQ(machine.restart(), Trust::kUnproven);
  machine.append(1, hard_state_in(2, Trust::kVerified));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
}

TEST(Trust, AnEmptyDirectoryIsLostUntilItIsVerified) {
  Machine machine;
  machine.cut_power();
  machine.disk.wipe();
  EXPECT_EQ(machine.start(), Trust::kLost);
  EXPECT_THAT(machine.doubt(), HasSubstr("empty"));

  machine.append(1, hard_state_in(2, Trust::kUnproven));
  EXPECT_EQ(machine.reboot(), Trust::kLost);
  machine.append(1, hard_state_in(3, Trust::kVerified));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
}

TEST(Trust, AnOldCopyIsLostHoweverOftenItIsRestored) {
  Machine machine;
  machine.append(2);
  const SimulatedDisk::Image old = machine.disk.copy();
  machine.append(1);
  machine.tamper([&](auto& image) { image = old; });
  EXPECT_EQ(machine.start(), Trust::kLost);
  EXPECT_THAT(machine.doubt(), HasSubstr("old copy"));
  EXPECT_EQ(machine.last, Slot{2});

  machine.tamper([&](auto& image) { image = old; });
  EXPECT_EQ(machine.start(), Trust::kLost);
  EXPECT_EQ(machine.reboot(), Trust::kLost);
}

TEST(Trust, ACopyFromAnotherRunIsLostEvenIfItHasMoreWrites) {
  Machine machine;
  machine.append(1);
  const SimulatedDisk::Image fork = machine.disk.copy();
  machine.restart();
  machine.append(10);
  const SimulatedDisk::Image longer = machine.disk.copy();

  machine.cut_power();
  machine.disk.restore(fork);
  machine.start();
  machine.append(1, hard_state_in(2));
  machine.tamper([&](auto& image) { image = longer; });
  EXPECT_EQ(machine.start(), Trust::kLost);
}

TEST(Trust, DamageToTheLastWriteIsCorruptionOnlyIfTheMarkerSaysThatItWasSynced) {
  for (const bool marker_survives : {true, false}) {
    Machine machine;
    machine.append(3);
    machine.flip_bit(machine.segments().back(), 3000);
    if (!marker_survives) machine.cut_power();

    EXPECT_EQ(machine.start(), marker_survives ? Trust::kLost : Trust::kUnproven);
    EXPECT_EQ(machine.last, Slot{2});
  }
}

TEST(Trust, DamageToAnyEarlierByteOfTheWalIsCorruptionEvenWithoutAMarker) {
  Machine original;
  original.append(9);
  write_to(original.wal(), hard_state_in(1), original.last, {});
  original.settle();
  constexpr std::size_t kLastFrameAndPadding = 76;
  for (const std::string& file : original.segments()) {
    const std::size_t used = original.disk.copy()[file].find_last_not_of('\0');
    for (std::size_t offset = 0; offset + kLastFrameAndPadding < used; offset += 7) {
      Machine machine;
      machine.tamper([&](auto& image) { image = original.disk.copy(); });
      machine.flip_bit(file, offset);
      ASSERT_EQ(machine.reboot(), Trust::kLost) << file << " at " << offset;
    }
  }
}

TEST(Trust, WhatCameBeforeTheDamageIsKeptAndTheDamageIsForgottenOnceVerified) {
  Machine machine;
  machine.append(20);
  machine.flip_bit(machine.segments().front(), 3000);
  EXPECT_EQ(machine.reboot(), Trust::kLost);
  EXPECT_THAT(machine.doubt(), HasSubstr("corrupt"));
  EXPECT_EQ(machine.last, Slot{2});

  machine.append(1, hard_state_in(2));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_EQ(machine.last, Slot{3});
}

TEST(Trust, AMissingSegmentIsLost) {
  for (std::size_t missing = 0; missing < 3; ++missing) {
    Machine machine;
    machine.append(20);
    ASSERT_EQ(machine.segments().size(), 3);
    machine.tamper([&](auto& image) { image.erase(machine.segments()[missing]); });
    EXPECT_EQ(machine.start(), Trust::kLost) << missing;
  }
}

TEST(Trust, ASegmentFromAnotherHistoryIsLost) {
  Machine machine(1);
  Machine twin(2);
  machine.append(20);
  twin.append(20);
  machine.tamper(
      [&](auto& image) { image[machine.segments()[1]] = twin.disk.copy()[twin.segments()[1]]; });
  EXPECT_EQ(machine.reboot(), Trust::kLost);
}

TEST(Trust, WithoutItsSnapshotATrimmedWalKeepsOnlyItsPromise) {
  for (const bool deleted : {true, false}) {
    Machine machine;
    machine.append(20);
    machine.snapshot(machine.last, noise(10'000, 1));
    machine.append(20);
    machine.flip_bit("snapshot-000", 9000);
    if (deleted) machine.tamper([](auto& image) { image.erase("snapshot-000"); });

    EXPECT_EQ(machine.start(), Trust::kLost);
    EXPECT_THAT(machine.doubt(), HasSubstr("snapshot"));
    EXPECT_EQ(machine.recovered.hard_state, HardState{.promised = hard_state_in(1).promised});
    EXPECT_TRUE(machine.recovered.entries.empty());
    EXPECT_EQ(machine.snapshots().latest(), nullptr);
  }
}

}  // namespace
}  // namespace tidelock::storage
