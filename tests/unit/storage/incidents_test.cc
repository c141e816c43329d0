// Files that cannot be read at one start, and can at a later one.
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

const HardState kLostRun = hard_state_in(2, Trust::kLost);

// Several segments, of which the first are trimmed, and two snapshots.
class Used : public Machine {
 public:
  explicit Used(std::uint64_t seed = 1) : Machine(seed) {
    append(10);
    snapshot({4}, noise(3 * kPage, 1));
    snapshot({9}, noise(3 * kPage, 2));
    append(20);
    crash();
  }

  Trust start_without(const std::string& file, std::uint64_t offset = 0) {
    disk.fail_reads(file, offset);
    return start();
  }
  void start_and_fail_after(std::size_t writes) {
    disk.fail_after(writes);
    try {
      start();
    } catch (const Error&) {
      storage.reset();
    }
  }
  [[nodiscard]] bool is_as_before() {
    return last == Slot{30} && recovered.hard_state.promised.number.value == 1 &&
           snapshots().latest()->prefix().mark.slot == Slot{9};
  }
};

void delete_set_aside_files(SimulatedDisk::Image& image) {
  std::erase_if(image, [](const auto& file) { return file.first.starts_with(kDamagedFile); });
}

// Calls `use` for each file, once with its header unreadable and once with the rest.
void for_each_fault(const auto& use) {
  for (const std::string& file : Used().disk.files()) {
    for (const std::uint64_t offset : {std::size_t{0}, kHeaderBytes}) {
      SCOPED_TRACE(fmt::format("{} from byte {}", file, offset));
      if (Used().start_without(file, offset) == Trust::kLost) use(file, offset);
    }
  }
}

TEST(Incidents, AFileThatIsUnreadableForOneStartCostsNothing) {
  for_each_fault([](const std::string& file, std::uint64_t offset) {
    for (const bool reboots : {false, true}) {
      Used machine;
      machine.start_without(file, offset);
      machine.append(3, kLostRun);
      machine.snapshot({40}, "fetched");
      EXPECT_EQ(reboots ? machine.reboot() : machine.restart(),
                reboots ? Trust::kUnproven : Trust::kVerified);
      EXPECT_TRUE(machine.is_as_before());
      machine.append(20);
      EXPECT_EQ(machine.restart(), Trust::kVerified);
      EXPECT_EQ(machine.last, Slot{50});
    }
  });
}

TEST(Incidents, NorDoSeveralSuchStarts) {
  for_each_fault([](const std::string& file, std::uint64_t offset) {
    Used first;
    first.start_without(file, offset);
    for (const std::string& second : first.disk.files()) {
      Used machine;
      machine.start_without(file, offset);
      machine.crash();
      for (const std::string& kept : machine.disk.files()) {
        if (kept.starts_with(kDamagedFile)) machine.disk.fail_reads(kept);
      }
      EXPECT_EQ(machine.start_without(second), Trust::kLost) << second;
      EXPECT_EQ(machine.restart(), Trust::kVerified) << second;
      EXPECT_TRUE(machine.is_as_before()) << second;
    }
  });
}

TEST(Incidents, NorDoCrashesAtAnyPointOfEitherStart) {
  for_each_fault([](const std::string& file, std::uint64_t offset) {
    for (std::size_t run = 0; run < 18 * 12; ++run) {
      Used machine(run);
      machine.disk.fail_reads(file, offset);
      machine.start_and_fail_after(run % 18);
      machine.crash();
      machine.start_and_fail_after(run / 18);
      ASSERT_EQ(run % 5 == 0 ? machine.reboot() : machine.restart(),
                run % 5 == 0 ? Trust::kUnproven : Trust::kVerified)
          << run;
      ASSERT_TRUE(machine.is_as_before()) << run;
    }
  });
}

// Without the marker, only the later segments show that the earlier files are out of date.
TEST(Incidents, ADiskThatWasVerifiedSinceNeverGoesBack) {
  for_each_fault([](const std::string& file, std::uint64_t offset) {
    for (const bool unreadable : {false, true}) {
      Used machine;
      machine.start_without(file, offset);
      machine.append(1, hard_state_in(2));
      machine.cut_power();
      if (unreadable) {
        EXPECT_EQ(machine.start_without(machine.segments().back(), kHeaderBytes), Trust::kLost);
      }
      EXPECT_EQ(machine.restart(), Trust::kUnproven);
      EXPECT_EQ(machine.recovered.hard_state.promised.number.value, 2);
    }
  });
}

TEST(Incidents, WithoutItsNewestSegmentADiskDoesNotPassForAnOldCopy) {
  Used machine;
  machine.start_without(machine.segments().back());
  machine.tamper(delete_set_aside_files);
  EXPECT_EQ(machine.reboot(), Trust::kLost);
}

// The marker is the only evidence, and a reboot erases it.
TEST(Incidents, AnOldCopyThatTheMarkerExposedStaysLost) {
  for_each_fault([](const std::string& file, std::uint64_t offset) {
    Used machine;
    const SimulatedDisk::Image old = machine.disk.copy();
    machine.start();
    machine.append(1, hard_state_in(2));
    machine.tamper([&](auto& image) { image = old; });
    machine.start_without(file, offset);
    EXPECT_EQ(machine.reboot(), Trust::kLost);
  });
}

TEST(Incidents, NorDoesADiskGoBackOnceItsCopyHasVotedOnThisMachine) {
  Used machine;
  machine.cut_power();
  const SimulatedDisk::Image twin = machine.disk.copy();
  machine.start_without(machine.segments().back());
  SimulatedDisk::Image lost;
  machine.tamper([&](auto& image) { lost = std::exchange(image, twin); });
  machine.start();
  machine.append(1, hard_state_in(2));
  machine.tamper([&](auto& image) { image = lost; });
  for (const std::string& file : machine.disk.files()) {
    if (file.starts_with(kDamagedFile)) machine.disk.fail_reads(file);
  }
  EXPECT_EQ(machine.start(), Trust::kLost);
  EXPECT_EQ(machine.reboot(), Trust::kLost);
}

// It is then what it would be had it not started before the reboot: an old copy.
TEST(Incidents, ADiskThatCouldNotReadItsNoteThenIsAtBestUnproven) {
  for (const bool reboots : {false, true}) {
    Used machine;
    const SimulatedDisk::Image twin = machine.disk.copy();
    machine.start_without(machine.segments().back());
    SimulatedDisk::Image lost;
    machine.tamper([&](auto& image) { lost = std::exchange(image, twin); });
    machine.start();
    machine.append(1, hard_state_in(2));
    machine.tamper([&](auto& image) { image = lost; });
    for (const std::string& file : machine.disk.files()) {
      if (file.starts_with("incident-")) machine.disk.fail_reads(file);
    }
    EXPECT_EQ(machine.start(), Trust::kLost);
    if (reboots) {
      EXPECT_NE(machine.reboot(), Trust::kVerified);
    } else {
      EXPECT_EQ(machine.restart(), Trust::kLost);
    }
  }
}

// Every start follows a reboot, so no marker helps.
TEST(Incidents, NoSeriesOfReadErrorsAndCrashesBringsBackAnOlderPromise) {
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    Used machine(seed);
    const Entropy random = seeded(seed);
    std::uint64_t promised = 1;
    for (int step = 0; step < 8; ++step) {
      machine.cut_power();
      const std::vector<std::string> segments = machine.segments();
      for (const std::string& file : machine.disk.files()) {
        const bool matters = file == segments.back() || file.starts_with("incident-");
        if (random() % (matters ? 3 : 20) > 0) continue;
        machine.disk.fail_reads(file, random() % 3 == 0 ? kHeaderBytes : 0);
      }
      machine.start_and_fail_after(random() % 4 == 0 ? random() % 20 : 1000);
      if (!machine.storage) continue;
      const HardState& found = machine.recovered.hard_state;
      ASSERT_TRUE(found.trust == Trust::kLost || found.promised.number.value == promised) << seed;
      machine.disk.fail_after(1000);
      if (random() % 3 == 0) machine.append(1 + random() % 9, hard_state_in(++promised));
    }
  }
}

TEST(Incidents, ADiskThatWasVerifiedSinceNeedsNoLaterNoteToSaySo) {
  Used machine;
  machine.start_without(machine.segments().back());
  machine.append(1, hard_state_in(2));
  machine.cut_power();
  const SimulatedDisk::Image before = machine.disk.copy();
  machine.start_without(machine.segments().back());
  machine.tamper([&](auto& image) {
    std::erase_if(image, [&](const auto& file) {
      return file.first.starts_with("incident-") && !before.contains(file.first);
    });
  });
  EXPECT_EQ(machine.reboot(), Trust::kLost);
}

// The second start notes a name for the first one's verdict, and crashes. The third gives it
// another.
TEST(Incidents, NoOlderLogComesBackThoughAFileWasSetAsideUnderAnotherName) {
  bool older = false;
  for (std::size_t writes = 0; writes < 20; ++writes) {
    Used machine;
    machine.cut_power();
    ASSERT_EQ(machine.start_without(machine.segments().back()), Trust::kLost);
    machine.crash();
    const std::string verdict = machine.segments().back();
    for (const std::string& file : machine.disk.files()) {
      if (file.starts_with("incident-")) machine.disk.fail_reads(file);
    }
    machine.disk.fail_reads(verdict);
    machine.start_and_fail_after(writes);
    machine.crash();
    machine.disk.fail_reads(verdict);
    machine.start_without(machine.segments().back());
    older |= machine.reboot() != Trust::kLost && machine.last != Slot{30};
  }
  EXPECT_FALSE(older);
}

// The second start can read no header from after the first, and must still number its verdict above
// them all.
TEST(Incidents, NoOlderLogComesBackThoughACrashLeftOneOfTwoFilesInPlace) {
  bool older = false;
  for (std::size_t writes = 0; writes < 20; ++writes) {
    Used machine;
    machine.cut_power();
    ASSERT_EQ(machine.start_without(machine.segments()[1]), Trust::kLost);
    machine.append(9, hard_state_in(2));
    const Slot committed = machine.last;
    machine.cut_power();
    for (const std::string& file : machine.segments()) machine.disk.fail_reads(file);
    machine.start_and_fail_after(writes);
    older |= machine.reboot() != Trust::kLost && machine.last != committed;
  }
  EXPECT_FALSE(older);
}

// The WAL is one segment, which the lost run trims. A write to that file that is torn, with the old
// header left, would pass for a torn tail of the old WAL.
TEST(Incidents, NoOlderLogComesBackThoughThePowerFailsAsALostRunReusesAFile) {
  Machine machine;
  machine.append(2);
  machine.cut_power();
  const std::string only = machine.segments().back();
  const Bytes before = machine.disk.copy().at(only);
  machine.disk.fail_reads(machine.disk.files().back());  // A spare.
  ASSERT_EQ(machine.start(), Trust::kLost);
  machine.snapshot(machine.last = {40}, "fetched");
  for (int i = 0; i < 100 && machine.disk.copy().at(only) == before; ++i) {
    machine.append(1, kLostRun);
  }
  machine.tamper([&](auto& image) { image.at(only).replace(0, kSector, before, 0, kSector); });
  EXPECT_TRUE(machine.reboot() == Trust::kLost || machine.last == Slot{2});
}

TEST(Incidents, ADiskThatIsVerifiedReusesItsEarlierSegments) {
  Used machine;
  const std::string oldest = machine.segments().front();
  const Bytes before = machine.disk.copy().at(oldest);
  ASSERT_EQ(machine.start_without(machine.segments().back()), Trust::kLost);
  const auto go_on = [&](const HardState& hard_state) {
    for (int round = 0; round < 10; ++round) {
      machine.append(20, hard_state);
      machine.snapshot(machine.last, "state");
    }
  };
  go_on(kLostRun);
  EXPECT_TRUE(machine.disk.copy().at(oldest) == before);
  go_on(hard_state_in(2));
  EXPECT_FALSE(machine.disk.copy().at(oldest) == before);
}

// Any files are unreadable, any start is cut short, and lost runs write and trim.
TEST(Incidents, NoSeriesOfFaultsBringsBackAnOlderLog) {
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    Used machine(seed);
    const Entropy random = seeded(seed);
    HardState committed = hard_state_in(1);
    Slot end = machine.last;
    for (int step = 0; step < 12; ++step) {
      random() % 4 == 0 ? machine.crash() : machine.cut_power();
      const std::uint64_t in_eight = std::array{0, 0, 0, 1, 1, 4, 8}[random() % 7];
      for (const std::string& file : machine.disk.files()) {
        if (random() % 8 < in_eight) machine.disk.fail_reads(file, random() % 4 / 3 * kHeaderBytes);
      }
      machine.start_and_fail_after(random() % 2 == 0 ? random() % 30 : 1000);
      if (!machine.storage) continue;
      const HardState& found = machine.recovered.hard_state;
      if (found.trust != Trust::kLost) {
        ASSERT_EQ(std::pair(found.promised, machine.last), std::pair(committed.promised, end))
            << seed;
      }
      machine.disk.fail_after(1000);
      const bool votes = random() % 3 == 0;
      if (!votes && found.trust != Trust::kLost) continue;
      if (random() % 3 == 0) machine.snapshot(machine.last = machine.last + 1, "fetched");
      if (votes) committed = hard_state_in(committed.promised.number.value + 1);
      machine.append(random() % 30 + (votes ? 1 : 0), votes ? committed : kLostRun);
      if (!votes) continue;
      end = machine.last;
      if (random() % 2 == 0) machine.tamper(delete_set_aside_files);  // As the log advises.
    }
  }
}

}  // namespace
}  // namespace tidelock::storage
