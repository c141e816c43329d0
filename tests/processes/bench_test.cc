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

  std::string small_workload(const std::string& more = "") {
    std::ofstream(path("small.toml")) << R"(
      name = "small"
      seconds = 1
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
  const json result = figures(fmt::format("bench '{}' --history {} --timeline {}", EVERY_FAULT,
                                          path("history"), path("timeline.svg")));
  SCOPED_TRACE(result.dump());
  EXPECT_EQ(result.at("violations"), 0);
  EXPECT_EQ(result.at("preloads_seen_held"), 2000);
  EXPECT_EQ(result.at("faults").size(), 13);
  for (const json& fault : result.at("faults")) EXPECT_TRUE(fault.value("caught_up", true));
  for (const char* key :
       {"offered", "completed", "ops_per_second", "p50_us", "p99_us", "p999_us", "max_us",
        "longest_stall_ms", "recovery_ms", "handover_p99_us", "expiry_lag_p99_ms", "catch_up_s",
        "gaps_per_second", "view_changes", "client_datagrams_per_op", "server_cpu_us_per_op",
        "peak_rss_mb", "peak_disk_mb"}) {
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

TEST_F(Bench, DelaysEachOfTheFourHopsOfAnOperation) {
  EXPECT_GT(figures("bench " + small_workload("[network]\ndelay_ms = 4")).at("p50_us"), 16'000);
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

TEST_F(Bench, SaysWhatIsWrongBeforeItStartsAnything) {
  EXPECT_THAT(tidelock("bench " + small_workload("hold_s = 1")), Exits(2, "hold_s is not a known"));
  EXPECT_THAT(tidelock("bench " + small_workload() + " --timeline a.png"), Exits(2, ".svg"));
  EXPECT_THAT(tidelock("bench-draw " + small_workload()), Exits(2, "a timeline is"));
  EXPECT_THAT(tidelock("bench " + path("absent.toml")), Exits(2, "cannot read"));
  EXPECT_THAT(tidelock("bench-merge --clock-uncertainty-ms 1 " + small_workload()),
              Exits(2, "not from `tidelock bench --save`"));
}

TEST_F(Bench, MergesTheSharesOfSeveralLoadMachines) {
  start();
  const std::string common = fmt::format("bench {} --config {} --seed 7 --start-at {}",
                                         small_workload(), file.string(), std::time(nullptr) + 10);
  const auto drive = [&](int share) {
    return tidelock(
        fmt::format("{} --share {}/2 --save {}", common, share, path(std::to_string(share))));
  };
  auto first = std::async(std::launch::async, drive, 1);
  EXPECT_THAT(drive(2), Exits(0, "bench-merge"));
  EXPECT_THAT(first.get(), Exits(0, "bench-merge"));

  const std::string merge = "bench-merge --clock-uncertainty-ms 1 " + path("1") + " ";
  const json result = figures(merge + path("2"));
  EXPECT_EQ(result.at("violations"), 0);
  EXPECT_EQ(result.at("preloads_seen_held"), 100);
  EXPECT_TRUE(result.at("peak_rss_mb").is_null());
  EXPECT_THAT(tidelock(merge), Exits(2, "files from only 1"));
  EXPECT_THAT(tidelock(merge + path("1")), Exits(2, "same share"));
}

}  // namespace
}  // namespace tidelock::server
