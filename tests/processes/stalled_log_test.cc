// A server that has ended must exit, whatever becomes of its log or disk: a supervisor waits.
#include "support/stalled_log.h"

#include <sys/ptrace.h>

#include <fstream>

#include "processes/running.h"

namespace tidelock::server {
namespace {

class StalledLog : public Running {
 protected:
  void launch(const std::string& words) {
    shell.emplace(fmt::format("exec '{}' {} --config '{}' 2>'{}'", TIDELOCK_PROGRAM, words,
                              file.string(), log.path()));
  }

  void launch_replica_4() {
    start();
    cluster->kill(replica_member(4));
    launch("replica 4");
    await_health();
  }

  std::optional<int> exit_code() {
    const auto has_exited = [&] {
      siginfo_t info{};
      ::waitid(P_PID, shell->pid(), &info, WEXITED | WNOHANG | WNOWAIT);
      return info.si_pid != 0;
    };
    return eventually(has_exited) ? std::optional(shell->exit_code()) : std::nullopt;
  }

  support::StalledLog log;
  std::optional<Shell> shell;
};

TEST_F(StalledLog, AReplicaExitsOnSigterm) {
  launch_replica_4();
  shell->signal(SIGTERM);
  EXPECT_EQ(exit_code(), 0);
}

TEST_F(StalledLog, AReplicaExitsWhenItsDirectoryIsMoved) {
  launch_replica_4();
  std::filesystem::rename(config.replicas[4].data, folder.path() / "moved");
  EXPECT_EQ(exit_code(), 2);
}

TEST_F(StalledLog, AServerThatCannotStartExits) {
  for (const char* words : {"sequencer 0", "monitor"}) {
    launch(words);
    EXPECT_EQ(exit_code(), 2) << words;
  }
}

using HungDisk = StalledLog;

TEST_F(HungDisk, AReplicaExitsOnSigterm) {
  start();
  cluster->kill(replica_member(4));
  const std::filesystem::path trigger = folder.path() / "hang";
  shell.emplace(
      fmt::format("HANGING_READS='{}' LD_PRELOAD='{}' ASAN_OPTIONS=verify_asan_link_order=0 "
                  "exec '{}' replica 4 --config '{}' 2>/dev/null",
                  trigger.string(), HANGING_READS, TIDELOCK_PROGRAM, file.string()));
  await_health();
  std::ofstream(trigger) << "now";
  ASSERT_TRUE(eventually([&] { return !exists(trigger); }));
  shell->signal(SIGTERM);
  EXPECT_EQ(exit_code(), 0);
}

}  // namespace
}  // namespace tidelock::server
