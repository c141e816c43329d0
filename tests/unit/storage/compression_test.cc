// The WAL and the snapshots of a large state are compressed, from cluster version 2 on.
#include "storage/frame.h"
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

constexpr std::size_t kUsualSnapshot = 10'000;

Layout scaling_early() {
  Layout layout = kTiny;
  layout.segment_bytes = 32 * kPage;
  layout.usual_snapshot_bytes = kUsualSnapshot;
  return layout;
}

// Some pieces of it shrink a lot, some a little, and some not at all.
Bytes patchy_state(nopaxos::ClusterVersion version, std::size_t size, std::uint64_t seed = 1) {
  Bytes state;
  nopaxos::put_snapshot_config(state, {.version = version});
  state += '\0';
  for (std::mt19937_64 random(seed); state.size() < size;) {
    state += noise(random() % 9000, random()) + Bytes(random() % 30'000, 'x');
  }
  state.resize(size);
  return state;
}

Found<SnapshotHeader> newest_snapshot(Machine& machine) {
  return take_inventory(machine.disk, kOwner).snapshots.found.back();
}

TEST(Compression, ALargeSnapshotShrinksAndEveryRangeComesBack) {
  Machine machine(1, scaling_early());
  std::mt19937_64 random(1);
  for (const std::size_t size : {400'000, 50 * 4088, 50 * 4088 + 1, 300, 100'000}) {
    const Bytes state = patchy_state(nopaxos::kVersion2, size, size);
    machine.snapshot({size}, state);
    EXPECT_LT(newest_snapshot(machine).header.table_at, kPage + size / 2 + kUsualSnapshot);
    EXPECT_GT(newest_snapshot(machine).header.table_at, 0);
    for (int run = 0; run < 2; ++run, machine.reboot()) {
      const auto snapshot = machine.snapshots().latest();
      ASSERT_EQ(snapshot->read(0, size), state);
      for (int i = 0; i < 100; ++i) {
        const std::size_t offset = random() % size;
        if (i > 50) snapshot->prefetch(offset, 5000);
        ASSERT_EQ(snapshot->read(offset, 5000), state.substr(offset, 5000));
      }
    }
  }
}

TEST(Compression, SmallSnapshotsAndThoseOfVersion1StayPlain) {
  Machine machine(1, scaling_early());
  machine.snapshot({1}, patchy_state(nopaxos::kVersion2, kUsualSnapshot));
  EXPECT_EQ(newest_snapshot(machine).header.table_at, 0);
  machine.snapshot({2}, patchy_state(nopaxos::kVersion1, 400'000));
  EXPECT_EQ(newest_snapshot(machine).header.table_at, 0);
  EXPECT_GT(machine.disk.size(newest_snapshot(machine).file), 400'000);
}

TEST(Compression, DamageToAPieceOrToTheTableIsFoundAtTheStart) {
  for (const int from_table : {-30'000, -1, 0, 9, 40}) {
    Machine machine(1, scaling_early());
    machine.snapshot({1}, patchy_state(nopaxos::kVersion2, 200'000));
    const auto [file, header] = newest_snapshot(machine);
    machine.flip_bit(file, header.table_at + from_table);
    EXPECT_EQ(machine.start(), Trust::kLost);
    EXPECT_THAT(machine.doubt(), HasSubstr(file + " is corrupt"));
  }
}

TEST(Compression, APowerCutAtAnyStepLeavesTheOldSnapshotOrTheNew) {
  const Bytes old_state = patchy_state(nopaxos::kVersion2, 30'000, 1);
  const Bytes new_state = patchy_state(nopaxos::kVersion2, 90'000, 2);
  int published_runs = 0;
  for (std::uint64_t steps = 0; steps < 60; ++steps) {
    Machine machine(steps, scaling_early());
    machine.append(2);
    machine.snapshot({1}, old_state);
    machine.disk.hold_reads();
    machine.snapshots().begin({.mark = {.slot = {2}}});
    machine.snapshots().append(old_state);  // This draft is dropped while it is being compressed.
    machine.snapshots().begin({.mark = {.slot = {2}}});
    machine.snapshots().append(new_state);
    EXPECT_FALSE(machine.snapshots().ready());
    machine.snapshots().publish();
    for (std::uint64_t step = 0; step < steps; ++step, machine.storage->poll()) {
      if (step % 2 == 0 && machine.disk.has_reads()) machine.disk.finish_next_read();
      if (step % 2 == 1) machine.disk.finish_next(Lane::kSnapshot);
    }
    const bool published = !machine.snapshots().publishing();
    published_runs += published ? 1 : 0;
    ASSERT_EQ(machine.reboot(), Trust::kUnproven) << machine.doubt();
    const Bytes found = machine.snapshots().latest()->read(0, 90'000).value();
    EXPECT_TRUE(found == new_state || (found == old_state && !published));
  }
  EXPECT_GT(published_runs, 5);
  EXPECT_LT(published_runs, 55);
}

TEST(Compression, AFrameShrinksToAThirdAtMostAndNoiseStaysAsItIs) {
  for (const Bytes& batch : {Bytes(1000, 'x'), noise(1000, 1)}) {
    const LoggedEntry logged = entry_at({1}, batch);
    Bytes entries;
    put_entry(entries, logged);
    Bytes plain;
    Bytes packed;
    put_frame(plain, {7}, {9}, {}, entries);
    put_frame(packed, {7}, {9}, {}, entries, /*compress=*/true);
    if (batch.starts_with("xxxx")) {
      EXPECT_LT(packed.size(), plain.size() / 2);
      EXPECT_GT(packed.size(), entries.size() / 3);
    } else {
      EXPECT_EQ(packed, plain);
    }
    const std::optional<Frame> frame = get_frame(packed, {7}, {9});
    ASSERT_TRUE(frame && frame->entries.size() == 1 && frame->size == packed.size());
    EXPECT_TRUE(frame->entries[0].entry == logged.entry);
  }
}

// Returns the space that the same entries take in the WAL, once they have all come back.
std::uint64_t wal_space_at(nopaxos::ClusterVersion version, std::size_t snapshot_size) {
  Machine machine(1, scaling_early());
  std::vector<LoggedEntry> log{entry_at({1}, "first")};
  if (version > nopaxos::kVersion1) log[0].entry = nopaxos::ClusterConfig{.version = version};
  write_to(machine.wal(), hard_state_in(1), {}, log);
  machine.snapshot({1}, patchy_state(version, snapshot_size));
  for (std::mt19937_64 random(1); log.size() < 2000; machine.settle()) {
    const std::size_t keep = log.size();
    for (auto count = 1 + random() % (random() % 8 == 0 ? 400 : 5); count > 0; --count) {
      log.push_back(entry_at({log.size() + 1}, noise(300, random()) + Bytes(700, 'x')));
    }
    write_to(machine.wal(), hard_state_in(1), {keep}, {&log[keep], &log.back() + 1});
  }
  const std::uint64_t used = machine.wal().space().used;
  EXPECT_NE(machine.reboot(), Trust::kLost);
  EXPECT_EQ(machine.last.value, log.size());
  machine.storage->archive().retain({1}, {UINT64_MAX});
  for (const LoggedEntry& logged : std::span(log).subspan(1)) {
    const LoggedEntry* found = machine.storage->archive().find(logged.prefix.mark.slot).logged;
    EXPECT_TRUE(found != nullptr && found->entry == logged.entry);
  }
  return used;
}

TEST(Compression, OnlyALargeStatesWalAtVersion2Shrinks) {
  EXPECT_GT(wal_space_at(nopaxos::kVersion1, 50'000), 2'000'000);
  EXPECT_GT(wal_space_at(nopaxos::kVersion2, 5000), 2'000'000);
  EXPECT_LT(wal_space_at(nopaxos::kVersion2, 50'000), 1'200'000);
}

}  // namespace
}  // namespace tidelock::storage
