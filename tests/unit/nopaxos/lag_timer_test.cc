#include "nopaxos/health/lag_timer.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

// For a minute the log grows by a slot every 20 ms, and each write takes all that waits. Gives the
// share of the last half in which the disk counts as late.
double late_share(Duration write_time) {
  constexpr std::uint64_t kSlots = 3000;
  const std::uint64_t slots_per_write = write_time / 20ms;
  LagTimer timer;
  Slot writing;
  Slot durable;
  double late = 0;
  for (Slot end{1}; end.value <= kSlots; ++end) {
    const Instant now(20ms * end.value);
    if (end.value % slots_per_write == 0) durable = std::exchange(writing, end);
    timer.observe(end, durable, 1s, now);
    late += end.value > kSlots / 2 && timer.late(now);
  }
  return 2 * late / kSlots;
}

TEST(LagTimer, ADiskThatKeepsUpIsNeverLate) { EXPECT_EQ(late_share(400ms), 0); }

TEST(LagTimer, ASlowDiskIsLateEvenJustAfterAWrite) {
  for (const Duration write_time : {1100ms, 3000ms, 3600'000ms}) {
    EXPECT_EQ(late_share(write_time), 1);
  }
}

TEST(LagTimer, SlotsThatAViewChangeDroppedAreNotAwaited) {
  LagTimer timer;
  timer.observe({9}, {5}, 1s, Instant(1s));
  timer.observe({5}, {5}, 1s, Instant(3s));
  EXPECT_FALSE(timer.late(Instant(3s)));
}

}  // namespace
}  // namespace tidelock::nopaxos
