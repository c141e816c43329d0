#include "storage/posix/file_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

namespace tidelock::storage {

void FileWriter::write(const DiskWrite& write) {
  const bool sync_each_write = write.sync == Sync::kThisWrite;
  if (write.file != file_ || sync_each_write != syncs_each_write_) {
    open(write.file, sync_each_write);
  }
  const int fd = descriptor_.get();
  const auto start = static_cast<off_t>(write.offset);
  const ByteView pages = buffer_.hold(write.bytes);
  const bool reaches_end = directory_.reaches_end(file_, start + std::ssize(pages));
  if (reaches_end) directory_.require_size(file_);
  // A hole reads back as zeros. So zeros are appended, which leaves a truncated file too short.
  set_appending(directory_.ends_at(file_, start) &&
                pages.find_first_not_of('\0') == ByteView::npos);
  off_t offset = start;
  ByteView rest = pages;
  while (!rest.empty()) {
    const ssize_t written = ::pwrite(fd, rest.data(), rest.size(), offset);
    if (written > 0) {
      rest.remove_prefix(written);
      offset += written;
    } else if (errno == EINVAL && (::fcntl(fd, F_GETFL) & O_DIRECT) != 0) {
      // This file system wants more than page alignment.
      ::fcntl(fd, F_SETFL, appending_ ? O_APPEND : 0);
    } else if (errno != EINTR) {
      directory_.fail_to_write(file_, errno);
    }
  }
  if (reaches_end) directory_.require_page_before(file_, start);
  directory_.note_write(file_, start, pages);
  if (appending_) directory_.require_size(file_);
  if (write.sync == Sync::kWholeFile) {
    if (::fdatasync(fd) != 0) directory_.fail_to_write(file_, errno);
    // After an earlier process's failed sync, the cache may hold pages that the disk does not.
    ::posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  }
  if (write.sync != Sync::kNothing && std::exchange(created_file_, false)) {
    directory_.sync();
  }
}

// NFS refuses O_APPEND beside O_DIRECT. A write then goes to its offset, which is the same place.
void FileWriter::set_appending(bool on) {
  if (on == appending_) return;
  const int fd = descriptor_.get();
  const int others = ::fcntl(fd, F_GETFL) & O_DIRECT;
  if (::fcntl(fd, F_SETFL, on ? others | O_APPEND : others) == 0) {
    appending_ = on;
  } else if (!on) {
    directory_.fail_to_write(file_, errno);
  }
}

void FileWriter::open(const std::string& file, bool sync_each_write) {
  file_ = file;
  syncs_each_write_ = sync_each_write;
  if (!directory_.has(file)) created_file_ = true;
  descriptor_ = directory_.open(file, O_WRONLY | O_CREAT | (sync_each_write ? O_DSYNC : 0));
  ::fcntl(descriptor_.get(), F_SETFL, O_DIRECT);  // If this is refused, we are only slower.
  appending_ = false;
}

}  // namespace tidelock::storage
