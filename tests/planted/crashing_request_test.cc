// A request that crashes the state machine, and the runbook's way past it.
#include <sys/resource.h>

#include <fstream>
#include <regex>

#include "processes/losing.h"

namespace tidelock::server {
namespace {

class CrashingRequest : public Losing {
 protected:
  CrashingRequest() {
    servers_program = PLANTED_PROGRAM;
    config.limits.max_ttl = 5s;
    const rlimit no_core_dumps{};
    ::setrlimit(RLIMIT_CORE, &no_core_dumps);
  }

  // The line with which a replica died of `words`, or nothing if none has.
  [[nodiscard]] std::string crash_line(const std::string& words) const {
    for (std::uint8_t index = 0; index < config.replicas.size(); ++index) {
      std::ifstream log(cluster->log_file(replica_member(index)));
      for (std::string line; std::getline(log, line);) {
        if (line.find("state machine crashed") != line.npos && line.find(words) != line.npos) {
          return line;
        }
      }
    }
    return "";
  }

  // Restarts every replica with the slot that one of them named as it died.
  void halt_before(const std::string& words) {
    ASSERT_TRUE(eventually([&] { return !crash_line(words).empty(); }));
    const std::string line = crash_line(words);
    std::smatch named;
    ASSERT_TRUE(
        std::regex_search(line, named, std::regex(R"( slot=(\d+) principal=1 connection=)")))
        << line;
    EXPECT_TRUE(eventually([&] {
      return testing::Value(tidelock("status"),
                            Exits(3, "crashed while executing slot " + named.str(1)));
    }));
    config.protocol.halt_at_slot = std::stoull(named.str(1));
    std::ofstream(file) << config::format(config, file);
    stop({0, 1, 2, 3, 4});
    run({0, 1, 2, 3, 4});
    cluster->await([](const ClusterStatus& status) { return !status.has_quorum(); }, 60s);
    EXPECT_THAT(tidelock("status"), Exits(3, "halt_at_slot has stopped"));
    EXPECT_THAT(tidelock("status"), testing::Not(Exits(3, "crashed while")));
  }
};

TEST_F(CrashingRequest, IsNamedAndAnAcceptedLossGetsPastIt) {
  config.limits.max_ttl = 500ms;
  start();
  for (const std::string name : {"please-abort", "please-throw", "please-fault"}) {
    Shell runner(fmt::format("exec '{}' acquire {} --ttl 500ms --timeout 60s --config '{}' 2>&1",
                             TIDELOCK_PROGRAM, name, file.string()));
    ASSERT_NO_FATAL_FAILURE(halt_before(name));
    runner.signal(SIGKILL);
    restart_sequencers();
    ASSERT_THAT(accept_loss(), Exits(0, "every lease has ended"));
    await_health();
    EXPECT_TRUE(client->list("please-").wait()->names.empty());
  }
}

// The followers die only once the write is committed, and by then the leader has answered it.
TEST_F(CrashingRequest, ThatWasAnsweredLosesNeitherItsTokenNorItsValidity) {
  start();
  auto ada = client->acquire("please-kill-followers", {.ttl = 5s, .auto_renew = false}).wait();
  ASSERT_TRUE(ada);
  ASSERT_NO_FATAL_FAILURE(halt_before("please-kill-followers"));
  ASSERT_THAT(accept_loss(), Exits(0, "every lease has ended"));

  EXPECT_GT(await_grant("printer", 1s).token(), ada->token());
  EXPECT_FALSE(ada->safe());
}

}  // namespace
}  // namespace tidelock::server
