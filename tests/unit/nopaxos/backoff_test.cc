#include <gtest/gtest.h>

#include "nopaxos/health/failure_detector.h"

namespace tidelock::nopaxos {
namespace {

TEST(Backoff, OfALeaderThatFailsAgainIsAddedToItsLast) {
  const Settings settings;
  const Agenda agenda;
  FailureDetector detector(0, settings, agenda);
  detector.resigned(Reason::kNoAnswers);
  const Duration first = detector.seen().backoff;
  ASSERT_GT(first, 0s);
  detector.resigned(Reason::kNoAnswers);
  EXPECT_EQ(detector.seen().backoff, 2 * first);
}

}  // namespace
}  // namespace tidelock::nopaxos
