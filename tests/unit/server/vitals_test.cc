#include "server/vitals.h"

#include <gtest/gtest.h>

namespace tidelock::server {
namespace {

TEST(Vitals, OnlyAStuckLoopIsDeadAndOnlyAVoterIsReady) {
  const Instant start(1h);
  Vitals vitals;
  const auto live_and_ready = [&](Duration later) {
    return std::pair(vitals.is_live(start + later), vitals.is_ready(start + later));
  };
  EXPECT_EQ(live_and_ready(1h), std::pair(true, false));  // It is still recovering its disk.

  ReplicaReport report;
  vitals.note(report, start);
  EXPECT_EQ(live_and_ready(0s), std::pair(true, false));

  report.status.voting = true;
  vitals.note(report, start);
  EXPECT_EQ(live_and_ready(1s), std::pair(true, true));
  EXPECT_EQ(live_and_ready(9s), std::pair(true, false));
  EXPECT_EQ(live_and_ready(11s), std::pair(false, false));

  report.leaving = true;
  vitals.note(report, start);
  EXPECT_EQ(live_and_ready(0s), std::pair(true, false));
}

}  // namespace
}  // namespace tidelock::server
