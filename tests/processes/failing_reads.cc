// Preloaded into a replica, this makes reads of its WAL fail: with FAILING_READS=once only the
// first, and otherwise all. With FAILING_READS=everywhere, so do those of its probe.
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

bool is_named(int descriptor, const char* name) {
  std::array<char, 64> link{};
  std::array<char, 4096> path{};
  return std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor) > 0 &&
         ::readlink(link.data(), path.data(), path.size() - 1) > 0 &&
         std::strstr(path.data(), name) != nullptr;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  static std::atomic<bool> has_failed;
  const char* how = std::getenv("FAILING_READS");  // NOLINT(concurrency-mt-unsafe)
  const bool chosen =
      how != nullptr &&
      (is_named(descriptor, "/journal-000") ||
       (std::strcmp(how, "everywhere") == 0 && is_named(descriptor, "/last-read-error")));
  if (chosen && !(has_failed.exchange(true) && std::strcmp(how, "once") == 0)) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, descriptor, bytes, size, offset);
}
