#include <nlohmann/json.hpp>

#include <ctime>
#include <fstream>
#include <future>
#include <set>

#include "processes/running.h"

namespace tidelock::server {
namespace {

using nlohmann::json;

struct Bench : Running {
  [[nodiscard]] std::string path(const std::string& name) const { return folder.path() / name; }

  std::string small_workload(const std::string& more = "", int seconds = 1) {
    std::ofstream(path("small.toml")) << "seconds = " << seconds << R"(
      name = "small"
      preload = { leases = 100 }
      [[clients]]
      name = "rivals"
      count = 20
      ops_per_second = 1000
      mix = { acquire = 1, acquire_wait = 1, get = 1 }
      keys = { prefix = "lock/", count = 10, zipf = 0 }
      ttl_ms = [1000, 2000]
      hold_ms = [1, 5]
    )" << more;
    return path("small.toml");
  }

  [[nodiscard]] json figures(const std::string& arguments) const {
    const Ran ran = tidelock(arguments + " --json");
    EXPECT_THAT(ran, Exits(0, "\n{"));
    return json::parse(ran.output.substr(ran.output.rfind("\n{")));
  }
};

TEST_F(Bench, FindsNoViolationUnderLossAndEveryKindOfFault) {
  const Ran ran = tidelock(fmt::format("bench '{}' --history {} --timeline {} --json", EVERY_FAULT,
                                       path("history"), path("timeline.svg")));
  const json result = json::parse(ran.output.substr(ran.output.rfind("\n{")));
  SCOPED_TRACE(result.dump());
  EXPECT_THAT(ran, Exits(0, ""));
  EXPECT_EQ(result.at("live_leases_lost"), 0);
  EXPECT_EQ(result.at("violations"), 0);
  EXPECT_EQ(result.at("preloads_seen_held"), 2000);
  EXPECT_EQ(result.at("faults").size(), 13);
  for (const json& fault : result.at("faults")) EXPECT_TRUE(fault.value("caught_up", true));
  for (const char* key : {"offered",
                          "completed",
                          "ops_per_second",
                          "p50_us",
                          "p99_us",
                          "p999_us",
                          "max_us",
                          "longest_stall_ms",
                          "recovery_ms",
                          "handover_p99_us",
                          "expiry_lag_p99_ms",
                          "catch_up_s",
                          "gaps_per_second",
                          "view_changes",
                          "view_change_reasons",
                          "client_datagrams_per_op",
                          "server_datagrams_per_op",
                          "holders_watched",
                          "slow_ms",
                          "server_cpu_us_per_op",
                          "peak_rss_mb",
                          "peak_disk_mb"}) {
    EXPECT_GT(result.at(key), 0) << key;
  }

  std::set<std::string> operations;
  std::ifstream history(path("history"));
  for (std::string line; std::getline(history, line);) {
    operations.insert(json::parse(line).value("op", "(header)"));
  }
  EXPECT_THAT(operations, testing::ElementsAre("(header)", "acquire", "acquire_all", "confirm",
                                               "get", "release", "renew"));
  EXPECT_GT(std::filesystem::file_size(path("timeline.svg")), 0);
}

TEST_F(Bench, RowsLoseNoLeaseUnderLossAndEveryKindOfFault) {
  std::ofstream(path("rows.toml")) << std::ifstream(EVERY_FAULT).rdbuf() << R"(
    [[clients]]
    name = "holders"
    count = 100
    ops_per_second = 200
    mix = { renew = 60, acquire = 15, release = 10, get = 10, acquire_wait = 3, acquire_all = 2 }
    keys = { prefix = "machine/", count = 300, zipf = 0.6 }
    ttl_ms = [3000, 4000]
    wait_ms = 500
    gang = [2, 3]
    clients_per_socket = 20
    [[clients]]
    name = "tasks"
    count = 100
    ops_per_second = 50
    mix = { acquire = 1 }
    keys = { prefix = "task/", count = 1000 }
    ttl_ms = [3000, 4000]
    hold_ms = [1000, 6000]
    auto_renew = true
    clients_per_socket = 20
    [[faults]]
    at_s = 1.5
    do = "kill"
    target = "clients:tasks:40"
    for_s = 1
    [[faults]]
    at_s = 3.5
    do = "pause"
    target = "clients:tasks:40"
    for_s = 4
    [[faults]]
    at_s = 5.5
    do = "pause"
    target = "clients:holders:40"
    for_s = 1
  )";
  const json result = figures("bench " + path("rows.toml"));
  SCOPED_TRACE(result.dump());
  EXPECT_EQ(result.at("live_leases_lost"), 0);
  EXPECT_EQ(result.at("violations"), 0);
  EXPECT_GT(result.at("rows").at("completed"), result.at("library_beside_rows").at("completed"));
  EXPECT_GT(result.at("library_beside_rows").at("completed"), 0);
}

TEST_F(Bench, DelaysEachOfTheFourHopsOfAnOperation) {
  EXPECT_GT(figures("bench " + small_workload("[network]\ndelay_ms = 4")).at("p50_us"), 16'000);
}

// Any majority needs a replica of the far zone, and the clients are a zone away from the sequencer.
TEST_F(Bench, DelaysWhatCrossesBetweenZonesAndStrikesAWholeZone) {
  const json result = figures("bench " + small_workload(R"(
    zone = "office"
    [[zones]]
    name = "near"
    replicas = [0, 1]
    sequencers = [0, 1]
    [[zones]]
    name = "far"
    replicas = [2, 3]
    delay_ms = { near = 3 }
    [[zones]]
    name = "farther"
    replicas = [4]
    delay_ms = { near = 3 }
    [[zones]]
    name = "office"
    delay_ms = { near = 5 }
    [[faults]]
    at_s = 0.5
    do = "kill"
    target = "zone:far"
  )"));
  EXPECT_GT(result.at("p50_us"), 16'000);
  EXPECT_EQ(result.at("faults").at(0).at("victims"), "replica 2, replica 3");
}

// The proxy is stopped for 12 ms at a time, and operations fall due all the while.
TEST_F(Bench, AStarvedServerIsSlowAndStillAnswers) {
  const json result = figures("bench " + small_workload(R"(
    [cluster]
    proxies = 1
    [[faults]]
    at_s = 0
    do = "starve"
    target = "proxy"
  )"));
  EXPECT_GT(result.at("p99_us"), 10'000);
  EXPECT_GT(result.at("completed"), 0);
}

TEST_F(Bench, StrikesAllProxiesAtOnce) {
  const json result = figures("bench " + small_workload(R"(
    [cluster]
    proxies = 2
    [[faults]]
    at_s = 0.2
    do = "kill"
    target = "all-proxies"
    for_s = 0.5
  )"));
  EXPECT_EQ(result.at("faults").at(0).at("victims"), "proxy 0, proxy 1");
}

// Each of the two sequencers can pass 2,000 datagrams a second, and an operation takes two.
TEST_F(Bench, NoServerPassesMoreDatagramsThanItsBudget) {
  const json result = figures("bench " + small_workload(R"(
    [[bursts]]
    clients = "rivals"
    at_s = 0
    for_s = 1
    factor = 8
    [network]
    server_datagrams_per_second = 2000
  )"));
  EXPECT_GT(result.at("p50_us"), 100'000);
  EXPECT_EQ(result.at("violations"), 0);
}

TEST_F(Bench, AFloodingRunnerGetsInAndIsNoPartOfTheOfferedLoad) {
  const json result = figures("bench " + small_workload(R"(
    [flood]
    datagrams_per_second = 500
    calls_per_datagram = 25
    connections = 10
  )",
                                                        4));
  EXPECT_GT(result.at("flood_datagrams_per_second"), 0);
  EXPECT_EQ(result.at("dropped_per_second"), 0);
  EXPECT_EQ(result.at("outcomes").at("renewed"), 0);
  EXPECT_EQ(result.at("violations"), 0);
}

TEST_F(Bench, SaysWhatIsWrongBeforeItStartsAnything) {
  EXPECT_THAT(tidelock("bench " + small_workload("hold_s = 1")), Exits(2, "hold_s is not a known"));
  EXPECT_THAT(tidelock("bench " + small_workload() + " --timeline a.png"), Exits(2, ".svg"));
  EXPECT_THAT(tidelock("bench-draw " + small_workload()), Exits(2, "a timeline is"));
  EXPECT_THAT(tidelock("bench " + path("absent.toml")), Exits(2, "cannot read"));
}

constexpr const char* kJobs = R"(
  [[clients]]
  name = "jobs"
  count = 4
  ops_per_second = 50
  mix = { acquire = 1 }
  keys = { prefix = "job/", count = 1000 }
  ttl_ms = [60000, 60000]
  auto_renew = true
)";

struct Merging : Bench {
  std::future<Ran> in_background(const std::string& arguments) {
    return std::async(std::launch::async, [=, this] { return tidelock(arguments); });
  }
  std::string merge(int machines) {
    return fmt::format("bench-merge {} --listen {} --machines {}", small_workload(kJobs), address,
                       machines);
  }

  const std::string address = config.replicas[0].address.text();  // Its TCP port is free.
  const std::string share = "bench-share " + address;
};

TEST_F(Merging, ChecksAndReportsTheSharesOfSeveralLoadMachines) {
  start();
  std::array shares{in_background(share), in_background(share)};
  const json result = figures(merge(2));
  for (auto& each : shares) EXPECT_THAT(each.get(), Exits(0, "sent the records"));
  EXPECT_EQ(result.at("violations"), 0);
  EXPECT_EQ(result.at("preloads_seen_held"), 100);
  EXPECT_EQ(result.at("generator_workers"), 2);
  EXPECT_GT(result.at("completed"), 0);
  EXPECT_GT(result.at("holders_watched"), 0);
  EXPECT_LT(result.at("least_belief_left_ms"), 60'000);
  EXPECT_GT(result.at("server_datagrams_per_op"), 0);
  EXPECT_GT(result.at("clock_uncertainty_ms"), 0);
  EXPECT_TRUE(result.at("peak_rss_mb").is_null());
}

TEST_F(Merging, SaysHowManyMachinesDidNotConnect) {
  EXPECT_THAT(tidelock(fmt::format("{} --start-at {}", merge(2), std::time(nullptr))),
              Exits(2, "only 0 of the 2 load machines connected"));
}

TEST_F(Merging, NamesAMachineThatMissesTheStartAndTellsItWhy) {
  start();
  for (std::uint8_t index = 0; index < 3; ++index) cluster->kill(replica_member(index));
  auto stuck = in_background(share);
  EXPECT_THAT(tidelock(fmt::format("{} --start-at {}", merge(1), std::time(nullptr) + 10)),
              testing::AllOf(Exits(2, "load machine 1"), Exits(2, "had not set up in time")));
  EXPECT_THAT(stuck.get(), Exits(2, "had not set up in time"));
}

}  // namespace
}  // namespace tidelock::server
