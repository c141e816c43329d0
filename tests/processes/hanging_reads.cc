// Preloaded into a replica, this makes the next read by one of its disk threads hang, as on a hard
// NFS mount, once the file $HANGING_READS exists. It deletes that file to say that it has.
#undef _FORTIFY_SOURCE  // Which would define pread() inline.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  const char* trigger = std::getenv("HANGING_READS");  // NOLINT(concurrency-mt-unsafe)
  if (trigger != nullptr && ::gettid() != ::getpid() && ::unlink(trigger) == 0) {
    while (true) ::syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
  }
  return ::syscall(SYS_pread64, descriptor, bytes, size, offset);
}
