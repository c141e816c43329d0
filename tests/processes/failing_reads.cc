// Preloaded into a replica, this makes reads of its journal fail: with FAILING_READS=once only the
// first, and otherwise all.
#undef _FORTIFY_SOURCE  // Which would define pread() inline.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace {

bool is_journal(int descriptor) {
  std::array<char, 64> link{};
  std::array<char, 4096> path{};
  return std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor) > 0 &&
         ::readlink(link.data(), path.data(), path.size() - 1) > 0 &&
         std::strstr(path.data(), "/journal-000") != nullptr;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  static std::atomic<bool> has_failed;
  const char* how = std::getenv("FAILING_READS");  // NOLINT(concurrency-mt-unsafe)
  if (how != nullptr && is_journal(descriptor) &&
      !(has_failed.exchange(true) && std::strcmp(how, "once") == 0)) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, descriptor, bytes, size, offset);
}
