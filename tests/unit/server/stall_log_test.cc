#include "server/replica/stall_log.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidelock::server {
namespace {

class Stalls : public testing::Test {
 protected:
  // Each turn gives both stages more work, and a stage that works has done all the earlier work.
  void run(Duration time, bool disk_works = true, bool machine_works = true, Duration each = 1ms) {
    for (const Instant end = turn.ended + time; turn.ended < end;) {
      turn.due = turn.ended;
      turn.polled = turn.ended += each;
      if (disk_works) turn.wal.done = turn.wal.given;
      if (machine_works) turn.execution.done = turn.execution.given;
      ++turn.wal.given;
      ++turn.execution.given;
      if (const auto fields = stalls.observe(turn)) lines.push_back(*fields);
    }
  }
  static log::Fields line(int loop, int sync, int execution) {
    return {{"loop_ms", loop}, {"sync_ms", sync}, {"execution_ms", execution}};
  }

  StallLog stalls;
  StallLog::Turn turn;
  std::vector<log::Fields> lines;
};

TEST_F(Stalls, ShortWaitsAreNotReported) {
  run(2s);
  run(19ms, false, false);
  run(2s);
  EXPECT_TRUE(lines.empty());
}

TEST_F(Stalls, EachIsBlamedOnItsOwnPartOnly) {
  run(2100ms);
  run(70ms, /*disk_works=*/false);
  run(2s);
  run(40ms, true, /*machine_works=*/false);
  run(2s);
  run(90ms, true, true, /*each=*/90ms);
  run(2s);
  EXPECT_EQ(lines, (std::vector{line(1, 70, 0), line(1, 0, 40), line(90, 0, 0)}));
}

TEST_F(Stalls, EachSyncThatIsFollowedIsCountedByItsLength) {
  run(10ms);
  run(70ms, /*disk_works=*/false);
  run(1ms);
  EXPECT_EQ(stalls.syncs().counts, (std::array<std::uint64_t, 5>{9, 0, 0, 0, 1}));
  EXPECT_EQ(stalls.syncs().total_us, 80'000U);
}

}  // namespace
}  // namespace tidelock::server
