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
#include "net/clock.h"

namespace tidelock::storage {
namespace {

namespace fs = std::filesystem;

// A process that has just died keeps its lock until the kernel has finished its last write.
constexpr Duration kLockPatience = 2s;

net::Descriptor opened(int result, const fs::path& path) {
  if (result < 0 && errno == EACCES) {
    throw Error(
        "cannot open {}: {}; run the replica as the owner of its data directory, or `chown -R` the "
        "directory",
        path.string(), net::last_error());
  }
  return {result, "open " + path.string()};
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
  const Instant deadline = net::now() + kLockPatience;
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
      locked.st_dev == named.st_dev && locked.st_ino == named.st_ino) {
    return;
  }
  throw Error(
      "{} is no longer the directory that this process locked: a volume was mounted or unmounted "
      "there, or it was moved. What is there now was not touched; see that it is the right "
      "directory, and start again",
      path_.string());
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

int Directory::try_open(const std::string& file, int flags) const {
  return ::openat(descriptor_.get(), file.c_str(), flags | O_CLOEXEC, 0600);
}

net::Descriptor Directory::open(const std::string& file, int flags) const {
  const fs::path path = path_ / file;
  return opened(try_open(file, flags), path);
}

void Directory::rename(const std::string& file, const std::string& to) const {
  if (::renameat(descriptor_.get(), file.c_str(), descriptor_.get(), to.c_str()) != 0) {
    fail_to_write(file, errno);
  }
  sync();
}

void Directory::remove(const std::string& file) const {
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

void sync_directory(const fs::path& directory) {
  const std::string action = "sync " + directory.string();
  const net::Descriptor opened(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC), action);
  net::require(::fsync(opened.get()), action);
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
