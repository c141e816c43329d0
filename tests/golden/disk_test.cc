// A data directory and a marker. Until an upgrade is finalized, this release must write the same
// bytes as the previous one, so that a replica can go back.
#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <random>

#include "golden/golden.h"
#include "golden/samples.h"
#include "storage/checksum.h"
#include "storage/posix/marker_file.h"
#include "storage/storage.h"
#include "support/simulated_disk.h"
#if GOLDEN_VERSION >= 2
#include "golden/version_2/samples.h"
#endif

namespace tidelock::storage {
namespace {

#if GOLDEN_VERSION >= 2
constexpr Owner kGoldenOwner{.cluster = {0xB1B2B3}, .replica = 2, .identity = {0xC1C2C3}};

Bytes snapshot_head() {
  Bytes head;
  nopaxos::put_snapshot_config(head, golden::sample_config());
  return head;
}
nopaxos::Entry second_entry() { return golden::sample_config(); }
void park(nopaxos::Wal& wal) { wal.set_vouchers(golden::kReached); }
#else
constexpr Owner kGoldenOwner{.cluster = {0xC1C2C3}, .replica = 2};

Bytes snapshot_head() { return {'\0'}; }
nopaxos::Entry second_entry() { return nopaxos::NoOp{}; }
void park(nopaxos::Wal& /*wal*/) {}  // Format 11 cannot say that a disk is parked.
#endif

constexpr Layout kSmallFiles{.segment_bytes = 3 * kPage,
                             .spare_segments = 1,
                             .usual_segments = 2,
                             .max_segments = 100,
                             .piece_bytes = kPage,
                             .max_queued_pieces = 4};
constexpr nopaxos::Slot kSnapshotSlot{2};

struct NamedFile {
  Bytes name;
  Bytes contents;
};

Entropy same_dice() {
  return [dice = std::make_shared<std::mt19937_64>(1)] { return (*dice)(); };
}

// It begins as a lease machine's snapshot does, and takes two pieces.
Bytes sample_snapshot() { return snapshot_head() + Bytes(5000, 's'); }

// Every kind of entry, and enough bytes for several segments.
std::vector<nopaxos::LoggedEntry> sample_log() {
  std::vector<nopaxos::Entry> entries{golden::kSession, second_entry()};
  for (char fill = 'a'; fill < 'm'; ++fill)
    entries.emplace_back(nopaxos::Stamped{Bytes(1300, fill)});
  entries.insert(entries.end(), {nopaxos::NoOp{}, nopaxos::Session{.number = {12}}});
  std::vector<nopaxos::LoggedEntry> log;
  nopaxos::Prefix prefix{.origin = golden::kHardState.origin};
  for (const auto& entry : entries) log.push_back({prefix = prefix.extended_by(entry), entry});
  return log;
}

Bytes write_disk(const Layout& layout) {
  SimulatedDisk disk(1);
  const Entropy dice = same_dice();
  format(disk, kGoldenOwner, dice);
  Storage storage(disk, kGoldenOwner, dice, layout);
  const auto settle = [&] {
    do {
      disk.finish_all();
      storage.poll();
    } while (!disk.busy_lanes().empty() || storage.snapshots().publishing());
  };
  const std::vector log = sample_log();
  const auto write = [&](std::size_t keep, std::size_t end) {
    std::vector<const nopaxos::LoggedEntry*> entries;
    for (std::size_t i = keep; i < end; ++i) entries.push_back(&log[i]);
    storage.wal().write(golden::kHardState, {keep}, entries);
    settle();
  };
  write(0, 5);
  write(3, 4);  // This drops two entries.
  storage.snapshots().begin(log[kSnapshotSlot.value - 1].prefix);
  storage.snapshots().append(sample_snapshot());
  storage.snapshots().publish();
  settle();
  storage.wal().trim(kSnapshotSlot);
  park(storage.wal());
  write(4, log.size());

  std::vector<NamedFile> files;
  for (const auto& [name, contents] : disk.copy()) files.push_back({name, contents});
  return wire::encode(files);
}

Bytes write_sample_disk() { return write_disk(kSmallFiles); }

void expect_recovered_whole(const Bytes& recorded_disk) {
  const auto files = wire::decode<std::vector<NamedFile>>(recorded_disk);
  SimulatedDisk::Image image;
  for (const auto& [name, contents] : files.value()) image[name] = contents;
  SimulatedDisk disk(1);
  disk.restore(image);
  Storage storage(disk, kGoldenOwner, same_dice(), kSmallFiles);

  const nopaxos::Recovered recovered = storage.take_recovered();
  nopaxos::HardState expected = golden::kHardState;
  expected.trust = nopaxos::Trust::kUnproven;  // There is no marker.
  EXPECT_TRUE(recovered.hard_state == expected) << storage.doubt();
#if GOLDEN_VERSION >= 2
  EXPECT_EQ(recovered.vouchers, golden::kReached);
  EXPECT_EQ(recovered.disk_version, nopaxos::ClusterVersion{GOLDEN_VERSION});
#endif
  const std::vector log = sample_log();
  ASSERT_GE(recovered.entries.size(), log.size() - kSnapshotSlot.value);
  EXPECT_EQ(recovered.entries.back().prefix.mark, log.back().prefix.mark);
  for (const auto& [prefix, entry] : recovered.entries) {
    EXPECT_TRUE(entry == log.at(prefix.mark.slot.value - 1).entry);
  }
  const auto snapshot = storage.snapshots().latest();
  ASSERT_NE(snapshot, nullptr);
  EXPECT_TRUE(snapshot->prefix() == log[kSnapshotSlot.value - 1].prefix);
  EXPECT_EQ(snapshot->read(0, snapshot->size()), sample_snapshot());
}

TEST(Golden, TheSameJournalAndSnapshotAreWritten) {
  EXPECT_TRUE(write_sample_disk() == golden::recorded("disk.bin", write_sample_disk));
}

TEST(Golden, TheJournalAndSnapshotAreRecoveredWhole) {
  expect_recovered_whole(golden::recorded("disk.bin", write_sample_disk));
}

#if GOLDEN_VERSION >= 2
// Another version of LZ4 may compress to other bytes. So this disk is read, and not compared.
TEST(Golden, ACompressedJournalAndSnapshotAreRecoveredWhole) {
  expect_recovered_whole(golden::recorded("disk-compressed.bin", [] {
    Layout large_state = kSmallFiles;
    large_state.usual_snapshot_bytes = 3000;
    return write_disk(large_state);
  }));
}
#endif

// The file is a struct's memory, with its padding. So it is read, and not compared.
TEST(Golden, TheMarkerIsRead) {
  const Marker marker{.write = {1},
                      .link = {2},
                      .promised = {3},
                      .generation = golden::kDisk,
                      .log = golden::kMarked};
  const MarkerFile::Unused note{.since = Instant(5ns), .file = 6};
  std::string pattern = "/dev/shm/tidelock-test-XXXXXX";
  const std::filesystem::path folder = ::mkdtemp(pattern.data());
  const absl::Cleanup remove_folder = [&] { remove_all(folder); };
  const auto path =
      folder / fmt::format("tidelock-0000000000c1c2c3-replica-2-user-{}", ::geteuid());
  const Bytes after_boot_id = golden::recorded("marker.bin", [&] {
    MarkerFile file(folder, kGoldenOwner);
    file.set(marker);
    file.note_unused(note);
    return golden::contents_of(path).substr(sizeof(std::uint64_t));
  });
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  constexpr std::uint64_t kReleasedLayout = 1;
  Bytes this_boot;
  wire::put_fixed(this_boot, checksum(boot_id, kReleasedLayout));
  std::ofstream(path, std::ios::binary) << this_boot << after_boot_id;
  permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);

  const MarkerFile file(folder, kGoldenOwner);
  EXPECT_EQ(wire::encode(file.get()), wire::encode(std::optional(marker))) << file.problem();
  EXPECT_EQ(wire::encode(file.unused()), wire::encode(std::optional(note)));
}

}  // namespace
}  // namespace tidelock::storage
