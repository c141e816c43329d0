#include "durability/durable_image.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>
#include <utility>

#include "base/bytes.h"

namespace tidelock::durability {
namespace {

namespace fs = std::filesystem;

struct Name {
  ino_t inode = 0;
  bool is_directory = false;
};

std::mutex mutex;
std::map<ino_t, Bytes> contents;
std::map<ino_t, std::map<std::string, Name>> listings;
std::map<ino_t, int> held_open;
std::atomic<int> submitted = 0;
std::atomic<std::uintmax_t> to_truncate = 0;

fs::path path_of(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

Name look_up(const fs::path& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return {status.st_ino, S_ISDIR(status.st_mode)};
}

// A later file with the same inode number would seem to have this one's contents.
Name keep_from_reuse(int fd) {
  const Name name = look_up(path_of(fd));
  if (!held_open.contains(name.inode)) {
    held_open[name.inode] = ::open(path_of(fd).c_str(), O_PATH | O_CLOEXEC);
  }
  return name;
}

void note_write(int fd, ByteView bytes, std::size_t offset) {
  if ((::fcntl(fd, F_GETFL) & O_DSYNC) == 0) return;
  const std::lock_guard lock(mutex);
  Bytes& durable = contents[keep_from_reuse(fd).inode];
  durable.resize(std::max(durable.size(), offset + bytes.size()));
  durable.replace(offset, bytes.size(), bytes);
}

void note_sync(int fd) {
  const std::lock_guard lock(mutex);
  const Name synced = keep_from_reuse(fd);
  if (synced.is_directory) {
    auto& listing = listings[synced.inode] = {};
    for (const fs::directory_entry& entry : fs::directory_iterator(path_of(fd))) {
      listing[entry.path().filename()] = look_up(entry);
    }
  } else {
    std::ostringstream bytes;
    bytes << std::ifstream(path_of(fd)).rdbuf();
    contents[synced.inode] = bytes.str();
  }
}

void write_out(Name name, const fs::path& copy) {
  if (!name.is_directory) return void(std::ofstream(copy) << contents[name.inode]);
  fs::create_directories(copy);
  for (const auto& [entry, inner] : listings[name.inode]) write_out(inner, copy / entry);
}

}  // namespace

void copy_what_is_durable(const fs::path& directory, const fs::path& copy) {
  const std::lock_guard lock(mutex);
  write_out(look_up(directory), copy);
}

void forget_all_syncs() {
  const std::lock_guard lock(mutex);
  contents.clear();
  listings.clear();
  for (const auto& [inode, fd] : std::exchange(held_open, {})) ::close(fd);
}

void truncate_at_next_write(std::uintmax_t lost_bytes) { to_truncate = lost_bytes; }

int ring_writes() { return submitted; }

extern "C" {

ssize_t __real_pwrite(int fd, const void* bytes, size_t size, off_t offset);
int __real_fsync(int fd);
int __real_fdatasync(int fd);
int __real_io_uring_submit(io_uring* ring);

ssize_t __wrap_pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (const std::uintmax_t lost = to_truncate.exchange(0)) {
    fs::resize_file(path_of(fd), fs::file_size(path_of(fd)) - lost);
  }
  const ssize_t written = __real_pwrite(fd, bytes, size, offset);
  if (written > 0) note_write(fd, ByteView(static_cast<const char*>(bytes), written), offset);
  return written;
}

int __wrap_fsync(int fd) {
  note_sync(fd);
  return __real_fsync(fd);
}

int __wrap_fdatasync(int fd) {
  note_sync(fd);
  return __real_fdatasync(fd);
}

int __wrap_io_uring_submit(io_uring* ring) {
  for (unsigned next = ring->sq.sqe_head; next != ring->sq.sqe_tail; ++next) {
    const io_uring_sqe& write = ring->sq.sqes[next & ring->sq.ring_mask];
    note_write(write.fd, {reinterpret_cast<const char*>(write.addr), write.len}, write.off);
    ++submitted;
  }
  return __real_io_uring_submit(ring);
}

}  // extern "C"

}  // namespace tidelock::durability
