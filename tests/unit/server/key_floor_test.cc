#include "server/replica/key_floor.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/error.h"
#include "storage/posix/posix_disk.h"
#include "support/temp_folder.h"

namespace tidelock::server {
namespace {

// As when a replica ran on an empty directory before its cluster was restored under new keys.
TEST(KeyFloors, BindOnlyTheClusterThatSetThem) {
  const support::TempFolder folder;
  storage::PosixDisk disk({.directory = folder.path(), .marker_directory = folder.path()});
  const seal::Keyring first = seal::Keyring::generate();
  seal::Keyring second = first;
  second.add_key();
  second.use_newest_key();
  second.drop_older_keys();

  KeyFloor floor(disk, first);
  floor.follow(second);
  while (!floor.covers(second)) std::this_thread::sleep_for(1ms);
  EXPECT_THROW(KeyFloor(disk, first), Error);
  EXPECT_NO_THROW(KeyFloor(disk, seal::Keyring::generate()));
}

}  // namespace
}  // namespace tidelock::server
