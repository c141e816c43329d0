// Truncations that fall between a write's check and that write.
#include <gmock/gmock.h>

#include <thread>

#include "durability/durable_image.h"
#include "storage/posix/directory.h"
#include "storage/posix/posix_disk.h"
#include "storage/segment_pool.h"
#include "support/temp_folder.h"
#include "unit/storage/machine.h"

namespace tidelock::storage {
namespace {

class SpareSegment : public testing::Test {
 protected:
  static constexpr std::size_t kHalf = 32 * kPage;

  void begin_half_filled() {
    disk.reset();
    const PosixDisk::Options options{folder.path() / "replica", kOwner, "/proc"};
    std::filesystem::remove_all(options.directory);
    make_directory(options.directory);
    disk.emplace(options).write_now({"spare", 0, Bytes(kHalf, '\0'), Sync::kWholeFile});
  }

  void fill() {
    SegmentPool pool(*disk, {.segment_bytes = 2 * kHalf, .piece_bytes = kPage}, {"spare"});
    for (pool.offer("spare"); pool.spares().empty(); std::this_thread::yield()) pool.poll(1);
  }

  support::TempFolder folder;
  std::optional<PosixDisk> disk;
};

// A hole would read back as the zeros that it replaces.
TEST_F(SpareSegment, ThatIsTruncatedJustBeforeAWriteFailsTheDisk) {
  for (const std::size_t lost : {std::size_t{1}, kPage, kHalf / 2, kHalf}) {
    begin_half_filled();
    durability::truncate_at_next_write(lost);
    EXPECT_THAT([&] { fill(); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("spare was truncated")))
        << lost;
  }
}

TEST_F(SpareSegment, ThatHasBeenFilledTakesEachLaterWriteAtItsOffset) {
  begin_half_filled();
  fill();
  const Bytes page(kPage, 'x');
  const Ticket written = disk->submit(Lane::kPreparation, {"spare", kPage, page});
  while (disk->finished(Lane::kPreparation) < written) std::this_thread::yield();
  EXPECT_EQ(disk->size("spare"), 2 * kHalf);
  EXPECT_TRUE(disk->read("spare", 0, 2 * kHalf) ==
              Bytes(2 * kHalf, '\0').replace(kPage, kPage, page));
}

}  // namespace
}  // namespace tidelock::storage
