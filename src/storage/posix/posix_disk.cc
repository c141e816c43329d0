#include "storage/posix/posix_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <thread>

#include "base/error.h"
#include "net/clock.h"
#include "storage/posix/journal_lane.h"
#include "storage/posix/marker_file.h"

namespace tidelock::storage {
namespace {

namespace fs = std::filesystem;

// Background writes are spread out while the journal is at work, since its syncs queue behind them.
constexpr std::uint64_t kBackgroundBytesPerSecond = 64 << 20;
constexpr Duration kJournalIdleAfter = 2ms;
constexpr off_t kReadAheadFactor = 4;
// A process that has just died keeps its lock until the kernel has finished its last write.
constexpr Duration kLockPatience = 2s;

net::Descriptor lock_directory(const fs::path& directory) {
  if (std::error_code error; !fs::exists(directory, error) && !error) {
    throw Error(
        "the data directory {} does not exist; mount its volume or correct `data`. Only if this "
        "replica's disk is gone for good, create the directory, and the replica copies the state "
        "from its peers",
        directory.string());
  }
  const std::string action = "open the data directory " + directory.string();
  net::Descriptor lock(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC), action);
  const Instant deadline = net::now() + kLockPatience;
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (net::now() > deadline) {
      throw Error("another process is using {}; stop it, or choose another data directory",
                  directory.string());
    }
    std::this_thread::sleep_for(2ms);
  }
  sync_directory(directory);  // A crashed process may have created a file and not synced its name.
  return lock;
}

net::Descriptor open_for_reading(const fs::path& path) {
  return {::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()};
}

}  // namespace

void make_directory(const fs::path& directory) {
  const fs::path absolute = fs::absolute(directory);
  std::error_code error;
  if (fs::exists(absolute, error)) return;
  make_directory(absolute.parent_path());
  fs::create_directory(absolute, error);
  if (error) throw Error("cannot create {}: {}", absolute.string(), error.message());
  sync_directory(absolute.parent_path());
}

struct PosixDisk::Parts {
  explicit Parts(Options given) : options(std::move(given)) {}

  WriteThread start(const char* name, Lane lane) {
    const auto pause = [this, lane](const DiskWrite& write) {
      const bool paced = lane == Lane::kPreparation || (lane == Lane::kSnapshot && !hurrying);
      Duration total = write.sync == Sync::kNothing ? 0ns : sync_delay.load();
      if (paced && net::now() - last_journal_write.load() < kJournalIdleAfter) {
        total += Duration(1s) * write.bytes.size() / kBackgroundBytesPerSecond;
      }
      return total;
    };
    return {name, options.directory, pause, progress};
  }

  WriteThread& background(Lane lane) { return lane == Lane::kSnapshot ? snapshot : preparation; }

  Options options;
  net::Descriptor lock = lock_directory(options.directory);
  MarkerFile marker{options.marker_directory, options.owner};
  net::Waker progress;
  std::atomic<Duration> sync_delay{};
  std::atomic<Instant> last_journal_write{};
  std::atomic<bool> hurrying = false;

  RingWriter ring{options.directory, lock, progress};
  WriteThread journal_thread = start("journal", Lane::kJournal);
  JournalLane journal{ring, journal_thread};
  WriteThread preparation = start("preparation", Lane::kPreparation);
  WriteThread snapshot = start("snapshot", Lane::kSnapshot);
};

PosixDisk::PosixDisk(Options options) : parts_(std::make_unique<Parts>(std::move(options))) {}

PosixDisk::~PosixDisk() = default;

const net::Waker& PosixDisk::progress() const { return parts_->progress; }

const std::string& PosixDisk::marker_problem() const { return parts_->marker.problem(); }

void PosixDisk::delay_syncs(Duration delay) { parts_->sync_delay = delay; }

std::string PosixDisk::name() const { return parts_->options.directory.string(); }

std::vector<std::string> PosixDisk::files() {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(parts_->options.directory)) {
    if (entry.is_regular_file()) names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

std::uint64_t PosixDisk::size(const std::string& file) {
  return fs::file_size(parts_->options.directory / file);
}

std::optional<Bytes> PosixDisk::read(const std::string& file, std::uint64_t offset,
                                     std::size_t size) {
  const net::Descriptor opened = open_for_reading(parts_->options.directory / file);
  const int fd = opened.get();
  const auto start = static_cast<off_t>(offset);
  const auto length = static_cast<off_t>(whole_pages(size));
  // The kernel's own read-ahead can be megabytes at once, which would hold up the journal.
  ::posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM);
  Bytes bytes(size, '\0');
  std::size_t filled = 0;
  while (filled < size) {
    const ssize_t got = ::pread(fd, &bytes[filled], size - filled, start + off_t(filled));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) return std::nullopt;
    if (got > 0) filled += got;
  }
  bytes.resize(filled);
  ::posix_fadvise(fd, start, length, POSIX_FADV_DONTNEED);
  ::posix_fadvise(fd, start + length, length * kReadAheadFactor, POSIX_FADV_WILLNEED);
  return bytes;
}

void PosixDisk::write_now(const DiskWrite& write) {
  FileWriter(parts_->options.directory).write(write);
}

void PosixDisk::rename(const std::string& file, const std::string& to) {
  const fs::path& directory = parts_->options.directory;
  if (std::rename((directory / file).c_str(), (directory / to).c_str()) != 0) {
    throw write_failure(directory / file, errno);
  }
  sync_directory(directory);
}

Ticket PosixDisk::submit(Lane lane, DiskWrite write) {
  if (lane != Lane::kJournal) return parts_->background(lane).submit(std::move(write));
  parts_->last_journal_write = net::now();
  return parts_->journal.submit(std::move(write), parts_->sync_delay.load() > 0ns);
}

Ticket PosixDisk::finished(Lane lane) {
  return lane == Lane::kJournal ? parts_->journal.finished() : parts_->background(lane).finished();
}

void PosixDisk::hurry_snapshots(bool on) { parts_->hurrying.store(on, std::memory_order_relaxed); }

std::optional<Marker> PosixDisk::marker() { return parts_->marker.get(); }

void PosixDisk::set_marker(const std::optional<Marker>& marker) { parts_->marker.set(marker); }

}  // namespace tidelock::storage
