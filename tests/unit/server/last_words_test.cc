// A crash ends the process, even if its report cannot be written.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "nopaxos/execution.h"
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
    nopaxos::this_threads_execution = {.slot = {7}};
    const CrashReporter reporter("replica-0");
    const CrashReporter::Scope running(reporter);
    std::abort();
  };
  EXPECT_EXIT(story(), testing::KilledBySignal(SIGALRM), "");
}

// The kernel discards the signals that process 1 of a container has no handler for.
TEST(LastWords, OfAContainersFirstProcessDoNotWaitForAStalledLog) {
  constexpr int kNoNamespaces = 77;
  const support::StalledLog log;
  const auto story = [&] {
    if (::unshare(CLONE_NEWPID) != 0 && ::unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0) {
      return kNoNamespaces;
    }
    const pid_t first = ::fork();
    if (first == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      log.become_stderr();
      check(false, "this holds");
    }
    ::alarm(60);
    int status = 0;
    return ::waitpid(first, &status, 0) == first && WIFEXITED(status) ? WEXITSTATUS(status) : 0;
  };
  const pid_t parent = ::fork();
  if (parent == 0) ::_exit(story());
  int status = 0;
  ::waitpid(parent, &status, 0);
  ASSERT_TRUE(WIFEXITED(status)) << "it hung";
  if (WEXITSTATUS(status) == kNoNamespaces) GTEST_SKIP() << "this machine allows no namespaces";
  EXPECT_EQ(WEXITSTATUS(status), 128 + SIGALRM);
}

}  // namespace
}  // namespace tidelock::server
