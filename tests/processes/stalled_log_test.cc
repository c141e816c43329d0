// A server that has ended must exit, whatever becomes of its log: a supervisor waits for that.
#include "support/stalled_log.h"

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

}  // namespace
}  // namespace tidelock::server
