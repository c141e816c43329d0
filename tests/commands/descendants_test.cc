// What `run --no-namespace` does to the daemons of its command.
#include "cli/run/descendants.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/time.h"

namespace tidelock::cli {
namespace {

// Each of its processes lives for less time than a search of /proc takes.
[[noreturn]] void become_hopping_daemon(std::atomic<int>& hops) {
  ::setsid();
  while (++hops < 100'000 && ::fork() == 0) continue;
  ::_exit(0);
}

// Returns whether the daemon's whole group was dead after one search.
bool one_search_kills(std::atomic<int>& hops) {
  hops = 0;
  const pid_t daemon = ::fork();
  if (daemon == 0) become_hopping_daemon(hops);
  while (hops < 20) std::this_thread::sleep_for(1ms);
  kill_children(Killer::kReaper);
  const int at_the_kill = hops;
  while (hops <= at_the_kill + 1 && ::wait(nullptr) > 0) continue;
  const bool killed = hops <= at_the_kill + 1;
  ::kill(-daemon, SIGKILL);
  return killed;
}

TEST(Descendants, OneSearchKillsADaemonThatKeepsChangingItsProcessId) {
  void* shared = ::mmap(nullptr, sizeof(std::atomic<int>), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(shared, MAP_FAILED);
  const pid_t reaper = ::fork();
  if (reaper == 0) {
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
    auto& hops = *new (shared) std::atomic<int>;
    int rounds = 0;
    while (rounds < 10 && one_search_kills(hops)) ++rounds;
    ::_exit(10 - rounds);
  }
  int status = -1;
  ::waitpid(reaper, &status, 0);
  EXPECT_EQ(status, 0);
  ::munmap(shared, sizeof(std::atomic<int>));
}

}  // namespace
}  // namespace tidelock::cli
