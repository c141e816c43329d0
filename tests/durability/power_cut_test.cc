// The real disk code, judged by the flags and syncs that it gives the kernel. Killing a process
// cannot show a missing sync, because the kernel keeps what the process wrote.
#include <fstream>
#include <sstream>

#include "admin/founding/init.h"
#include "admin/local/local_cluster.h"
#include "durability/durable_image.h"
#include "storage/posix/directory.h"
#include "storage/posix/posix_disk.h"
#include "support/temp_folder.h"
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

namespace fs = std::filesystem;

class PowerCut : public testing::Test {
 protected:
  PowerCut() {
    durability::forget_all_syncs();
    make_directory(options_in(folder.path()).directory);
    format(disk.emplace(options_in(folder.path())), kOwner, entropy);
    restart();
  }

  // No marker can be kept under /proc, as after a reboot.
  static PosixDisk::Options options_in(const fs::path& root) {
    return {root / "new" / "replica", kOwner, "/proc"};
  }

  void restart() {
    storage.reset();
    storage.emplace(disk.emplace(options_in(folder.path())), kOwner, entropy, kTiny);
  }

  void wait_until(const std::function<bool()>& done) {
    net::Poller poller;
    poller.watch(disk->progress().fd());
    for (storage->poll(); !done(); storage->poll()) {
      poller.wait_until(kNever);
      disk->progress().clear();
    }
  }

  void append(std::uint64_t count) {
    const Slot keep = last;
    std::vector<LoggedEntry> entries;
    while (entries.size() < count) entries.push_back(entry_at(++last, noise(1000, 1)));
    const auto write = write_to(storage->wal(), hard_state_in(1), keep, entries);
    wait_until([&] { return storage->wal().synced() == write; });
  }

  void publish_snapshot() {
    snapshot = noise(50'000, last.value);
    storage->snapshots().begin({.mark = {.slot = last}});
    storage->snapshots().append(snapshot);
    storage->snapshots().publish();
    wait_until([&] { return !storage->snapshots().publishing(); });
  }

  void expect_that_all_survives() {
    const support::TempFolder copy;
    durability::copy_what_is_durable(folder.path(), copy.path());
    PosixDisk survivor(options_in(copy.path()));
    Storage found(survivor, kOwner, entropy, kTiny);
    const nopaxos::Recovered recovered = found.take_recovered();
    EXPECT_EQ(recovered.hard_state.trust, Trust::kUnproven) << found.doubt();
    EXPECT_EQ(recovered.entries.size(), last.value);
    const auto latest = found.snapshots().latest();
    EXPECT_TRUE((latest ? latest->read(0, latest->size()) : "") == snapshot);
  }

  support::TempFolder folder;
  Entropy entropy = seeded(1);
  std::optional<PosixDisk> disk;
  std::optional<Storage> storage;
  Slot last;
  Bytes snapshot;
};

TEST_F(PowerCut, SparesEveryWriteThatWentThroughTheRing) {
  for (const std::uint64_t count : {1, 1, 3, 40, 1}) {
    append(count);
    expect_that_all_survives();
  }
  if (durability::ring_writes() == 0) GTEST_SKIP() << "this machine has no io_uring or no O_DIRECT";
}

TEST_F(PowerCut, SparesEveryWriteOfTheWalsThread) {
  disk->delay_syncs(1ns);  // Which only the thread can do.
  for (const std::uint64_t count : {1, 1, 3, 40, 1}) {
    append(count);
    expect_that_all_survives();
  }
}

TEST_F(PowerCut, SparesAPublishedSnapshotInANewFileOrAReusedOne) {
  for (int snapshots = 0; snapshots < 3; ++snapshots) {
    append(1);
    publish_snapshot();
    expect_that_all_survives();
  }
}

// A replica votes for what it finds, though the process before it may have died before its sync.
TEST_F(PowerCut, SparesWhatARestartFound) {
  append(20);
  publish_snapshot();
  storage.reset();
  disk.reset();
  durability::forget_all_syncs();
  for (const fs::path& above : {folder.path(), folder.path() / "new"}) sync_directory(above);
  restart();
  expect_that_all_survives();
}

std::map<fs::path, Bytes> files_under(const fs::path& root) {
  std::map<fs::path, Bytes> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    std::ostringstream bytes;
    if (entry.is_regular_file()) bytes << std::ifstream(entry.path()).rdbuf();
    files[entry.path().lexically_relative(root)] = bytes.str();
  }
  return files;
}

TEST(PowerCutAfterInit, SparesTheConfigurationTheKeysAndTheDisks) {
  durability::forget_all_syncs();
  const support::TempFolder folder;
  const auto survives = [&] {
    const support::TempFolder copy;
    durability::copy_what_is_durable(folder.path(), copy.path());
    return files_under(copy.path()) == files_under(folder.path());
  };
  config::Config config = server::LocalCluster::scratch_config(folder.path() / "new");
  config.replicas[0].marker_directory = "/proc";

  server::create_config(folder.path() / "new" / "tidelock.toml", config);
  EXPECT_TRUE(survives());
  server::count_tokens_above(folder.path() / "new" / "tidelock.toml", 1000);
  EXPECT_TRUE(survives());
  server::create_cluster_key(config);
  EXPECT_TRUE(survives());
  server::create_disk(config, 0);
  EXPECT_TRUE(survives());
}

}  // namespace
}  // namespace tidelock::storage
