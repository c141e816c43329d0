#include "storage/posix/directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>
#include <thread>

#include "base/error.h"
#include "base/files.h"
#include "net/clock.h"
#include "storage/checksum.h"

namespace tidelock::storage {
namespace {

namespace fs = std::filesystem;

// A process that has just died keeps its lock until the kernel has finished its last write.
constexpr Duration kLockTimeout = 2s;

net::Descriptor opened(int result, const fs::path& path) {
  if (result < 0 && errno == EACCES) {
    throw Error(
        "cannot open {}: {}; run the replica as the owner of its data directory, or `chown -R` the "
        "directory",
        path.string(), net::last_error());
  }
  return {result, "open " + path.string()};
}

bool is_same_file(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

}  // namespace

Directory::Directory(fs::path path) : path_(std::move(path)) {
  if (std::error_code error; !fs::exists(path_, error) && !error) {
    throw Error(
        "the data directory {} does not exist; mount its volume or correct `data`. Only if this "
        "replica's disk is gone for good, create the directory, and the replica copies the state "
        "from its peers",
        path_.string());
  }
  descriptor_ = opened(::open(path_.c_str(), O_DIRECTORY | O_CLOEXEC), path_);
  const Instant deadline = net::now() + kLockTimeout;
  while (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (net::now() > deadline) {
      throw Error("another process is using {}; stop it, or choose another data directory",
                  path_.string());
    }
    std::this_thread::sleep_for(2ms);
  }
  sync();  // A crashed process may have created a file and not synced its name.
}

// The open descriptor keeps the inode's number from being reused.
void Directory::require_in_place() const {
  struct stat locked {};
  struct stat named {};
  if (::fstat(descriptor_.get(), &locked) == 0 && ::stat(path_.c_str(), &named) == 0 &&
      is_same_file(locked, named)) {
    return;
  }
  throw Error(
      "{} is no longer the directory that this process locked: a volume was mounted or unmounted "
      "there, or it was moved. What is there now was not touched; see that it is the right "
      "directory, and start again",
      path_.string());
}

// The writers must not wait for this, so the lock is held only to copy one file's record.
void Directory::require_files_in_place() const {
  for (auto next = written_after({}); next; next = written_after(next->first)) {
    const auto& [file, written] = *next;
    struct stat ours {};
    struct stat named {};
    const bool in_place = ::fstat(written.descriptor->get(), &ours) == 0 &&
                          ::fstatat(descriptor_.get(), file.c_str(), &named, 0) == 0 &&
                          is_same_file(ours, named);
    if (in_place && named.st_size >= written.size) continue;
    const std::lock_guard again(mutex_);
    const auto now = written_.find(file);  // We may just have renamed or removed it ourselves.
    if (now == written_.end() || now->second.descriptor != written.descriptor) continue;
    fail_as_changed(file, in_place ? "truncated" : "deleted, moved or replaced");
  }
}

std::optional<std::pair<std::string, Directory::Written>> Directory::written_after(
    const std::string& file) const {
  const std::lock_guard lock(mutex_);
  const auto found = written_.upper_bound(file);
  if (found == written_.end()) return std::nullopt;
  return *found;
}

// A file that is known already keeps its first inode, so that a replacement is noticed.
void Directory::remember(const std::string& file, int descriptor) const {
  if (known(file).descriptor) return;
  struct stat status {};
  net::require(::fstat(descriptor, &status), "examine " + file);
  const auto copy =
      std::make_shared<net::Descriptor>(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "open " + file);
  const std::lock_guard lock(mutex_);
  written_.try_emplace(file, Written{copy, status.st_size});
}

void Directory::note_write(const std::string& file, off_t offset, ByteView pages) const {
  const off_t end = offset + std::ssize(pages);
  pages.remove_prefix(pages.size() - std::min(pages.size(), 2 * kPage));
  const std::lock_guard lock(mutex_);
  const auto found = written_.find(file);
  if (found == written_.end() || pages.empty()) return;
  found->second.size = std::max(found->second.size, end);
  for (; !pages.empty(); pages.remove_prefix(kPage)) {
    const off_t page_end = end - off_t(pages.size() - kPage);
    found->second.last_pages[page_end / kPage % 2] = {page_end,
                                                      checksum(pages.substr(0, kPage), 0)};
  }
}

Directory::Written Directory::known(const std::string& file) const {
  const std::lock_guard lock(mutex_);
  const auto found = written_.find(file);
  return found == written_.end() ? Written{} : found->second;
}

bool Directory::reaches_end(const std::string& file, off_t end) const {
  return end >= known(file).size;
}

bool Directory::ends_at(const std::string& file, off_t offset) const {
  const Written written = known(file);
  return written.descriptor && written.size == offset;
}

void Directory::require_size(const std::string& file) const {
  const Written written = known(file);
  struct stat status {};
  if (written.descriptor && ::fstat(written.descriptor->get(), &status) == 0 &&
      status.st_size < written.size) {
    fail_as_changed(file, "truncated");
  }
}

// A truncation takes the end of the file, so it has zeroed that page's end, if it took anything.
void Directory::require_page_before(const std::string& file, off_t offset) const {
  const Page page = known(file).last_pages[offset / kPage % 2];
  if (page.end != offset) return;
  PageBuffer buffer;
  const std::optional<ByteView> found = read_page(file, offset - off_t{kPage}, buffer);
  if (!found || checksum(*found, 0) == page.checksum) return;
  require_files_in_place();
  fail_as_changed(file, "overwritten or truncated");
}

std::optional<ByteView> Directory::read_page(const std::string& file, off_t offset,
                                             PageBuffer& buffer) const {
  const int opened = try_open(file, O_RDONLY);
  if (opened < 0) return std::nullopt;
  const net::Descriptor descriptor(opened, "open " + file);
  // A cached page would slow the WAL's next write.
  ::fcntl(descriptor.get(), F_SETFL, O_DIRECT);
  const std::span<char> page = buffer.room(kPage);
  const ssize_t got = ::pread(descriptor.get(), page.data(), kPage, offset);
  if (got < 0) return std::nullopt;
  return ByteView(page.data(), got);
}

void Directory::forget(const std::string& file) const {
  const std::lock_guard lock(mutex_);
  written_.erase(file);
}

std::vector<std::string> Directory::files() const {
  dirent** entries = nullptr;
  const int count = ::scandirat(descriptor_.get(), ".", &entries, nullptr, nullptr);
  net::require(count, "list " + path_.string());
  std::vector<std::string> names;
  for (int i = 0; i < count; ++i) {
    // An entry that cannot be examined is listed, or a damaged directory could pass for empty.
    struct stat status {};
    if (::fstatat(descriptor_.get(), entries[i]->d_name, &status, 0) != 0 ||
        S_ISREG(status.st_mode)) {
      names.emplace_back(entries[i]->d_name);
    }
    std::free(entries[i]);
  }
  std::free(static_cast<void*>(entries));
  std::ranges::sort(names);
  return names;
}

bool Directory::has(const std::string& file) const {
  return ::faccessat(descriptor_.get(), file.c_str(), F_OK, 0) == 0;
}

std::optional<std::uint64_t> Directory::identity(const std::string& file) const {
  struct stat status {};
  if (::fstatat(descriptor_.get(), file.c_str(), &status, 0) != 0) return std::nullopt;
  return checksum(fmt::format("{}.{}", status.st_ctim.tv_sec, status.st_ctim.tv_nsec),
                  status.st_ino);
}

int Directory::try_open(const std::string& file, int flags) const {
  const int opened = ::openat(descriptor_.get(), file.c_str(), flags | O_CLOEXEC, 0600);
  if (opened >= 0 && (flags & O_ACCMODE) != O_RDONLY) remember(file, opened);
  return opened;
}

net::Descriptor Directory::open(const std::string& file, int flags) const {
  const fs::path path = path_ / file;
  return opened(try_open(file, flags), path);
}

void Directory::rename(const std::string& file, const std::string& to) const {
  forget(file);
  if (::renameat(descriptor_.get(), file.c_str(), descriptor_.get(), to.c_str()) != 0) {
    fail_to_write(file, errno);
  }
  sync();
}

void Directory::remove(const std::string& file) const {
  forget(file);
  if (::unlinkat(descriptor_.get(), file.c_str(), 0) != 0) fail_to_write(file, errno);
  sync();
}

void Directory::sync() const {
  const std::string action = "sync " + path_.string();
  net::require(::fsync(descriptor_.get()), action);
}

void Directory::fail_to_write(const std::string& file, int error_number) const {
  throw Error(
      "cannot write {}: {}; a replica cannot vote without its disk, so make room on it or replace "
      "it, and start the replica again",
      (path_ / file).string(), std::system_category().message(error_number));
}

void Directory::fail_as_changed(const std::string& file, std::string_view how) const {
  throw Error("{} was {} while in use; leave the files alone, and start the replica again",
              (path_ / file).string(), how);
}

void sync_directory(const fs::path& directory) {
  const std::string action = "sync " + directory.string();
  const net::Descriptor opened(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC), action);
  net::require(fsync_directory(opened.get()), action);
}

void make_directory(const fs::path& directory) {
  const fs::path absolute = fs::absolute(directory);
  std::error_code error;
  if (fs::exists(absolute, error)) return;
  make_directory(absolute.parent_path());
  fs::create_directory(absolute, error);
  if (error) throw Error("cannot create {}: {}", absolute.string(), error.message());
  sync_directory(absolute.parent_path());
}

}  // namespace tidelock::storage
