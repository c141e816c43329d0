#include "storage/posix/posix_disk.h"

#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include <array>
#include <bit>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "net/clock.h"
#include "storage/file_header.h"
#include "storage/posix/marker_file.h"
#include "unit/storage/machine.h"
#include "wire/codec.h"

namespace tidelock::storage {
namespace {

namespace fs = std::filesystem;

class RealDisk : public testing::Test {
 protected:
  static fs::path new_folder(const fs::path& parent) {
    std::string name = parent / "tidelock-test-XXXXXX";
    return ::mkdtemp(name.data());
  }

  RealDisk() {
    make_directory(options.directory);
    PosixDisk fresh(options);
    format(fresh, kOwner, entropy);
  }
  ~RealDisk() override {
    stop();
    fs::remove_all(data);
    fs::remove_all(markers);
  }

  void stop() {
    storage.reset();
    disk.reset();
  }
  Trust restart() {
    stop();
    storage.emplace(disk.emplace(options), kOwner, entropy, kTiny);
    recovered = storage->take_recovered();
    return recovered.hard_state.trust;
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
  [[nodiscard]] fs::path marker_file() const { return fs::directory_iterator(markers)->path(); }

  fs::path data = new_folder(fs::temp_directory_path());
  fs::path markers = new_folder("/dev/shm");
  PosixDisk::Options options{data / "new" / "replica", kOwner, markers};
  Entropy entropy = seeded(1);
  std::optional<PosixDisk> disk;
  std::optional<Storage> storage;
  nopaxos::Recovered recovered;
  Slot last;
};

TEST_F(RealDisk, KeepsEntriesSnapshotsAndTrustAcrossARestart) {
  EXPECT_EQ(restart(), Trust::kUnproven);
  for (const std::uint64_t count : {1, 40, 2}) append(count);
  storage->snapshots().begin({.mark = {.slot = {5}}});
  storage->snapshots().append(noise(50'000, 2));
  storage->snapshots().publish();
  wait_until([&] { return !storage->snapshots().publishing(); });

  EXPECT_EQ(restart(), Trust::kVerified);
  EXPECT_EQ(disk->marker_problem(), "");
  EXPECT_EQ(recovered.entries.size(), 43);
  EXPECT_EQ(storage->snapshots().latest()->read(0, 50'000), noise(50'000, 2));
}

TEST_F(RealDisk, IsForOneProcessAtATime) {
  restart();
  EXPECT_THAT([&] { PosixDisk{options}; }, fails_saying("another process is using"));
  options.directory = data / "copy";
  make_directory(options.directory);
  EXPECT_THAT([&] { PosixDisk{options}; }, fails_saying("already running"));
}

TEST_F(RealDisk, StartsWhileTheMemoryOfADeadPredecessorLingers) {
  restart();
  const pid_t memory = ::fork();
  if (memory == 0) {
    ::closefrom(0);
    ::_exit(::raise(SIGSTOP));
  }
  ::waitpid(memory, nullptr, WUNTRACED);
  stop();
  fs::remove_all(options.directory);  // Or its lock would make the successor wait.
  make_directory(options.directory);
  EXPECT_NO_THROW(restart());
  ::kill(memory, SIGKILL);
  ::waitpid(memory, nullptr, 0);
}

TEST_F(RealDisk, AMissingDirectoryIsAnErrorAndAnEmptyOneIsLost) {
  fs::remove_all(options.directory);
  EXPECT_THAT([&] { restart(); }, fails_saying("does not exist; mount its volume"));
  EXPECT_FALSE(fs::exists(options.directory));

  make_directory(options.directory);
  EXPECT_EQ(restart(), Trust::kLost);
}

TEST_F(RealDisk, TouchesNothingInADirectoryThatTookItsPath) {
  restart();
  const std::vector<std::string> before = disk->files();
  const fs::path moved = data / "moved";
  fs::rename(options.directory, moved);
  make_directory(options.directory);

  EXPECT_EQ(disk->files(), before);
  EXPECT_EQ(disk->read("journal-000", 0, 8), "TIDELOCK");
  EXPECT_THAT(
      [&] {
        disk->write_now({"new", 0, "bytes", Sync::kWholeFile});
      },
      fails_saying("no longer the directory"));
  disk->rename("new", "newer");
  EXPECT_EQ(disk->size("newer"), kPage);
  disk->remove("newer");
  for (const Lane lane : {Lane::kPreparation, Lane::kSnapshot}) {
    const std::string file = fmt::format("lane-{}", static_cast<int>(lane));
    disk->submit(lane, {file, 0, "bytes", Sync::kThisWrite});
    while (!fs::exists(moved / file) && fs::is_empty(options.directory)) std::this_thread::yield();
  }
  const auto poll_for_ever = [&] {
    for (;; std::this_thread::sleep_for(1ms)) storage->poll();
  };
  EXPECT_THAT(poll_for_ever, fails_saying("no longer the directory"));
  EXPECT_THAT([&] { storage->poll(); }, fails_saying("no longer the directory"));
  stop();
  EXPECT_TRUE(fs::is_empty(options.directory));
}

// The WAL writes to "log", and "idle" is like a snapshot or an earlier segment.
class Tampering : public RealDisk {
 protected:
  void begin() {
    restart();
    for (const char* file : {"log", "idle"}) {
      disk->write_now({file, 0, Bytes(kPages * kPage, '\0'), Sync::kWholeFile});
    }
    write_page();
  }
  void write_page() {
    const std::uint64_t offset = pages % kPages * kPage;
    const Ticket written =
        disk->submit(Lane::kWal, {"log", offset, noise(kPage, ++pages), Sync::kThisWrite});
    while (disk->finished(Lane::kWal) < written) std::this_thread::yield();
  }
  void write_for(Duration time, Duration pause = 20ms) {
    for (const Instant end = net::now() + time; net::now() < end;) {
      write_page();
      std::this_thread::sleep_for(pause);
    }
  }
  void shell(const std::string& command) {
    const std::string line =
        fmt::format("cd {} && mkdir -p ../aside && {}", options.directory.string(), command);
    ASSERT_EQ(std::system(line.c_str()), 0);  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
  }
  void expect_failure(const std::string& message) {
    EXPECT_THAT([&] { write_for(5s); }, fails_saying(message));
  }

  static constexpr std::uint64_t kPages = 512;
  std::uint64_t pages = 0;
};

TEST_F(Tampering, AFileThatIsDeletedMovedOrReplacedFailsTheDisk) {
  for (const char* file : {"log", "idle"}) {
    for (const char* command :
         {"rm $F", "cp $F ../aside; rm $F; cp ../aside/$F .", "mv $F ../aside",
          "mv $F ../aside; cp -a ../aside/$F .", "ln -f $F ../aside; rm $F"}) {
      SCOPED_TRACE(fmt::format("{}: {}", file, command));
      begin();
      shell(fmt::format("F={}; {}", file, command));
      expect_failure(fmt::format("{} was deleted, moved or replaced", file));
    }
  }
}

TEST_F(Tampering, AFileThatIsTruncatedFailsTheDisk) {
  for (const char* file : {"log", "idle"}) {
    begin();
    shell(fmt::format("truncate -s -4096 {}", file));
    expect_failure(fmt::format("{} was truncated", file));
  }
}

// With no spare segment at hand, the WAL takes a new file, which grows with each write.
class GrowingFile : public Tampering {
 protected:
  void append_page(Lane lane) {
    const std::uint64_t offset = grown++ * kPage;
    // Less than a page, so none is read back.
    const Ticket written = disk->submit(lane, {"grows", offset, "bytes", Sync::kThisWrite});
    while (disk->finished(lane) < written) std::this_thread::yield();
  }
  void grow_and_truncate(Lane lane) {
    begin();
    shell("rm -f grows");
    for (grown = 0; grown < 8;) append_page(lane);
    fs::resize_file(options.directory / "grows", 4 * kPage);
  }

  std::uint64_t grown = 0;
};

TEST_F(GrowingFile, ThatIsTruncatedFailsTheDisk) {
  grow_and_truncate(Lane::kWal);
  expect_failure("grows was truncated");
}

// The next write would restore the size, and leave a hole.
TEST_F(GrowingFile, ThatIsTruncatedTakesNoFurtherWrite) {
  for (const Lane lane : {Lane::kWal, Lane::kSnapshot}) {
    grow_and_truncate(lane);
    EXPECT_THAT([&] { append_page(lane); }, fails_saying("grows was truncated"));
  }
}

// This is what a truncation leaves if it falls between a write's check and that write.
TEST_F(GrowingFile, ThatIsTruncatedJustBeforeAWriteFailsTheDisk) {
  begin();
  for (grown = 0; grown < 8;) append_page(Lane::kSnapshot);
  const fs::path file = options.directory / "grows";
  const std::uintmax_t size = fs::file_size(file);
  fs::resize_file(file, 4 * kPage);
  fs::resize_file(file, size);
  EXPECT_THAT([&] { append_page(Lane::kSnapshot); }, fails_saying("truncated"));
}

// The WAL writes its last page again, which mends that page alone. One byte leaves no hole.
TEST_F(GrowingFile, ThatLosesOneByteJustBeforeItsLastPageIsWrittenAgainFailsTheDisk) {
  const auto write = [&](std::uint64_t page, std::size_t size) {
    const Ticket written =
        disk->submit(Lane::kWal, {"grows", page * kPage, Bytes(size, 'x'), Sync::kThisWrite});
    while (disk->finished(Lane::kWal) < written) std::this_thread::yield();
  };
  for (const bool prepared : {false, true}) {
    begin();
    shell("rm -f grows");
    if (prepared) disk->write_now({"grows", 0, Bytes(4 * kPage, '\0'), Sync::kWholeFile});
    write(0, 2 * kPage + 10);
    write(2, 20);
    const fs::path file = options.directory / "grows";
    fs::resize_file(file, 2 * kPage - 1);
    fs::resize_file(file, 4 * kPage);
    EXPECT_THAT([&] { write(2, kPage + 30); }, fails_saying("truncated")) << prepared;
  }
}

TEST_F(Tampering, AnOlderCopyWrittenOverTheWalFailsTheDisk) {
  begin();
  shell("cp log ../aside");
  write_for(1500ms);
  shell("dd if=../aside/log of=log conv=notrunc bs=1M status=none");
  expect_failure("log was overwritten");
}

TEST_F(Tampering, CopyingFilesAndRemovingOthersIsHarmlessAndSoIsReuse) {
  begin();
  disk->write_now({"corrupt", 0, "bytes", Sync::kWholeFile});
  disk->rename("corrupt", "damaged");
  shell("cp -a * ../aside; ln log ../link; touch notes; rm damaged");
  write_for(200ms);
  shell("rm notes");
  for (int reuse = 0; reuse < 30; ++reuse) {
    pages += kPages - pages % kPages;
    write_for(50ms, 1ms);
  }
}

TEST_F(RealDisk, RefusesAnotherFormatUntouched) {
  restart();
  append(40);
  stop();
  // The format's number follows the magic and the checksum.
  const fs::path file = options.directory / "journal-001";
  Bytes body = disk.emplace(options).read(file.filename(), 0, kHeaderBytes)->substr(16);
  body[0] = disk_format(nopaxos::kLatestVersion + 1);
  Bytes header = "TIDELOCK";
  wire::put_fixed(header, checksum(body, 0));
  std::fstream(file) << header << body;

  const auto contents = [&] {
    std::map<std::string, std::optional<Bytes>> all;
    for (const std::string& name : disk->files()) all[name] = disk->read(name, 0, disk->size(name));
    return all;
  };
  const auto before = contents();
  EXPECT_THAT([&] { restart(); }, fails_saying(options.directory.string() + " is in format"));
  EXPECT_THAT([&] { restart(); }, fails_saying("Run the release that wrote it"));
  EXPECT_TRUE(contents() == before);
}

TEST_F(RealDisk, SetsADamagedFileAside) {
  std::ofstream(options.directory / "snapshot-000") << "not a header";
  EXPECT_EQ(restart(), Trust::kLost);
  EXPECT_FALSE(fs::exists(options.directory / "snapshot-000"));
  EXPECT_THAT(disk->files().front(), testing::StartsWith("damaged-snapshot-000"));
  EXPECT_EQ(disk->read(disk->files().front(), 0, 100), "not a header");
}

TEST_F(RealDisk, IgnoresAMarkerFromAnotherBoot) {
  restart();
  append(1);
  stop();
  std::fstream(marker_file()) << "old boot";
  EXPECT_EQ(restart(), Trust::kUnproven);
  append(1);
  EXPECT_EQ(restart(), Trust::kVerified);
}

// As logind does when the replica's user logs out.
TEST_F(RealDisk, PutsBackAMarkerThatWasDeletedAndKeepsItCurrent) {
  restart();
  append(1);
  fs::remove_all(markers);
  const Instant deadline = net::now() + 30s;
  while ((!fs::exists(markers) || fs::is_empty(markers)) && net::now() < deadline) {
    storage->poll();
    std::this_thread::sleep_for(10ms);
  }
  append(1);
  const std::optional<Marker> latest = disk->marker();
  EXPECT_THROW(MarkerFile(markers, kOwner), Error);  // It is locked again.
  stop();
  EXPECT_EQ(MarkerFile(markers, kOwner).get().value().link, latest.value().link);
  EXPECT_EQ(restart(), Trust::kVerified);
}

TEST_F(RealDisk, LeavesAMarkerThatAnotherProcessMadeAfterTheDeletion) {
  restart();
  append(1);
  stop();
  {
    MarkerFile first(markers, kOwner);
    ASSERT_TRUE(first.get());
    fs::remove_all(markers);
    ASSERT_FALSE(MarkerFile(markers, kOwner).get());
    first.restore_if_deleted(net::now());
  }
  EXPECT_FALSE(MarkerFile(markers, kOwner).get());
}

// deb9149 wrote this boot's checksum, a version, and two places of a write and a link each.
TEST_F(RealDisk, TakesNoMarkerOfAnEarlierLayoutAndLeavesNone) {
  restart();
  append(1);
  stop();
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const std::array<std::uint64_t, 6> old{checksum(boot_id, 0), 2, 1000, 1, 999, 2};
  const auto bytes = std::bit_cast<std::array<char, sizeof old>>(old);
  std::ofstream(marker_file()).write(bytes.data(), bytes.size());

  EXPECT_EQ(restart(), Trust::kUnproven);
  append(1);
  EXPECT_EQ(restart(), Trust::kVerified);
  std::array<char, sizeof old> now{};
  std::ifstream(marker_file()).read(now.data(), now.size());
  EXPECT_NE(std::bit_cast<decltype(old)>(now)[0], old[0]);  // deb9149 sees another boot.
}

TEST_F(RealDisk, IgnoresAMarkerThatOthersCouldHaveChanged) {
  for (const fs::path& exposed : {marker_file(), markers}) {
    restart();
    append(1);
    fs::permissions(exposed, fs::perms::others_write, fs::perm_options::add);
    EXPECT_EQ(restart(), Trust::kUnproven);
    EXPECT_THAT(disk->marker_problem(), HasSubstr("another user"));
    fs::permissions(exposed, fs::perms::others_write, fs::perm_options::remove);
  }
}

TEST_F(RealDisk, KeepsNoMarkerWhereItMightOutliveAReboot) {
  struct statfs system {};
  ASSERT_EQ(::statfs(data.c_str(), &system), 0);
  if (system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "the temporary folder is memory-backed";
  options.marker_directory = data;
  restart();
  append(1);
  EXPECT_EQ(restart(), Trust::kUnproven);
  EXPECT_THAT(disk->marker_problem(), HasSubstr("not on tmpfs"));
}

TEST_F(RealDisk, ASlowDiskHoldsBackItsSyncs) {
  restart();
  disk->delay_syncs(50ms);
  const Instant start = std::chrono::steady_clock::now();
  append(1);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 50ms);
}

TEST_F(RealDisk, AFailedSyncIsAnErrorAndPublishesNothing) {
  restart();
  append(5);
  fs::create_symlink("/dev/null", options.directory / "snapshot-000");  // Writes work; syncs fail.
  nopaxos::SnapshotStore& snapshots = storage->snapshots();
  snapshots.begin({.mark = {.slot = last}});
  snapshots.append("state");
  snapshots.publish();

  EXPECT_THAT([&] { wait_until([&] { return !snapshots.publishing(); }); },
              fails_saying("cannot vote without its disk"));
  EXPECT_EQ(snapshots.latest(), nullptr);
}

TEST_F(RealDisk, AFullDiskIsAnErrorThatSaysWhatToDo) {
  restart();
  append(5);
  const nopaxos::WriteNumber before = storage->wal().synced();
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit one_page{kPage, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &one_page);
  const auto outcome = testing::Value([&] { append(1); }, fails_saying("make room"));
  ::setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_TRUE(outcome);
  EXPECT_EQ(storage->wal().synced(), before);
  EXPECT_EQ(restart(), Trust::kVerified);
}

}  // namespace
}  // namespace tidelock::storage
