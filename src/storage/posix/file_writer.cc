#include "storage/posix/file_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tidelock::storage {

void FileWriter::write(const DiskWrite& write) {
  const bool sync_each_write = write.sync == Sync::kThisWrite;
  if (write.file != file_ || sync_each_write != syncs_each_write_) {
    open(write.file, sync_each_write);
  }
  const int fd = descriptor_.get();
  auto offset = static_cast<off_t>(write.offset);
  for (ByteView rest = buffer_.hold(write.bytes); !rest.empty();) {
    const ssize_t written = ::pwrite(fd, rest.data(), rest.size(), offset);
    if (written > 0) {
      rest.remove_prefix(written);
      offset += written;
    } else if (errno == EINVAL && (::fcntl(fd, F_GETFL) & O_DIRECT) != 0) {
      ::fcntl(fd, F_SETFL, 0);  // This file system wants more than page alignment.
    } else if (errno != EINTR) {
      throw write_failure(directory_ / file_, errno);
    }
  }
  if (write.sync == Sync::kWholeFile) {
    if (::fdatasync(fd) != 0) throw write_failure(directory_ / file_, errno);
    // After an earlier process's failed sync, the cache may hold pages that the disk does not.
    ::posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  }
  if (write.sync != Sync::kNothing && std::exchange(created_file_, false)) {
    sync_directory(directory_);
  }
}

void FileWriter::open(const std::string& file, bool sync_each_write) {
  file_ = file;
  syncs_each_write_ = sync_each_write;
  const std::filesystem::path path = directory_ / file;
  if (::access(path.c_str(), F_OK) != 0) created_file_ = true;
  const int flags = O_WRONLY | O_CREAT | O_CLOEXEC | (sync_each_write ? O_DSYNC : 0);
  descriptor_ = net::Descriptor(::open(path.c_str(), flags, 0600), "open " + path.string());
  ::fcntl(descriptor_.get(), F_SETFL, O_DIRECT);  // If this is refused, we are only slower.
}

Error write_failure(const std::filesystem::path& file, int error_number) {
  return Error(
      "cannot write {}: {}; a replica cannot vote without its disk, so make room on it or replace "
      "it, and start the replica again",
      file.string(), std::system_category().message(error_number));
}

void sync_directory(const std::filesystem::path& directory) {
  const std::string action = "sync " + directory.string();
  const net::Descriptor opened(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC), action);
  net::require(::fsync(opened.get()), action);
}

}  // namespace tidelock::storage
