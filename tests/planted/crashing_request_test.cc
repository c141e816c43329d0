// A request that crashes the state machine, and the runbook's way past it.
#include <sys/resource.h>

#include <fstream>
#include <regex>

#include "processes/running.h"

namespace tidelock::server {
namespace {

class CrashingRequest : public Running {
 protected:
  CrashingRequest() {
    servers_program = PLANTED_PROGRAM;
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

  // Adds to the configuration the request that a replica named as it died.
  void list_as_skipped(const std::string& words) {
    ASSERT_TRUE(eventually([&] { return !crash_line(words).empty(); }));
    const std::string line = crash_line(words);
    std::smatch named;
    ASSERT_TRUE(std::regex_search(
        line, named, std::regex(R"( slot=(\d+) principal=1 connection=\w+ request=(\1-\w+) )")))
        << line;
    listed += fmt::format("\"{}\", ", named.str(2));
    write_config();
  }

  void write_config() {
    std::ofstream(file) << "skipped_requests = [" << listed << "]\n"
                        << config::format(config, file);
  }

  void restart_every_server() {
    for (const Member member : members_of(config)) {
      if (member.role == Member::Role::kController) cluster->kill(member);
    }
    for (const Member member : members_of(config)) cluster->kill(member);
    for (const Member member : members_of(config)) cluster->start(member);
  }

  // The test's own view of the cluster has the configuration that it began with.
  void await_service() const {
    ASSERT_TRUE(eventually([&] { return tidelock("wait-healthy").exit == 0; }));
  }

  [[nodiscard]] bool stops_saying(std::uint8_t replica, const std::string& words) {
    cluster->kill(replica_member(replica));
    cluster->start(replica_member(replica));
    return eventually(
        [&] { return cluster->last_words(replica_member(replica)).find(words) != words.npos; });
  }

  std::string listed;
};

TEST_F(CrashingRequest, IsNamedAndOnceSkippedFailsForItsClientAndHarmsNothingElse) {
  start();
  auto lease = client->acquire("printer", {.ttl = 30min}).wait();
  for (const std::string name : {"please-abort", "please-throw", "please-fault"}) {
    auto poison = client->acquire(name, {.ttl = 30min});
    ASSERT_NO_FATAL_FAILURE(list_as_skipped(name));
    restart_every_server();
    await_service();

    const auto outcome = poison.wait();
    ASSERT_FALSE(outcome);
    EXPECT_THAT(outcome.failure().message, HasSubstr("an operator has had it skipped"));
    EXPECT_TRUE(client->list("please-").wait()->names.empty());
  }
  EXPECT_TRUE(client->validate("printer", lease->token()).wait()->current);

  // A replica with an empty disk joins, and the skips outlast the snapshots that cover them.
  cluster->wipe(0);
  cluster->start(replica_member(0));
  EXPECT_THAT(tidelock(fmt::format("backup {}/backup", folder.path().string())), Exits(0, ""));
  await_service();
  restart_every_server();
  await_service();
  EXPECT_TRUE(works());

  listed = "";
  write_config();
  EXPECT_TRUE(stops_saying(1, "which is not in skipped_requests"));
}

TEST_F(CrashingRequest, IsNotSkippedByOneReplicaAlone) {
  start();
  listed = R"("1000000-0123456789abcdef")";
  write_config();
  cluster->kill(replica_member(4));
  cluster->start(replica_member(4));
  cluster->await(
      [](const ClusterStatus& latest) {
        return latest.replicas[4] && latest.replicas[4]->process.drops.other_charter > 0;
      },
      60s);
  EXPECT_TRUE(works());
  EXPECT_FALSE(cluster->status(10s).votes(4));
}

TEST_F(CrashingRequest, IsNotSkippedByAReplicaWhoseSnapshotHasExecutedIt) {
  config.protocol.snapshot_after_bytes = 4096;
  start();
  cluster->await(
      [](const ClusterStatus& latest) {
        return latest.replicas[0] &&
               latest.replicas[0]->status.events[nopaxos::Event::kSnapshotTaken] > 0;
      },
      60s);
  listed = R"("1-0123456789abcdef")";
  write_config();
  EXPECT_TRUE(stops_saying(0, "has executed slot 1 without skipping it"));
}

}  // namespace
}  // namespace tidelock::server
