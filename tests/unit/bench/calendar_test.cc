#include "bench/load/calendar.h"

#include <gmock/gmock.h>

namespace tidelock::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Calendars : public testing::Test {
 protected:
  static constexpr Instant kStart{1h};

  std::vector<int> due_after(Duration time) {
    std::vector<Calendar<int>::Entry> due;
    calendar.take_due(kStart + time, due);
    std::vector<int> tasks;
    for (const auto& entry : due) tasks.push_back(entry.task);
    return tasks;
  }

  Calendar<int> calendar{kStart};
};

TEST_F(Calendars, ATimerIsDueOnceAtItsVeryTimeHoweverManyLapsAhead) {
  const std::vector<Duration> times{10us, 20us, 5ms, 17s, 18s, 100s};
  for (int task = 0; const Duration time : times) calendar.set(kStart + time, task++);
  for (int task = 0; const Duration time : times) {
    EXPECT_EQ(calendar.quiet_until(kStart + time + 3ms), kStart + time);
    EXPECT_THAT(due_after(time - 1ns), IsEmpty());
    EXPECT_THAT(due_after(time), ElementsAre(task++));
  }
  EXPECT_EQ(calendar.quiet_until(kStart + 101s), kStart + 101s);
}

TEST_F(Calendars, ATimerForThePastIsDueAtOnce) {
  EXPECT_THAT(due_after(1s), IsEmpty());
  calendar.set(Instant::min(), 7);
  EXPECT_EQ(calendar.quiet_until(kStart), Instant::min());
  EXPECT_THAT(due_after(1s), ElementsAre(7));
}

}  // namespace
}  // namespace tidelock::bench
