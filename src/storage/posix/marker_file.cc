#include "storage/posix/marker_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "storage/checksum.h"

namespace tidelock::storage {
namespace {

constexpr mode_t kWritableByOthers = S_IWGRP | S_IWOTH;
constexpr Duration kLookInterval = 250ms;

// Raise it with any change to Contents or Marker. Releases that had no such number used zero.
constexpr std::uint64_t kLayout = 1;

// To a release with another layout, in either direction, the marker is one from another boot.
std::uint64_t this_boot_and_layout() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  if (id.empty()) throw Error("the kernel does not say which boot this is");
  return checksum(id, kLayout);
}

net::Descriptor open_folder_of(const std::filesystem::path& path) {
  std::error_code ignored;  // Opening it will say what is wrong.
  if (std::filesystem::create_directories(path.parent_path(), ignored)) {
    std::filesystem::permissions(path.parent_path(), std::filesystem::perms::owner_all, ignored);
  }
  net::Descriptor folder(::open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC),
                         "open its directory");
  struct statfs system {};
  net::require(::fstatfs(folder.get(), &system), "examine its file system");
  if (system.f_type != TMPFS_MAGIC) throw Error("it is not on tmpfs, so it might outlive a reboot");
  struct stat status {};
  net::require(::fstat(folder.get(), &status), "examine its directory");
  if ((status.st_uid != 0 && status.st_uid != ::geteuid()) ||
      ((status.st_mode & kWritableByOthers) != 0 && (status.st_mode & S_ISVTX) == 0)) {
    throw Error("another user could replace it");
  }
  return folder;
}

net::Descriptor open_trusted(const std::filesystem::path& path) {
  const net::Descriptor folder = open_folder_of(path);
  struct stat status {};
  net::Descriptor file(::openat(folder.get(), path.filename().c_str(),
                                O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600),
                       "open it");
  net::require(::fstat(file.get(), &status), "examine it");
  if (status.st_uid != ::geteuid() || (status.st_mode & kWritableByOthers) != 0) {
    throw Error("another user could write to it");
  }
  return file;
}

// Whether nothing but the boot's name was ever written to it.
bool is_blank(const net::Descriptor& file) {
  std::array<std::uint64_t, 32> words{};
  return ::pread(file.get(), words.data(), sizeof words, sizeof(std::uint64_t)) >= 0 &&
         words == decltype(words){};
}

// The release of cluster version 1 names the marker after the limits too. One file has both names,
// so that a replica stays verified when it is upgraded or goes back.
void share_with_version_1(const std::filesystem::path& path, const std::filesystem::path& older) {
  if (path == older) return;
  if (::access(path.c_str(), F_OK) == 0) {
    // A start under wrong limits has linked a blank file, which must not hide the real one.
    std::error_code unknown;
    if (!exists(older, unknown) || equivalent(path, older, unknown)) return;
    const net::Descriptor ours = open_trusted(path);
    if (::flock(ours.get(), LOCK_EX | LOCK_NB) != 0 || !is_blank(ours)) return;
    net::require(::unlink(path.c_str()), "unlink it");
  }
  open_trusted(older);
  if (::link(older.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    throw Error("cannot link it: {}", net::last_error());
  }
}

}  // namespace

// A new marker goes into the place that is not current, so a crash leaves the old one or the new.
struct MarkerFile::Contents {
  std::uint64_t boot;                  // This and `version` have the same places in every layout.
  std::atomic<std::uint64_t> version;  // Zero if there is no marker.
  std::array<Marker, 2> places;
  std::atomic<std::int64_t> unused;  // The time of `init`, until it is first verified. Then zero.
  std::uint64_t unused_file;
};

MarkerFile::MarkerFile(const std::filesystem::path& directory, const Owner& owner) {
  // The name leaves out the data directory, so that a copy of it elsewhere is judged as well.
  const auto path_for = [&](ClusterId cluster) {
    return directory / fmt::format("tidelock-{:016x}-replica-{}-user-{}", cluster.value,
                                   owner.replica, ::geteuid());
  };
  path_ = path_for(owner.identity);
  older_path_ = path_for(owner.cluster);
  bool held_by_another = false;
  try {
    share_with_version_1(path_, older_path_);
    lock_ = open_trusted(path_);
    held_by_another = ::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0;
    // Opened again, since a mapping keeps the lock of its descriptor, and a dead process's mappings
    // last for as long as anyone, such as `ps`, is looking at its memory.
    if (!held_by_another) load(open_trusted(path_));
  } catch (const Error& error) {
    problem_ = fmt::format("the marker {} is not used, so every restart will be like a reboot: {}",
                           path_.string(), error.what());
  }
  if (held_by_another) {
    throw Error("replica {} of this cluster is already running on this machine", owner.replica);
  }
}

MarkerFile::~MarkerFile() {
  if (contents_ != nullptr) ::munmap(contents_, sizeof(Contents));
}

MarkerFile::Contents* MarkerFile::map(const net::Descriptor& file) {
  static_assert(sizeof(Contents) == 176, "another layout needs another kLayout");
  // Allocating it now turns a full tmpfs into an error, and not into a signal later.
  net::require(::fallocate(file.get(), 0, 0, sizeof(Contents)), "allocate it");
  void* mapped =
      ::mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapped == MAP_FAILED) throw Error("cannot map it: {}", net::last_error());
  return static_cast<Contents*>(mapped);
}

void MarkerFile::load(const net::Descriptor& file) {
  const std::uint64_t boot = this_boot_and_layout();
  contents_ = map(file);
  if (contents_->boot != boot) {
    contents_->version = 0;  // First, since the other fields may lie in another layout's marker.
    set(std::nullopt);
    contents_->boot = boot;
  }
}

void MarkerFile::restore_if_deleted(Instant now) {
  if (contents_ == nullptr || now < next_look_) return;
  next_look_ = now + kLookInterval;
  struct stat status {};
  if (::fstat(lock_.get(), &status) != 0 || status.st_nlink > 0) return;
  try {
    restore();
  } catch (const Error&) {
    return;  // The next look tries again. Until then a restart is like a reboot, which is safe.
  }
}

// The new file is whole and locked before it has a name, and it never replaces another process's.
void MarkerFile::restore() {
  net::Descriptor lock(
      ::openat(open_folder_of(path_).get(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600), "make it");
  net::require(::flock(lock.get(), LOCK_EX | LOCK_NB), "lock it");
  const std::string unnamed = fmt::format("/proc/self/fd/{}", lock.get());
  Contents* fresh = map({::open(unnamed.c_str(), O_RDWR | O_CLOEXEC), "open it"});
  std::memcpy(static_cast<void*>(fresh), contents_, sizeof(Contents));
  const auto name = [&](const std::filesystem::path& path) {
    return ::linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
  };
  if (name(path_)) {
    if (older_path_ != path_) name(older_path_);
    std::swap(contents_, fresh);
    lock_ = std::move(lock);
  }
  ::munmap(fresh, sizeof(Contents));
}

std::optional<Marker> MarkerFile::get() const {
  if (contents_ == nullptr || contents_->version == 0) return std::nullopt;
  return contents_->places[contents_->version % 2];
}

void MarkerFile::set(const std::optional<Marker>& marker) {
  if (contents_ == nullptr) return;
  contents_->unused.store(0, std::memory_order_relaxed);
  const std::uint64_t version = marker ? contents_->version + 1 : 0;
  if (marker) contents_->places[version % 2] = *marker;
  contents_->version = version;
}

void MarkerFile::note_unused(const Unused& note) {
  if (contents_ == nullptr) return;
  contents_->unused_file = note.file;
  contents_->unused = note.since.time_since_epoch().count() | 1;
}

std::optional<MarkerFile::Unused> MarkerFile::unused() const {
  if (contents_ == nullptr || contents_->unused == 0) return std::nullopt;
  return Unused{Instant(Duration(contents_->unused.load())), contents_->unused_file};
}

}  // namespace tidelock::storage
