#include "nopaxos/state/spare_entries.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

// Each log holds the same bytes, in batches of another size.
TEST(SpareEntries, DoNotPileUpAsTheSizeOfBatchesChanges) {
  constexpr std::size_t kLog = 4 * SpareEntries::kSlack;
  SpareEntries spares;
  for (const std::size_t size : {1280, 96, 640, 1312, 320, 1280}) {
    const Bytes batch(size, static_cast<char>(size / 32));
    std::vector<std::unique_ptr<LoggedEntry>> log;
    while (log.size() * (sizeof(LoggedEntry) + size) < kLog) log.push_back(spares.make({}, batch));
    EXPECT_LE(spares.bytes(), SpareEntries::kSlack) << size;
    for (auto& logged : log) {
      ASSERT_EQ(logged->entry, Entry(Stamped{batch}));
      spares.take_back(std::move(logged));
    }
  }
}

}  // namespace
}  // namespace tidelock::nopaxos
