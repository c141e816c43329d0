#include "base/files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cerrno>

namespace tidelock {
namespace {

TEST(Files, ADirectoryThatCannotBeSyncedIsNoFailure) {
  const int directory = ::open("/proc", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  ASSERT_EQ(::fsync(directory), -1);
  EXPECT_EQ(fsync_directory(directory), 0);
  ::close(directory);
  EXPECT_EQ(fsync_directory(-1), -1);
  EXPECT_EQ(errno, EBADF);
}

}  // namespace
}  // namespace tidelock
