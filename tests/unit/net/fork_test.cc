#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "net/host_port.h"

namespace tidelock::net {
namespace {

TEST(ForkGuard, AChildInheritsNoLockFromALookup) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a child can inherit the sanitizer's own locks";
#endif
  const HostPort name = HostPort::parse("localhost:7");
  const auto keep_looking_up = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_FALSE(name.try_resolve_all().empty());
  };
  const std::jthread one(keep_looking_up);
  const std::jthread other(keep_looking_up);
  for (int forks = 0; forks < 3000; ++forks) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      ::alarm(30);
      ::_exit(name.try_resolve_all().empty() ? 1 : 0);
    }
    int status = -1;
    ASSERT_EQ(::waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0) << "after " << forks << " forks";
  }
}

}  // namespace
}  // namespace tidelock::net
