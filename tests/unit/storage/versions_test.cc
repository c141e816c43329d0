// Which format a disk is in, as its cluster is upgraded.
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

const nopaxos::ClusterConfig kFinalized{.version = nopaxos::kVersion2, .number = {1}};
// The same replica, started with a file whose limits have been edited.
constexpr Owner kEditedOwner{
    .cluster = {0xED}, .replica = kOwner.replica, .identity = kOwner.identity};

void begin_to_finalize(Machine& machine) {
  const Slot keep = machine.last;
  write_to(machine.wal(), hard_state_in(1), keep, {{{.mark = {++machine.last}}, kFinalized}});
}

nopaxos::ClusterVersion version_on_disk(Machine& machine) {
  return take_inventory(machine.disk, kOwner).version;
}

TEST(DiskVersions, StayAtVersion1UntilAConfigurationIsLogged) {
  Machine machine;
  machine.append(20);
  machine.snapshot({10}, Bytes(100, '\0'));
  machine.restart();
  EXPECT_EQ(version_on_disk(machine), nopaxos::kVersion1);
}

TEST(DiskVersions, NoPowerCutLeavesTheEntryOnADiskThatTheOldReleaseWouldOpen) {
  int kept = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Machine machine(seed);
    machine.append(1 + seed % 9);
    begin_to_finalize(machine);
    if (seed % 4 == 0) machine.settle();
    machine.cut_power();
    const nopaxos::ClusterVersion version = version_on_disk(machine);
    machine.start();
    if (machine.recovered.entries.back().entry != nopaxos::Entry(kFinalized)) continue;
    ++kept;
    EXPECT_EQ(version, nopaxos::kVersion2) << seed;
  }
  EXPECT_GE(kept, 50);
}

TEST(DiskVersions, OtherLimitsInTheFileAreRefusedOnlyWhileStateOfVersion1IsNeeded) {
  Machine machine;
  machine.append(3);
  begin_to_finalize(machine);
  machine.settle();
  machine.crash();
  const SimulatedDisk::Image before = machine.disk.copy();
  EXPECT_THROW(Storage(machine.disk, kEditedOwner, seeded(1), kTiny), Error);
  EXPECT_EQ(machine.disk.copy(), before);

  machine.start();
  Bytes snapshot;
  put_snapshot_config(snapshot, kFinalized);
  machine.snapshot(machine.last, snapshot);
  machine.crash();
  EXPECT_THROW(Storage(machine.disk, {{0xED}, kOwner.replica}, seeded(1), kTiny), Error);
  EXPECT_EQ(Storage(machine.disk, kEditedOwner, seeded(1), kTiny).take_recovered().hard_state.trust,
            Trust::kVerified);
}

}  // namespace
}  // namespace tidelock::storage
