#include <gtest/gtest.h>

#include <sstream>

#include "bench/history/recording.h"
#include "bench/load/steal.h"

namespace tidelock::bench {
namespace {

TEST(Steal, IsTheHostsShareOfTheTimeBetweenTwoReadings) {
  const auto read = [](const char* text) { return read_cpu_ticks(std::istringstream(text)); };
  EXPECT_DOUBLE_EQ(steal_percent(read("cpu  100 0 0 100 0 0 0 500 0 0\ncpu0 1 2"),
                                 read("cpu  150 5 10 200 5 5 5 520 40 0\ncpu0 3 4")),
                   10);
  EXPECT_EQ(steal_percent(read(""), read("")), 0);
}

TEST(Counts, OfSeveralMachinesAddUpOrKeepTheWorst) {
  Counts all;
  all += {.server_datagrams = 1, .beliefs = {10, 0, 900ms}, .names_unread = 1, .steal_percent = 7};
  all += {.server_datagrams = 2, .beliefs = {20, 0, 1200ms}, .names_unread = 3, .steal_percent = 2};
  all += {};
  EXPECT_EQ(all.server_datagrams, 3);
  EXPECT_EQ(all.beliefs.watched, 30);
  EXPECT_EQ(all.beliefs.least_left, 900ms);
  EXPECT_EQ(all.names_unread, 4);
  EXPECT_EQ(all.steal_percent, 7);
}

}  // namespace
}  // namespace tidelock::bench
