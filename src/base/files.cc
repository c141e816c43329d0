#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

namespace tidelock {

int fsync_directory(int directory) {
  return ::fsync(directory) == 0 || errno == EINVAL || errno == ENOTSUP ? 0 : -1;
}

int set_owner(int file, uid_t user, gid_t group) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return -1;
  return status.st_uid == user && status.st_gid == group ? 0 : ::fchown(file, user, group);
}

int set_mode(int file, mode_t mode) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return -1;
  return (status.st_mode & ACCESSPERMS) == mode ? 0 : ::fchmod(file, mode);
}

// No one call does this everywhere: FAT has no link(), and NFS no RENAME_NOREPLACE. Without links
// the name is taken by an empty file first, which a crash just then would leave behind.
int publish_without_replacing(const char* draft, const char* file) {
  if (::link(draft, file) == 0) return 0;
  if (errno != EPERM && errno != ENOTSUP && errno != ENOSYS) return -1;
  const int placeholder = ::open(file, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (placeholder < 0) return -1;
  ::close(placeholder);
  if (std::rename(draft, file) == 0) return 0;
  const int reason = errno;
  ::unlink(file);
  errno = reason;
  return -1;
}

}  // namespace tidelock
