#include "bench/history/archive.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <future>

#include "bench/load/ring.h"
#include "unit/bench/notebook.h"
#include "wire/codec.h"

namespace tidelock::bench {
namespace {

std::vector<Operation> all_in(const Archive& archive) {
  std::vector<Operation> all;
  for (const Shelf shelf : archive.shelves(Shelf::Section::kNames)) {
    std::ranges::copy(archive.read<Operation>(shelf), std::back_inserter(all));
  }
  std::ranges::sort(all, {}, &Operation::client);
  return all;
}

TEST(Archive, GivesBackEveryRecordAsItWas) {
  std::vector<Operation> records;
  for (int i = 0; i < 20'000; ++i) {
    const int sent = i * 7919 % 100'000;  // They are not filed in the order of time.
    records.push_back({.began = at(sent - i % 3),
                       .sent = at(sent),
                       .answered = i % 5 == 0 ? kNever : at(sent + 2),
                       .believed_until = i % 2 == 0 ? Instant{} : at(sent + 990),
                       .client = static_cast<std::uint32_t>(i),
                       .name = static_cast<NameId>(i % 3)});
  }
  EXPECT_TRUE(wire::encode(all_in(archive_of(records))) == wire::encode(records));
}

TEST(Archive, MovesAMachinesTimesToTheCommonClockButNotThoseThatNeverCame) {
  Archivist archivist(2);
  archivist.add({.began = at(1),
                 .sent = at(2),
                 .answered = at(3),
                 .believed_until = at(4),
                 .release_called = at(4)});
  archivist.add({.began = at(1), .sent = at(2), .client = 1});
  Archive archive;
  archive.add(archivist.finish(), ClockMap(std::array{ClockSample{at(9), at(0), at(11)}}));

  const std::vector<Operation> moved = all_in(archive);
  EXPECT_THAT(
      (std::array{moved[0].began, moved[0].sent, moved[0].answered, moved[0].believed_until}),
      testing::ElementsAre(at(11), at(12), at(13), at(14)));
  EXPECT_EQ(moved[1].answered, kNever);
  EXPECT_EQ(moved[0].release_called, moved[0].believed_until);
  EXPECT_EQ(moved[1].believed_until, Instant{});
  EXPECT_EQ(moved[1].release_called, Instant{});
}

TEST(Ring, MakesAWorkerWaitRatherThanLoseARecord) {
  constexpr std::uint64_t kCount = 3 * Ring<std::uint64_t>::kCapacity;
  Ring<std::uint64_t> ring;
  const auto worker = std::async(std::launch::async, [&] {
    for (std::uint64_t i = 0; i < kCount; ++i) ring.push({&i, 1});
  });
  std::uint64_t wrong = 0;
  for (std::uint64_t next = 0; next < kCount; std::this_thread::sleep_for(10ms)) {
    ring.drain([&](std::uint64_t record) { wrong += record != next++; });
  }
  EXPECT_EQ(wrong, 0);
}

}  // namespace
}  // namespace tidelock::bench
