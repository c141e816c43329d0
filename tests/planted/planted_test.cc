// The bench, run against servers that are wrong on purpose. Each bug must show in the result.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include <fstream>

#include "support/shell.h"
#include "support/temp_folder.h"

namespace tidelock::planted {
namespace {

using nlohmann::json;
using testing::ElementsAre;

// Half of the runners die with leases, behind which the schedulers wait.
constexpr std::string_view kRunners = R"(
  name = "runners"
  seconds = 4
  preload = { leases = 100 }
  [[clients]]
  name = "runners"
  count = 40
  ops_per_second = 800
  mix = { renew = 80, acquire = 10, release = 10 }
  keys = { prefix = "machine/", count = 100 }
  ttl_ms = [500, 500]
  [[clients]]
  name = "schedulers"
  count = 40
  ops_per_second = 200
  mix = { get = 3, acquire_wait = 1 }
  keys = { prefix = "machine/", count = 100 }
  ttl_ms = [500, 500]
  wait_ms = 2000
  hold_ms = [1, 10]
  [[faults]]
  at_s = 0.5
  do = "kill"
  target = "clients:runners:50"
)";

// Each job soon holds what it will hold, and then only its library sends anything.
constexpr std::string_view kJobs = R"(
  name = "jobs"
  seconds = 4
  [[clients]]
  name = "jobs"
  count = 20
  ops_per_second = 100
  mix = { acquire = 1 }
  keys = { prefix = "job/", count = 1000000 }
  ttl_ms = [1200, 1200]
  auto_renew = true
  [[clients]]
  name = "readers"
  count = 5
  ops_per_second = 100
  mix = { get = 1 }
  keys = { prefix = "job/", count = 1000000 }
  ttl_ms = [1200, 1200]
  [[bursts]]
  clients = "jobs"
  at_s = 0.5
  for_s = 4
  factor = 0
)";

constexpr std::string_view kReaders = R"(
  name = "readers"
  seconds = 2
  [[clients]]
  name = "readers"
  count = 5
  ops_per_second = 20
  mix = { get = 1 }
  keys = { prefix = "job/", count = 100 }
  ttl_ms = [1200, 1200]
)";

struct Planted : testing::Test {
  void run(std::string_view bug, std::string_view workload, std::string_view more = "") {
    const std::string file = folder.path() / "workload.toml";
    std::ofstream(file) << workload << more;
    support::Shell shell(
        fmt::format("PLANTED_BUG={} '{}' bench '{}' --json 2>&1", bug, PLANTED_PROGRAM, file));
    const std::string output = shell.rest();
    exit_code = shell.exit_code();
    trace.emplace(__FILE__, __LINE__, output);
    result = json::parse(output.substr(output.rfind("\n{")));
  }
  [[nodiscard]] int ended(const char* how) const { return result.at("outcomes").at(how); }
  [[nodiscard]] int violations(const char* kind) const {
    return result.at("violations_by_kind").value(kind, 0);
  }
  [[nodiscard]] std::vector<std::string> failures() const { return result.at("failures"); }
  [[nodiscard]] int not_completed() const {
    return result.at("offered").get<int>() - result.at("completed").get<int>();
  }

  support::TempFolder folder;
  json result;
  int exit_code = 0;
  std::optional<testing::ScopedTrace> trace;
};

TEST_F(Planted, WithNoBugThereIsNoViolationAndNoError) {
  run("none", kRunners);
  EXPECT_EQ(exit_code, 0);
  EXPECT_EQ(not_completed(), ended("unknown") + ended("not_executed"));
  EXPECT_GT(result.at("requests_executed"), 0);
  EXPECT_LE(result.at("requests_executed"), result.at("completed"));
  EXPECT_EQ(result.at("holders_watched"), 0);
  EXPECT_TRUE(result.at("least_belief_left_ms").is_null());
}

TEST_F(Planted, MalformedAnswersDoNotCompleteAndThePreloadsAreMissed) {
  run("malformed", kRunners);
  EXPECT_EQ(result.at("completed"), 0);
  EXPECT_GT(ended("invalid"), 0);
  EXPECT_EQ(violations("preload_missing"), 100);
  EXPECT_EQ(exit_code, 1);
}

TEST_F(Planted, AFullTableDoesNotComplete) {
  run("full", kRunners);
  EXPECT_GT(ended("full"), 0);
  EXPECT_EQ(result.at("completed"), ended("read"));
}

TEST_F(Planted, LeasesThatLastAnExtraHourExpireLateAndKeepWaitersWaiting) {
  run("extra-hour", kRunners);
  EXPECT_GT(violations("late_expiry"), 0);
  EXPECT_GT(result.at("expiry_lag_p99_ms"), 1000);
  EXPECT_EQ(exit_code, 1);
}

TEST_F(Planted, RevokedRenewalsDoNotCompleteAndValiditiesLapse) {
  run("revoked", kJobs);
  EXPECT_GT(ended("revoked"), 0);
  EXPECT_GE(not_completed(), ended("revoked"));
  EXPECT_EQ(result.at("beliefs_lapsed"), ended("granted"));
}

// With a million names, no reader comes upon one of the lost leases during the run.
TEST_F(Planted, RenewalsThatAreNeverAnsweredLoseLiveLeases) {
  run("swallowed", kJobs);
  EXPECT_EQ(ended("renewed"), 0);
  EXPECT_GT(not_completed(), 0);
  EXPECT_GT(result.at("live_leases_lost"), ended("granted") / 2);
  EXPECT_EQ(result.at("names_unread"), 0);
  EXPECT_GT(result.at("worst_datagrams_per_op"), 1);
  EXPECT_THAT(failures(), ElementsAre("live_leases_lost", "beliefs_lapsed"));
  EXPECT_EQ(exit_code, 1);
}

TEST_F(Planted, AnOutageDoesNotExcuseALostLease) {
  run("revoked", kJobs, "[[faults]]\nat_s = 3\ndo = 'pause'\ntarget = 'all-replicas'\nfor_s = 0.1");
  EXPECT_THAT(failures(), ElementsAre("live_leases_lost"));
  EXPECT_EQ(exit_code, 1);
}

TEST_F(Planted, LapsedValiditiesFailARunThatLosesNoLease) {
  run("denied", kJobs);
  EXPECT_EQ(result.at("holders_watched"), ended("granted"));
  EXPECT_EQ(result.at("least_belief_left_ms"), 0);
  EXPECT_THAT(failures(), ElementsAre("beliefs_lapsed"));
  EXPECT_EQ(exit_code, 1);
}

TEST_F(Planted, SlowReadsMakeSlowWindows) {
  run("slow-reads", kReaders);
  EXPECT_GE(result.at("slow_ms"), 100);
}

TEST_F(Planted, NeedlessNoticesCountAsTheServersDatagrams) {
  std::string writers(kReaders);  // Only a logged request can cause notices.
  run("talkative", writers.replace(writers.find("get = 1"), 3, "acquire"));
  EXPECT_GT(result.at("server_datagrams_per_op"), 3);
}

TEST_F(Planted, AHeldNameThatIsGrantedAgainIsAViolation) {
  run("granted-again", kRunners);
  EXPECT_GT(violations("overlapping_beliefs"), 0);
  EXPECT_GT(violations("double_grant"), 0);
  EXPECT_EQ(exit_code, 1);
}

TEST_F(Planted, ARenewalThatIsAcknowledgedButNotAppliedIsAViolation) {
  run("not-extended", kRunners);
  EXPECT_GT(violations("overlapping_beliefs"), 0);
  EXPECT_EQ(exit_code, 1);
}

// The service keeps the leases through the outage, rightly, and renewals then revive them.
TEST_F(Planted, AnOutageLongerThanTheTtlLapsesValiditiesAndIsNoLateExpiry) {
  run("none", kJobs, "[[faults]]\nat_s = 1\ndo = 'pause'\ntarget = 'all-replicas'\nfor_s = 2.5");
  EXPECT_GT(result.at("beliefs_lapsed"), 0);
  EXPECT_FALSE(result.at("slow_intervals").empty());
  EXPECT_EQ(exit_code, 0);
}

// The sequencers serve the clients, but lease time is slow until the proxy returns.
TEST_F(Planted, LeasesThatAreKeptWhileTheProxiesAreDownAreNoLateExpiry) {
  run("none", kRunners, R"(
    [[faults]]
    at_s = 0.1
    do = "kill"
    target = "all-proxies"
    for_s = 3
    [cluster]
    proxies = 1
  )");
  EXPECT_GT(result.at("expiry_lag_p99_ms"), 1000);
  EXPECT_EQ(result.at("violations"), 0);
}

// Nine in ten clients of the first population are rows, which keep their own records and local
// validities.
struct PlantedAmongRows : Planted {
  void run(std::string_view bug, std::string_view workload, std::string_view more = "") {
    std::string shared(workload);
    Planted::run(bug, shared.insert(shared.find("count ="), "clients_per_socket = 10\n"), more);
    EXPECT_GT(rows("offered"), result.at("library_beside_rows").at("offered"));
  }
  [[nodiscard]] int rows(const char* key) const { return result.at("rows").at(key); }
};

constexpr std::string_view kTriers = R"(
  name = "triers"
  seconds = 3
  [[clients]]
  name = "triers"
  count = 20
  ops_per_second = 400
  mix = { acquire = 1 }
  keys = { prefix = "row/", count = 1000000 }
  ttl_ms = [100, 100]
)";

TEST_F(PlantedAmongRows, WithNoBugEveryAnswerIsCheckedAndRight) {
  run("none", kRunners);
  EXPECT_EQ(exit_code, 0);
  EXPECT_GE(result.at("records_checked"), result.at("requests_executed"));
}

// The library's tenth alone could not send so many.
TEST_F(PlantedAmongRows, LeasesRenewByKeepAlives) {
  run("none", kJobs, "[[faults]]\nat_s = 3\ndo = 'pause'\ntarget = 'all-replicas'\nfor_s = 0.1");
  EXPECT_EQ(result.at("violations"), 0);
  EXPECT_GT(result.at("keep_alives"), ended("renewed") / 6);
}

TEST_F(PlantedAmongRows, RevokedRenewalsLapseEveryValidity) {
  run("revoked", kJobs);
  EXPECT_EQ(result.at("beliefs_lapsed"), ended("granted"));
}

TEST_F(PlantedAmongRows, RenewalsThatAreNeverAnsweredLoseLiveLeases) {
  run("swallowed", kJobs);
  EXPECT_EQ(ended("renewed"), 0);
  EXPECT_GT(result.at("live_leases_lost"), ended("granted") / 2);
  EXPECT_THAT(failures(), ElementsAre("live_leases_lost", "beliefs_lapsed"));
}

TEST_F(PlantedAmongRows, LapsedValiditiesFailARunThatLosesNoLease) {
  run("denied", kJobs);
  EXPECT_EQ(result.at("holders_watched"), ended("granted"));
  EXPECT_THAT(failures(), ElementsAre("beliefs_lapsed"));
}

TEST_F(PlantedAmongRows, AHeldNameThatIsGrantedAgainIsAViolation) {
  run("granted-again", kRunners);
  EXPECT_GT(violations("overlapping_beliefs"), 0);
  EXPECT_GT(violations("double_grant"), 0);
}

TEST_F(PlantedAmongRows, ARenewalThatIsAcknowledgedButNotAppliedIsAViolation) {
  run("not-extended", kRunners);
  EXPECT_GT(violations("overlapping_beliefs"), 0);
}

// With one identity each, the 20 clients could complete only 80 writes.
TEST_F(PlantedAmongRows, AnEvictedClientRegistersAgain) {
  run("forgetful", kTriers);
  EXPECT_GT(ended("unknown"), 0);
  EXPECT_GT(rows("completed"), 80);
  EXPECT_EQ(result.at("violations"), 0);
}

// With this delay, several writes of a client gather into each batch.
TEST_F(PlantedAmongRows, AWriteThatFindsNoRoomForItsResultIsSentAgain) {
  run("one-result", kTriers, "[network]\ndelay_ms = 5");
  EXPECT_EQ(not_completed(), 0);
  EXPECT_EQ(result.at("violations"), 0);
}

}  // namespace
}  // namespace tidelock::planted
