// Records on real servers: the commands, and what crashes and disasters do to them.
#include <absl/cleanup/cleanup.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "processes/losing.h"

namespace tidelock::server {
namespace {

class ClusterRecords : public Losing {
 protected:
  void start_with_a_space() {
    start();
    ASSERT_THAT(patiently("add-space jobs"), Exits(0, "max_bytes=67108864 rate=20000"));
    ASSERT_THAT(patiently("set-principal default --admin jobs"), Exits(0, ""));
  }
  [[nodiscard]] Ran patiently(const std::string& arguments) const {
    return tidelock(arguments + " --timeout 60s");
  }
  Space jobs() { return client->space("jobs"); }
  [[nodiscard]] std::vector<nlohmann::json> accept_loss_and_read_its_file() const {
    const absl::Cleanup go_back = [here = std::filesystem::current_path()] { current_path(here); };
    current_path(folder.path());
    const Ran ran = accept_loss();
    EXPECT_THAT(ran, Exits(0, "may lack the commits in this file"));
    std::smatch name;
    std::regex_search(ran.output, name, std::regex("held-commits-[0-9]+.jsonl"));
    std::ifstream held(name.str());
    std::vector<nlohmann::json> lines;
    for (std::string line; std::getline(held, line);) lines.push_back(nlohmann::json::parse(line));
    return lines;
  }
  void await_committed_everywhere() {
    const ClusterStatus now = await_health();
    const nopaxos::Slot end = now.replicas[*now.leader()]->status.end;
    cluster->await([&](const ClusterStatus& later) {
      std::ignore = client->acquire("pulse").wait();  // An idle cluster commits no more slots.
      return std::ranges::all_of(later.replicas, [&](const auto& report) {
        return report && report->status.hard_state.sync_point > end + 20;
      });
    });
  }
};

// Their 35,000 parts are more than a client's queue takes of other requests.
TEST_F(ClusterRecords, OneClientSendsSixHundredLargePutsAtOnce) {
  start_with_a_space();
  Client patient({.config_file = cluster->config_file(), .retry_for = 5min});
  std::vector<Pending<Committed>> puts;
  for (int i = 0; i < 600; ++i) {
    puts.push_back(patient.space("jobs").put(std::to_string(i), std::string(50'000, 'v')));
  }
  EXPECT_EQ(std::ranges::count_if(puts, [](auto& put) { return bool(put.wait()); }), 600);
}

TEST_F(ClusterRecords, TheCommandsKeepAnyBytesAndExitByTheAnswer) {
  start();
  EXPECT_THAT(patiently("put-record jobs k v"), Exits(2, "tidelock add-space"));
  ASSERT_THAT(patiently("add-space jobs --max-bytes 1000000"), Exits(0, "max_bytes=1000000"));
  const std::string as_client = " --key " + config.client_key.string();
  EXPECT_THAT(patiently("put-record jobs k v" + as_client),
              Exits(2, "set-principal default --admin"));
  EXPECT_THAT(patiently("add-space more" + as_client), Exits(2, "cluster key only"));

  EXPECT_THAT(patiently("get-record jobs job/1"), Exits(1, "no such record"));
  EXPECT_THAT(patiently("put-record jobs job/1 '' --if-revision 0"), Exits(0, "revision="));
  EXPECT_THAT(patiently("put-record jobs job/1 x --if-revision 0 --json"),
              Exits(1, "\"conflict\""));
  EXPECT_THAT(patiently("put-record jobs job/1 x --if-held leader:1"), Exits(1, "does not hold"));
  EXPECT_THAT(patiently("put-record jobs job/1"), Exits(2, "give a value"));
  EXPECT_THAT(patiently("put-record jobs job/1 --file /dev/zero"), Exits(2, "over 65536 bytes"));
  EXPECT_THAT(patiently("put-record jobs job/1 --file /"), Exits(2, "cannot read"));

  const std::string value = std::string("\xff\r\n\0", 4) + std::string(65'532, 'v');
  std::ofstream(folder.path() / "value") << value;
  ASSERT_THAT(patiently("put-record jobs job/2 --file - <" + (folder.path() / "value").string()),
              Exits(0, ""));
  EXPECT_EQ(patiently("get-record jobs job/2 --raw").output, value);
  EXPECT_THAT(patiently("get-record jobs job/2 --json"), Exits(0, "\"value_base64\":\"/w0KAHZ2"));
  EXPECT_THAT(patiently("list-records jobs job/ --limit 1"), Exits(0, "version=1 value=\"\"\n"));

  Shell watch(fmt::format("exec '{}' watch-records jobs job/1 --initial --timeout 60s -c '{}'",
                          TIDELOCK_PROGRAM, file.string()));
  EXPECT_THAT(watch.line(), HasSubstr("key=job/1"));
  EXPECT_THAT(watch.line(), HasSubstr("watching=job/1"));
  EXPECT_THAT(patiently("remove-space jobs"), Exits(2, "has 2 records"));
  EXPECT_THAT(patiently("delete-record jobs job/ --prefix"), Exits(0, "deleted=2"));
  EXPECT_THAT(watch.line(), HasSubstr("deleted=true"));
  watch.signal(SIGTERM);
  EXPECT_THAT(patiently("set-space jobs --rate 5"), Exits(0, "max_bytes=1000000 rate=5"));
  EXPECT_THAT(patiently("spaces"), Exits(0, "space=jobs records=0"));
  EXPECT_THAT(patiently("remove-space jobs"), Exits(0, ""));
  EXPECT_EQ(patiently("spaces").output, "");
}

TEST_F(ClusterRecords, NoSwapIsLostOrRepeatedWhileServersCrashAndADiskIsReplaced) {
  start_with_a_space();
  const Token first = jobs().put("count", "").wait()->revision;
  std::atomic<bool> is_over = false;
  const auto count_up = [&] {
    Client own({.config_file = file, .retry_for = 60s, .resolve_for = 60s});
    std::uint64_t swaps = 0;
    while (!is_over) {
      const Record seen = own.space("jobs").get("count").wait().value().value();
      const std::string value(seen.version % 3 * 2000, 'v');
      Result<Committed> done = own.space("jobs").put("count", value, {seen.revision}).wait();
      EXPECT_TRUE(done || done.failure().code == Failure::Code::kConflict)
          << done.failure().message;
      swaps += done ? 1 : 0;
    }
    return swaps;
  };
  std::array counters{std::async(std::launch::async, count_up),
                      std::async(std::launch::async, count_up)};
  const absl::Cleanup end_counting = [&] { is_over = true; };
  const auto version = [&] { return jobs().get("count").wait().value()->version; };
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(eventually([&, before = version()] { return version() > before + 30; }));
    const std::uint8_t leader = *await_health().leader();
    stop({leader});
    if (round == 1) cluster->wipe(leader);
    run({leader});
    if (round == 2) restart_sequencers();
  }
  await_health();
  is_over = true;
  const std::uint64_t swaps = counters[0].get() + counters[1].get();
  EXPECT_EQ(version(), 1 + swaps);

  stop({0, 1, 2, 3, 4});
  run({0, 1, 2, 3, 4});
  RecordWatch watch = jobs().watch(KeyRange::all(), {first}).wait().value();
  for (std::uint64_t last = 1; last < 1 + swaps;) {
    const RecordChanges news = watch.next().wait().value();
    for (const Record& change : news.changes) ASSERT_EQ(change.version, ++last);
  }
}

TEST_F(ClusterRecords, ARestoreKeepsThemAboveEveryEarlierRevision) {
  start_with_a_space();
  const std::string value(60'000, 'v');
  const Token backed_up = jobs().put("k", value).wait()->revision;
  const std::string backup = folder.path() / "backup";
  ASSERT_THAT(tidelock("backup --json " + backup), Exits(0, "\"records\":1"));
  const Token lost = jobs().put("k", "later").wait()->revision;
  no_failover.reset();
  client.reset();
  cluster.reset();

  const config::Path new_file = folder.path() / "successor" / "tidelock.toml";
  const config::Config planned = LocalCluster::scratch_config(new_file.parent_path());
  std::filesystem::create_directory(new_file.parent_path());
  std::ofstream(new_file) << format(planned, new_file);
  ASSERT_THAT(tidelock("restore " + backup + " --config " + new_file.string()),
              Exits(0, "1 records have GONE BACK"));
  cluster.emplace(new_file, planned, LocalCluster::Options{TIDELOCK_PROGRAM});
  write_client_key(new_file);
  client.emplace(ClientOptions{.config_file = new_file, .retry_for = 60s});
  const Record kept = jobs().get("k").wait().value().value();
  EXPECT_TRUE(kept.value == value && kept.created == backed_up);
  EXPECT_GT(kept.revision, lost);
  EXPECT_EQ(jobs().put("k", "", {lost}).wait().failure().code, Failure::Code::kConflict);
  EXPECT_EQ(jobs().watch(KeyRange::all(), {lost}).wait().failure().code,
            Failure::Code::kHistoryGone);
  EXPECT_GT(jobs().put("k", "", {kept.revision}).wait()->revision, kept.revision);
}

// Every replica logs the second commit, and then starts again to stop before it.
TEST_F(ClusterRecords, AnAcceptedLossKeepsThemAndSavesTheCommitsThatItDoesNotApply) {
  start_with_a_space();
  jobs().put("k", "applied").wait().value();
  await_committed_everywhere();
  const ClusterStatus before = await_health();
  config.protocol.halt_at_slot = before.replicas[*before.leader()]->status.end.value;
  const std::string value(3000, 'v');
  const Token confirmed_at = jobs().put("k", value).wait()->revision;
  await_committed_everywhere();
  stop({0, 1, 2, 3, 4});
  std::ofstream(file) << config::format(config, file);
  run({0, 1, 2, 3, 4});
  cluster->await([](const ClusterStatus& now) {
    return std::ranges::all_of(now.replicas, [](auto& it) { return it && it->status.halted; });
  });

  const nlohmann::json commit = accept_loss_and_read_its_file().at(0);
  EXPECT_EQ(commit["space"], "jobs");
  EXPECT_EQ(commit["principal"], "default");
  EXPECT_EQ(commit["changes"][0]["value"], value);

  const Record kept = jobs().get("k").wait().value().value();
  EXPECT_EQ(kept.value, "applied");
  EXPECT_GT(kept.revision, confirmed_at);
}

// The followers are gone before they log the last commit, but the leader executes it.
TEST_F(ClusterRecords, AnAcceptedLossFromARunningLeaderDoesNotKeepACommitThatOnlyItHasRun) {
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  start_with_a_space();
  jobs().put("k", "confirmed").wait().value();
  await_committed_everywhere();
  Client hasty({.config_file = file, .retry_for = 2s, .resolve_for = 1ms});
  // From then on it is registered, and has no call out.
  ASSERT_TRUE(eventually([&] { return bool(hasty.space("jobs").erase("absent").wait()); }));
  await_committed_everywhere();
  const std::uint8_t leader = *await_health().leader();
  const auto each_follower = [&](const auto& act) {
    for (std::uint8_t replica = 0; replica < 5; ++replica) {
      if (replica != leader) act(replica);
    }
  };
  each_follower([&](std::uint8_t it) { cluster->pause(replica_member(it)); });
  ASSERT_EQ(hasty.space("jobs").put("k", "unproven").wait().failure().code,
            Failure::Code::kUnknown);
  // An empty replica that caught up could be chosen in the leader's place.
  const auto cut_off = [&](bool on) {
    each_follower([&](auto it) { cluster->cut(replica_member(leader), replica_member(it), on); });
  };
  cut_off(true);
  each_follower([&](std::uint8_t it) { cluster->wipe(it); });
  each_follower([&](std::uint8_t it) { run({it}); });
  const std::jthread mender([&] {
    eventually([&] {
      return std::ranges::any_of(std::filesystem::directory_iterator(folder.path()),
                                 [](auto& entry) { return entry.path().extension() == ".jsonl"; });
    });
    cut_off(false);
  });

  const std::vector held = accept_loss_and_read_its_file();
  ASSERT_EQ(held.size(), 1);
  EXPECT_TRUE(held[0]["kind"] == "commit" && held[0]["changes"][0]["value"] == "unproven");
  EXPECT_EQ(jobs().get("k").wait().value().value().value, "confirmed");
}

}  // namespace
}  // namespace tidelock::server
