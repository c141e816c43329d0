#include "bench/history/archive.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <future>

#include "base/error.h"
#include "bench/history/parallel.h"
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
                       .valid_until = i % 2 == 0 ? Instant{} : at(sent + 990),
                       .client = static_cast<std::uint32_t>(i),
                       .name = static_cast<NameId>(i % 3)});
  }
  EXPECT_TRUE(wire::encode(all_in(archive_of(records))) == wire::encode(records));
}

TEST(Archive, MovesAMachinesTimesToTheCommonClockButNotThoseThatNeverCame) {
  const auto shelves = shelves_of([](Archivist& archivist) {
    archivist.add({.began = at(1),
                   .sent = at(2),
                   .answered = at(3),
                   .valid_until = at(4),
                   .release_called = at(4)});
    archivist.add({.began = at(1), .sent = at(2), .client = 1});
  });
  Archive archive;
  archive.add(shelves, ClockMap(std::array{ClockSample{at(9), at(0), at(11)}}));

  const std::vector<Operation> moved = all_in(archive);
  EXPECT_THAT((std::array{moved[0].began, moved[0].sent, moved[0].answered, moved[0].valid_until}),
              testing::ElementsAre(at(11), at(12), at(13), at(14)));
  EXPECT_EQ(moved[1].answered, kNever);
  EXPECT_EQ(moved[0].release_called, moved[0].valid_until);
  EXPECT_EQ(moved[1].valid_until, Instant{});
  EXPECT_EQ(moved[1].release_called, Instant{});
}

TEST(Archive, KeepsEachGangInARowWhenWorkersTakeTurns) {
  const auto shelves = std::make_shared<Shelves>(nameless_file(0));
  const auto store = [&](ByteView chunk) { shelves->append(chunk); };
  std::array workers{Archivist(0, store), Archivist(0, store)};
  constexpr std::uint32_t kGangs = 40'000;
  for (std::uint32_t gang = 0; gang < kGangs; ++gang) {
    for (std::uint8_t member = 0; member < 3; ++member) {
      workers[gang % 2].add({.sent = at(static_cast<int>(gang)),
                             .client = gang,
                             .kind = Kind::kAcquireAll,
                             .member = member});
    }
  }
  for (Archivist& worker : workers) worker.flush();
  Archive archive;
  archive.add(shelves);

  std::size_t found = 0;
  for (const Shelf shelf : archive.shelves(Shelf::Section::kGangs)) {
    const std::vector records = archive.read<Operation>(shelf);
    for (std::size_t i = 0; i < records.size(); ++i, ++found) {
      ASSERT_EQ(records[i].member, i % 3);
      ASSERT_EQ(records[i].sent, at(static_cast<int>(records[i - i % 3].client)));
    }
  }
  EXPECT_EQ(found, 3 * kGangs);
}

TEST(DigestShelves, FoldsInOrderAndPassesOnAFailure) {
  std::vector<Shelf> shelves(500);
  for (std::size_t i = 0; i < shelves.size(); ++i) shelves[i].number = i;
  std::vector<Shelf> folded;
  const auto fold = [&](Shelf shelf) { folded.push_back(shelf); };
  digest_shelves(
      shelves, Folding::kInOrder, [](Shelf shelf) { return shelf; }, fold);
  EXPECT_EQ(folded, shelves);

  const auto fail = [](Shelf shelf) { return shelf.number == 7 ? throw Error("damaged") : shelf; };
  EXPECT_THROW(digest_shelves(shelves, Folding::kInOrder, fail, fold), Error);
}

TEST(Ring, MakesAWorkerWaitRatherThanLoseOrSplitAChunk) {
  constexpr std::size_t kChunks = 300;
  constexpr std::size_t kSize = 70;
  Ring ring(1000);
  Bytes sent;
  for (std::size_t i = 0; i < kChunks * kSize; ++i) sent += static_cast<char>(i % 251);
  const auto worker = std::async(std::launch::async, [&] {
    for (std::size_t i = 0; i < kChunks; ++i) ring.push(ByteView(sent).substr(i * kSize, kSize));
  });
  Bytes got;
  for (; got.size() < sent.size(); std::this_thread::sleep_for(1ms)) {
    ring.drain_onto(got);
    EXPECT_EQ(got.size() % kSize, 0);
  }
  EXPECT_TRUE(got == sent);
}

}  // namespace
}  // namespace tidelock::bench
