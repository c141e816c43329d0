// For LD_PRELOAD: the disk is full once $GOOD_SYNCS calls of fsync() have succeeded.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

extern "C" int fsync(int fd) {
  static std::atomic<long> calls = 0;
  const char* good = std::getenv("GOOD_SYNCS");  // NOLINT(concurrency-mt-unsafe): nobody sets one.
  if (good == nullptr || calls++ < std::strtol(good, nullptr, 10)) {
    return static_cast<int>(::syscall(SYS_fsync, fd));
  }
  errno = ENOSPC;
  return -1;
}
