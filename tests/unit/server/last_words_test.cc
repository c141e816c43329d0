// A crash ends the process, even if its report cannot be written.
#include <gtest/gtest.h>

#include <csignal>

#include "server/replica/crash_reporter.h"
#include "support/stalled_log.h"

namespace tidelock::server {
namespace {

TEST(LastWords, ABrokenInvariantDoesNotWaitForAStalledLog) {
  const support::StalledLog log;
  const auto story = [&] {
    log.become_stderr();
    check(false, "this holds");
  };
  EXPECT_EXIT(story(), testing::KilledBySignal(SIGALRM), "");
}

TEST(LastWords, ACrashOfTheStateMachineDoesNotWaitForAStalledLog) {
  const support::StalledLog log;
  const auto story = [&] {
    log.become_stderr();
    const nopaxos::Execution execution{.slot = {7}};
    const CrashReporter reporter("replica-0", execution);
    std::abort();
  };
  EXPECT_EXIT(story(), testing::KilledBySignal(SIGALRM), "");
}

}  // namespace
}  // namespace tidelock::server
