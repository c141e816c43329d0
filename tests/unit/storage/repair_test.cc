#include "unit/storage/mending.h"

namespace tidelock::storage {
namespace {

// Its entries have true digests, and each write has a higher promise than the last.
class Chained : public Machine {
 public:
  explicit Chained(std::uint64_t seed = 1, const Layout& layout = kTiny) : Machine(seed, layout) {
    for (int i = 0; i < 16; ++i) write(log.size(), 1 + i % 2);
  }

  void write(std::size_t keep, std::size_t count) {
    log.resize(keep);
    for (; count > 0; --count) {
      const nopaxos::Entry entry = nopaxos::Stamped{noise(500, ++views_ * 7)};
      const nopaxos::Prefix before =
          log.empty() ? nopaxos::Prefix{.birth = {1}} : log.back().prefix;
      log.push_back({before.extended_by(entry), entry});
    }
    hard_state = hard_state_in(++views_);
    write_to(wal(), hard_state, {keep},
             {log.begin() + static_cast<std::ptrdiff_t>(keep), log.end()});
    settle();
  }
  void damage_entry(std::size_t index) {
    const Bytes& batch = std::get<nopaxos::Stamped>(log.at(index).entry).batch;
    tamper([&](auto& image) {
      for (auto& [file, bytes] : image) {
        if (const std::size_t at = bytes.find(batch); at != Bytes::npos) bytes[at] ^= 1;
      }
    });
  }
  [[nodiscard]] bool has_everything() const {
    const auto is_same = [](const LoggedEntry& one, const LoggedEntry& other) {
      return one.prefix.mark == other.prefix.mark && one.entry == other.entry;
    };
    return std::ranges::equal(recovered.entries, log, is_same) &&
           recovered.hard_state.promised == hard_state.promised &&
           recovered.hard_state.last_normal == hard_state.last_normal;
  }

  std::vector<LoggedEntry> log;
  HardState hard_state;

 private:
  std::uint64_t views_ = 0;
};

TEST(Repair, ABadByteAnywhereIsMendedOrLeavesTheDiskLost) {
  Chained machine;
  const std::vector<std::string> segments = machine.segments();
  machine.crash();
  const SimulatedDisk::Image sound = machine.disk.copy();
  const std::optional<Marker> marker = machine.disk.marker();
  for (const std::string& file : segments) {
    const std::size_t used = sound.at(file).find_last_not_of('\0') + 1;
    for (std::size_t offset = 0; offset < used; offset += 7) {
      machine.tamper([&](auto& image) { (image = sound).at(file).at(offset) ^= 1; });
      machine.disk.set_marker(marker);
      ASSERT_EQ(machine.start(), Trust::kLost);
      if (mend(machine, machine.log)) {
        ASSERT_EQ(machine.restart(), Trust::kVerified) << file << " " << offset;
        ASSERT_TRUE(machine.has_everything()) << file << " " << offset;
      } else {
        // The last frame has two entries. The link of the frame before is needed to check it.
        ASSERT_TRUE(file == segments.back() && used - offset < 2000) << file << " " << offset;
        ASSERT_EQ(machine.restart(), Trust::kLost);
      }
    }
  }
}

TEST(Repair, NeedsTheEntryThatTheDiskHad) {
  Chained machine;
  machine.damage_entry(5);
  ASSERT_EQ(machine.start(), Trust::kLost);
  EXPECT_FALSE(mend(machine));
  Chained other;
  other.write(4, 20);
  EXPECT_FALSE(mend(machine, other.log));
  ASSERT_TRUE(mend(machine, machine.log));
  EXPECT_EQ(machine.reboot(), Trust::kUnproven);
  EXPECT_TRUE(machine.has_everything());
}

TEST(Repair, EntriesThatADamagedFrameReplacedDoNotComeBack) {
  Chained machine;
  machine.write(20, 4);
  machine.write(24, 1);
  machine.damage_entry(20);
  ASSERT_EQ(machine.start(), Trust::kLost);
  EXPECT_FALSE(mend(machine));
  ASSERT_TRUE(mend(machine, machine.log));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_TRUE(machine.has_everything());
}

// The log has the same length before and after the hole, and only the hole had its last digest.
TEST(Repair, ADigestFromBeforeTheDamageProvesNothing) {
  Chained machine;
  machine.write(23, 1);
  machine.write(24, 0);
  machine.damage_entry(23);
  ASSERT_EQ(machine.start(), Trust::kLost);
  EXPECT_FALSE(mend(machine, machine.log));
}

TEST(Repair, AnOldCopyWithAHoleStaysLost) {
  Chained machine;
  const SimulatedDisk::Image old = machine.disk.copy();
  machine.write(24, 1);
  machine.tamper([&](auto& image) { image = old; });
  machine.damage_entry(5);
  ASSERT_EQ(machine.start(), Trust::kLost);
  EXPECT_FALSE(mend(machine, machine.log));
  ASSERT_EQ(machine.reboot(), Trust::kLost);
  EXPECT_FALSE(mend(machine, machine.log));
}

TEST(Repair, AFileThatMayBeTheNewestSegmentLeavesTheDiskLost) {
  Chained machine;
  const std::string newest = machine.segments().back();
  machine.cut_power();
  machine.tamper([&](auto& image) { image.at(newest).replace(0, kSector, kSector, 'x'); });
  ASSERT_EQ(machine.start(), Trust::kLost);
  EXPECT_FALSE(mend(machine, machine.log));
}

TEST(Repair, AMissingSegmentIsAHole) {
  Chained machine;
  for (int i = 0; i < 20; ++i) machine.write(machine.log.size(), 1);
  const std::string second = machine.segments().at(1);
  machine.tamper([&](auto& image) { image.erase(second); });
  ASSERT_EQ(machine.start(), Trust::kLost);
  ASSERT_TRUE(mend(machine, machine.log));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_TRUE(machine.has_everything());
}

TEST(Repair, ASegmentThatCannotBeReadIsAHole) {
  Chained machine;
  for (int i = 0; i < 20; ++i) machine.write(machine.log.size(), 1);
  const std::string second = machine.segments().at(1);
  machine.crash();
  machine.disk.fail_reads(second, kPage);
  ASSERT_EQ(machine.start(), Trust::kLost);
  for (const std::string& file : machine.disk.files()) {
    if (file.starts_with("damaged-" + second)) machine.disk.fail_reads(file, kPage);
  }
  EXPECT_FALSE(mend(machine));
  ASSERT_TRUE(mend(machine, machine.log));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_TRUE(machine.has_everything());
}

// The scrub drops the segment, but cannot zero its header while the log's tail is read from it.
TEST(Repair, TheHeaderOfASegmentThatTheLogStillNeedsTakesNoPeer) {
  Chained machine;
  machine.storage->archive().retain({machine.log.size() - 1}, {UINT64_MAX});
  const std::string file = machine.segments().back();
  Bytes page = *machine.disk.read(file, 0, kPage);
  page.at(40) ^= 1;
  machine.disk.write_now({file, 0, page, Sync::kThisWrite});
  int alarms = 0;
  for (int step = 1; step <= 100; ++step) {
    alarms += machine.storage->scrub(Instant(step * 1h)) ? 1 : 0;
    const bool awaits_snapshot = alarms > 0 && !machine.snapshots().latest();
    machine.write(machine.log.size(), awaits_snapshot ? 1 : 0);
    if (!awaits_snapshot) continue;
    machine.snapshots().begin(machine.log.back().prefix);
    machine.snapshots().append("state");
    machine.snapshots().publish();
    machine.settle();
    machine.wal().trim({machine.log.size()});
  }
  ASSERT_EQ(alarms, 1);
  ASSERT_EQ(machine.restart(), Trust::kLost);
  ASSERT_TRUE(mend(machine));
  EXPECT_EQ(machine.restart(), Trust::kVerified);
  EXPECT_EQ(machine.recovered.hard_state.promised, machine.hard_state.promised);
}

TEST(Repair, AStopAtAnyWriteLeavesTheDiskMendedOrReadyToBe) {
  int finished = 0;
  for (std::uint64_t seed = 0; seed < 900; ++seed) {
    Chained machine(seed);
    machine.damage_entry(5);
    ASSERT_EQ(machine.start(), Trust::kLost);
    machine.settle();
    machine.disk.fail_after(seed % 10 + seed / 300 * 10);
    try {
      ASSERT_TRUE(mend(machine, machine.log));
      ++finished;
    } catch (const Error&) {
      // The process exits.
    }
    if ((seed % 20 < 10 ? machine.restart() : machine.reboot()) == Trust::kLost) {
      ASSERT_TRUE(mend(machine, machine.log)) << seed;
      ASSERT_NE(machine.restart(), Trust::kLost) << seed;
    }
    ASSERT_TRUE(machine.has_everything()) << seed;
  }
  EXPECT_GT(finished, 0) << "some of the last writes were never interrupted";
}

// The first segment after an incident goes on from before the hole, so no link shows its place.
TEST(Repair, MendsEveryHeaderThatWasWrittenAfterAnIncident) {
  Layout layout = kTiny;
  layout.segment_bytes = 16 * kPage;
  for (const bool is_admitted : {false, true}) {
    for (const std::size_t from_end : {1, 2}) {
      Chained machine(1, layout);
      machine.damage_entry(5);
      ASSERT_EQ(machine.start(), Trust::kLost);
      if (is_admitted) {
        machine.write(machine.recovered.entries.size(), 3);
      } else {
        ASSERT_TRUE(mend(machine, machine.log));
      }
      ASSERT_EQ(machine.restart(), Trust::kVerified);
      const std::vector<std::string> segments = machine.segments();
      machine.flip_bit(segments.at(segments.size() - from_end), 40);
      ASSERT_EQ(machine.start(), Trust::kLost);
      ASSERT_TRUE(mend(machine, machine.log)) << is_admitted << from_end;
      EXPECT_EQ(machine.restart(), Trust::kVerified);
      EXPECT_TRUE(machine.has_everything());
    }
  }
}

TEST(Repair, ABadByteInAMendedLogCostsOneEntry) {
  for (std::size_t index = 0; index < 24; ++index) {
    Chained machine;
    machine.damage_entry(5);
    ASSERT_EQ(machine.start(), Trust::kLost);
    ASSERT_TRUE(mend(machine, machine.log));
    ASSERT_EQ(machine.restart(), Trust::kVerified);
    machine.write(24, 1);
    machine.damage_entry(index);
    ASSERT_EQ(machine.start(), Trust::kLost);
    ASSERT_TRUE(mend(machine, {&machine.log[index], 1})) << index;
    EXPECT_EQ(machine.restart(), Trust::kVerified);
    EXPECT_TRUE(machine.has_everything());
  }
}

TEST(Repair, AMendedDiskCanBeMendedAgain) {
  Chained machine;
  for (const std::size_t index : {5, 9, 2}) {
    machine.damage_entry(index);
    ASSERT_EQ(machine.start(), Trust::kLost);
    ASSERT_TRUE(mend(machine, machine.log));
    ASSERT_EQ(machine.restart(), Trust::kVerified);
    ASSERT_TRUE(machine.has_everything());
    machine.write(machine.log.size(), 1);
    machine.write(machine.log.size(), 1);
  }
}

}  // namespace
}  // namespace tidelock::storage
