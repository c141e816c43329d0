// The lease commands, as a shell sees them, on a cluster of real processes.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"
#include "support/shell.h"
#include "support/temp_folder.h"

namespace tidelock {
namespace {

using nlohmann::json;
using server::ClusterStatus;
using server::LocalCluster;
using ::testing::HasSubstr;

// A running `tidelock ... --json`.
class Command {
 public:
  Command(const config::Path& config, const std::string& words)
      : shell_(fmt::format("exec '{}' {} --json -c '{}' 2>/dev/null", TIDELOCK_PROGRAM, words,
                           config.string())) {}

  // Null at the end of its output.
  json next_line() {
    const std::string line = shell_.line();
    return line.empty() ? json() : json::parse(line);
  }
  int exit_code() {
    while (!next_line().is_null()) continue;
    return shell_.exit_code();
  }
  int interrupt() {
    shell_.signal(SIGTERM);
    return exit_code();
  }

 private:
  support::Shell shell_;
};

struct LeaseCommands : ::testing::Test {
  LeaseCommands() { cluster.await(&ClusterStatus::healthy); }

  Command start(const std::string& words) { return {cluster.config_file(), words}; }
  // Returns the first line that it printed.
  json run(const std::string& words, int expected_exit_code = 0) {
    Command command = start(words);
    json line = command.next_line();
    EXPECT_EQ(command.exit_code(), expected_exit_code) << words << ": " << line;
    return line;
  }
  void await_waiters(const std::string& name, int count) {
    while (run("get " + name).at("waiter_count") != count) continue;
  }

  support::TempFolder folder;
  LocalCluster cluster{folder.path() / "tidelock.toml",
                       LocalCluster::scratch_config(folder.path()),
                       {.program = TIDELOCK_PROGRAM}};
};

TEST_F(LeaseCommands, ALeasePassesFromOneCommandToTheNextByItsHandle) {
  const json grant = run("acquire printer --ttl 30m --value ada");
  const std::string handle = grant.at("handle");
  const std::string validate = "validate printer " + grant.at("token").dump();
  EXPECT_EQ(run("acquire printer", 1)["busy"]["holders"][0]["value"], "ada");
  EXPECT_EQ(run("acquire printer --wait 100ms", 1)["code"], "busy");
  EXPECT_GT(run("renew --ttl 1h " + handle)["safe_for_ms"], 1'800'000);
  run(validate);

  const std::string ticket = run("transfer " + handle).at("ticket");
  const std::string next = run("redeem --ttl 1h " + ticket).at("handle");
  run(validate, 1);
  EXPECT_EQ(run("release " + handle, 1)["code"], "gone");
  EXPECT_EQ(run("revoke printer")["revoked"], 1);
  EXPECT_EQ(run("renew " + next, 1)["code"], "revoked");
  run("release " + next);
  EXPECT_EQ(run("get printer")["holder_count"], 0);
}

TEST_F(LeaseCommands, AHandleWorksThoughItsPrincipalIsAtItsQuotaOfClients) {
  const std::string file = (folder.path() / "runners.key").string();
  const std::string key = " --timeout 60s --key " + file;
  run("add-principal runners " + file + " --hold job --max-clients 1 --timeout 60s");
  const std::string handle = run("acquire job --ttl 1h --timeout 60s").at("handle");
  Command other = start("acquire job/other --hold --ttl 1h" + key);
  other.next_line();
  EXPECT_EQ(run("acquire job/new" + key, 1)["code"], "full");

  run("renew " + handle + key);
  const std::string ticket = run("transfer " + handle + key).at("ticket");
  const std::string next = run("redeem --ttl 1h " + ticket + key).at("handle");
  run("release " + next + key);
  EXPECT_EQ(run("get job")["holder_count"], 0);
}

TEST_F(LeaseCommands, NamesCanBeSharedTakenTogetherAndListed) {
  run("acquire pool --limit 2 --ttl 1h");
  run("acquire pool --shared --ttl 1h");
  run("acquire-all gang/0 pool --shared", 1);
  run("acquire-all $(seq -f gang/%02g 16) --ttl 1h --value " + std::string(200, 'v'));

  EXPECT_EQ(run("acquire-all $(seq -f gang/%02g 16) spare unused --count 1")["name"], "spare");
  run("acquire-all pool gang/01 unused --count 2", 1);
  run("acquire-all pool unused --count 3", 2);

  Command list = start("list gang/");
  for (int i = 1; i <= 16; ++i) EXPECT_EQ(list.next_line()["name"], fmt::format("gang/{:02}", i));
  EXPECT_TRUE(list.next_line().is_null());
}

TEST_F(LeaseCommands, OneHoldsAndOneWaitsThroughAFailoverAndTheDeathOfTwoReplicas) {
  Command ada = start("acquire printer --hold --ttl 30s");
  const json adas = ada.next_line();
  Command bob = start("acquire printer --hold --ttl 30s --wait 1h");
  await_waiters("printer", 1);

  cluster.kill(
      server::sequencer_member(cluster.await(&ClusterStatus::serving).active_sequencer().value()));
  for (int i = 0; i < 2; ++i) {
    cluster.kill(server::replica_member(cluster.await(&ClusterStatus::serving).leader().value()));
  }
  EXPECT_EQ(run("get printer --timeout 30s")["holders"][0]["token"], adas.at("token"));

  EXPECT_EQ(ada.interrupt(), 0);
  EXPECT_GT(bob.next_line().at("token"), adas.at("token"));
}

TEST_F(LeaseCommands, AHolderExitsWhenItsLeaseIsNoLongerSafe) {
  Command ada = start("acquire printer --hold --ttl 2s");
  ada.next_line();
  run("revoke printer");
  EXPECT_EQ(ada.exit_code(), 1);
}

TEST_F(LeaseCommands, ALiveWaiterJoinsAgainWhenItsQueueIsCleared) {
  const std::string handle = run("acquire printer --ttl 1h").at("handle");
  Command bob = start("acquire printer --wait 1h");
  await_waiters("printer", 1);
  EXPECT_EQ(run("revoke printer --waiters")["cleared"], 1);
  await_waiters("printer", 1);
  run("release " + handle);
  EXPECT_TRUE(bob.next_line().contains("token"));
}

TEST_F(LeaseCommands, AWaiterThatIsInterruptedLeavesTheQueue) {
  run("acquire printer --ttl 1h");
  Command bob = start("acquire printer --wait 1h");
  await_waiters("printer", 1);
  EXPECT_EQ(bob.interrupt(), 4);
  EXPECT_EQ(run("get printer")["waiter_count"], 0);
}

TEST_F(LeaseCommands, WhySaysWhoHeldANameAndHowEachLeaseEnded) {
  run("why printer", 1);
  run("acquire printer/other --ttl 1h");
  run("release " + run("acquire printer --ttl 1h").at("handle").get<std::string>());
  const json dead = run("acquire printer --ttl 1s").at("token");
  const json victim = run("acquire printer --ttl 6s --wait 1m").at("token");
  const std::string key = folder.path() / "boss.key";
  run("add-principal boss " + key + " --admin printer");
  run("preempt printer --ttl 1h --key " + key);

  Command why = start("why printer");
  EXPECT_EQ(why.next_line()["holder_count"], 4);
  EXPECT_EQ(why.next_line()["ended"], "released");
  json line = why.next_line();
  EXPECT_TRUE(line["token"] == dead && line["ended"] == "expired" && !line.contains("preempted"));
  EXPECT_TRUE(line["principal"] == "default" && line.at("unrenewed_ms") >= 1000) << line;
  line = why.next_line();
  EXPECT_TRUE(line["token"] == victim && line["preempted"] == true && line["revoked_by"] == "boss")
      << line;
  EXPECT_FALSE(why.next_line().contains("ended"));

  EXPECT_EQ(run("why printer --last 2"),
            json({{"name", "printer"}, {"holder_count", 2}, {"complete", true}}));
  EXPECT_EQ(run("why printer --token " + dead.dump())["holder_count"], 1);
}

TEST_F(LeaseCommands, WhyShowsEveryHolderAndRevocationThatIsOlderThanTheHistory) {
  json last;
  for (int i = 0; i < 12; ++i) {
    last = run("acquire pool --shared --ttl 1h --value " + std::string(200, 'v'));
  }
  const std::string token = last.at("token").dump();
  run("revoke pool --token " + token);
  ASSERT_LT(run("get pool").at("holders").size(), 12);
  run("set-limit max_changes 1");
  run("acquire-all a b c --ttl 1h");

  EXPECT_EQ(run("why pool --last 100")["holder_count"], 12);
  Command why = start("why pool --token " + token);
  EXPECT_EQ(why.next_line()["holder_count"], 1);
  json line = why.next_line();
  EXPECT_TRUE(line["revoked"] == true && !line.contains("revoked_at") && !line.contains("ended"))
      << line;
  EXPECT_EQ(run("why pool")["complete"], false);

  run("release " + last.at("handle").get<std::string>());
  Command after = start("why pool --token " + token);
  EXPECT_EQ(after.next_line()["holder_count"], 1);
  line = after.next_line();
  EXPECT_TRUE(line["revoked"] == true && line["ended"] == "released") << line;
}

TEST_F(LeaseCommands, WhyHasOneLineForAHolderThatKeepsSettingItsValue) {
  const json first = run("acquire printer --ttl 1h");
  run("release " + first.at("handle").get<std::string>());
  const std::string handle = run("acquire printer --ttl 1h").at("handle");
  for (int step = 0; step <= 11; ++step) run(fmt::format("set-value {} --value {}", handle, step));

  Command why = start("why printer");
  EXPECT_EQ(why.next_line()["holder_count"], 2);
  EXPECT_EQ(why.next_line()["token"], first["token"]);
  const json line = why.next_line();
  EXPECT_TRUE(line["value"] == "11" && !line.contains("ended")) << line;
}

TEST_F(LeaseCommands, NamesAndTokensMeanWhatTheySay) {
  run("acquire '[::7]' --ttl 1h");
  run("acquire-all '[::7]' disk", 1);
  EXPECT_GT(run("acquire gpu --value= --ttl=1h")["safe_for_ms"], 1'800'000);

  std::string token;
  for (int i = 0; i < 10; ++i) token = run("acquire pool --shared --ttl 1h").at("token").dump();
  run("revoke pool --token ''", 2);
  run("validate pool -h", 2);
  EXPECT_EQ(run("revoke pool --token 000" + token)["revoked"], 1);
  const json holders = run("get pool").at("holders");
  for (const json& holder : holders) EXPECT_EQ(holder["revoked"], holder["token"].dump() == token);
}

TEST_F(LeaseCommands, MistakesAndOutagesAreExplained) {
  EXPECT_THAT(run("acquire printer --ttl 5", 2)["error"].dump(), HasSubstr("such as 500ms"));
  EXPECT_THAT(run("acquire printer --ttl 5ms", 2)["error"].dump(), HasSubstr("from 100"));
  EXPECT_THAT(run("release printer", 2)["error"].dump(), HasSubstr("must look like"));

  for (std::uint8_t replica = 0; replica < 3; ++replica) {
    cluster.kill(server::replica_member(replica));
  }
  EXPECT_EQ(run("acquire printer --timeout 100ms", 3)["code"], "not_executed");
}

TEST_F(LeaseCommands, ALeaseIsAdoptedCordonedAndPreempted) {
  const json first = run("acquire printer --ttl 30m");
  const std::string held = " --if-held printer:" + first.at("token").dump();
  run("hand-off " + first.at("handle").get<std::string>());
  const json second = run("adopt " + first.at("handle").get<std::string>());
  EXPECT_EQ(second.at("token"), first.at("token"));
  const std::string handle = second.at("handle");
  run("set-value --value running " + handle + held);
  EXPECT_EQ(run("cordon printer --reason fan" + held).at("holder_count"), 1);
  const json busy = run("acquire printer", 1).at("busy");
  EXPECT_EQ(busy.at("cordon"), "fan");
  EXPECT_EQ(busy.at("holders").at(0).at("value"), "running");
  EXPECT_EQ(run("uncordon printer").at("changed"), true);

  const std::string key = folder.path() / "boss.key";
  run("add-principal boss " + key + " --admin printer");
  Command preemptor = start("preempt printer --ttl 30m --hold --show-handle --key " + key);
  await_waiters("printer", 1);
  EXPECT_EQ(run("renew " + handle, 1).at("code"), "revoked");
  run("release " + handle);
  const std::string saved = preemptor.next_line().at("handle");
  EXPECT_EQ(run("release " + saved, 2).at("code"), "invalid");
  EXPECT_GT(run("set-value --value next " + saved).at("token"), first.at("token"));
  EXPECT_EQ(preemptor.interrupt(), 0);
  EXPECT_EQ(run("acquire scanner" + held, 1).at("code"), "condition_failed");
  run("acquire scanner --if-held printer", 2);
}

}  // namespace
}  // namespace tidelock
