// The system calls with which commands finish a file, for any file system that people keep one on.
// FAT and many network mounts have no hard links, fixed owners and modes, and no sync of a
// directory. Each function returns zero, or -1 and sets errno.
#pragma once

#include <sys/types.h>

namespace tidelock {

// As fsync(). A file system that has no such operation stores names in its own way.
[[nodiscard]] int fsync_directory(int directory);

// As fchown() and fchmod(), but they ask for no change that the file does not need.
[[nodiscard]] int set_owner(int file, uid_t user, gid_t group);
[[nodiscard]] int set_mode(int file, mode_t mode);

// Gives a finished draft the name `file`, or fails with EEXIST. The draft's own name may remain.
[[nodiscard]] int publish_without_replacing(const char* draft, const char* file);

}  // namespace tidelock
