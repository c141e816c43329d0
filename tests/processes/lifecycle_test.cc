// The runbook of docs/lifecycle.md, followed while clients work.
#include <atomic>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "processes/made_disks.h"
#include "processes/running.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

// Clients that take turns at one lease without a pause, and notice whatever goes wrong.
class Load {
 public:
  explicit Load(const config::Path& file) {
    for (int i = 0; i < kClients; ++i) {
      threads_.emplace_back([this, file](const std::stop_token& stop) {
        Client client({.config_file = file, .retry_for = 60s});
        while (!stop.stop_requested()) take_a_turn(client);
      });
    }
  }

  bool goes_on() {
    const int before = turns_;
    return eventually([&] { return turns_ > before + 20; });
  }
  // Ends it, and returns the last token.
  Token stop() {
    threads_.clear();
    return last_token_;
  }

 private:
  static constexpr int kClients = 4;

  void take_a_turn(Client& client) {
    auto lease = client.acquire("turn", {.ttl = 5min, .wait = 5min}).wait();
    ASSERT_TRUE(lease) << lease.failure().message;
    EXPECT_LT(last_token_.exchange(lease->token()), lease->token());
    const auto released = lease->release().wait();
    ASSERT_TRUE(released) << released.failure().message;
    ++turns_;
  }

  std::atomic<int> turns_ = 0;
  std::atomic<Token> last_token_{};
  std::vector<std::jthread> threads_;
};

class Lifecycle : public Running {
 protected:
  void terminate(Member member) {
    const std::optional<Process> process = Process::adopt(cluster->pid(member));
    ASSERT_TRUE(process);
    process->signal(SIGTERM);
    ASSERT_TRUE(eventually([&] { return !process->running(); }));
  }

  void write_config() { std::ofstream(file) << format(config, file); }

  nlohmann::json json_of(const std::string& arguments) {
    const std::string output = tidelock(arguments + " --json").output;  // After any progress.
    return nlohmann::json::parse(output.substr(output.find('{')));
  }

  const std::string backup = folder.path() / "backup";
};

TEST_F(Lifecycle, LeadershipIsHandedOverOnCommand) {
  const std::uint8_t leader = *start_without_failovers({Reason::kHandover}).leader();
  Load load(file);
  ASSERT_TRUE(load.goes_on());
  EXPECT_THAT(tidelock("handover"), Exits(0, fmt::format("taken over from replica {}", leader)));
  EXPECT_TRUE(load.goes_on());
}

TEST_F(Lifecycle, ARollingRestartFailsNoRequest) {
  start_without_failovers({Reason::kHandover, Reason::kSequencerStopping});
  Load load(file);
  for (const nopaxos::Node node : nodes_of(config)) {
    const Member member = member_at(node);
    terminate(member);
    cluster->start(member);
    ASSERT_THAT(tidelock("wait-healthy"), Exits(0, "can be stopped"));
    ASSERT_TRUE(load.goes_on());
  }
}

TEST_F(Lifecycle, AReplicaMovesAndItsOldMachineCannotComeBackAsItWas) {
  config.protocol.snapshot_after_bytes = 16 << 10;
  config.protocol.log_tail_bytes = 0;
  const std::uint8_t moved =
      (*start_without_failovers({Reason::kReplicaRejoined, Reason::kHandover}).leader() + 1) % 5;
  const std::string replace = fmt::format("replace {}", moved);
  Load load(file);
  ASSERT_TRUE(load.goes_on());

  // The old machine is left running.
  const config::Replica old_machine = config.replicas[moved];
  config.replicas[moved] = {old_machine.address.with_port(7420), folder.path() / "new",
                            old_machine.marker_directory / "new"};
  fs::create_directory(config.replicas[moved].data);
  write_config();
  EXPECT_THAT(tidelock(replace), Exits(3, "nothing answers at"));
  Tether tether;
  const Process newcomer = Process::spawn(
      {TIDELOCK_PROGRAM, {"replica", std::to_string(moved), "--config", file}, "/dev/null"},
      tether);
  ASSERT_TRUE(eventually([&] { return tidelock(replace).exit == 0; }));

  const Member spared[] = {replica_member((moved + 1) % 5), replica_member((moved + 2) % 5)};
  for (const Member member : spared) terminate(member);
  ASSERT_TRUE(load.goes_on()) << "the new machine makes the majority";
  for (const Member member : spared) cluster->start(member);
  ASSERT_THAT(tidelock("wait-healthy"), Exits(0, "can be stopped"));

  ASSERT_EQ(cluster->status(10s).replicas[moved]->status.hard_state.trust,
            nopaxos::Trust::kVerified);
  config.replicas[moved] = old_machine;
  write_config();
  newcomer.signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return tidelock(replace).exit == 0; }));
  EXPECT_EQ(await_health().replicas[moved]->status.events[nopaxos::Event::kFoundReplaced], 1U);
  EXPECT_TRUE(load.goes_on());
}

TEST_F(Lifecycle, AnOldMachineThatStillRunsDoesNotHideItsSuccessor) {
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;  // So that no link lapses.
  const std::uint8_t leader = start().leader().value();
  const std::uint8_t moved = (leader + 1) % 5;
  config::Replica& it = config.replicas[moved];
  it = {it.address.with_port(7420), folder.path() / "new", it.marker_directory / "new"};
  fs::create_directory(it.data);
  write_config();
  Tether tether;
  std::ignore = Process::spawn(
      {TIDELOCK_PROGRAM, {"replica", std::to_string(moved), "--config", file}, "/dev/null"},
      tether);
  ASSERT_TRUE(eventually([&] { return tidelock(fmt::format("replace {}", moved)).exit == 0; }));

  Operator admin(config);
  Instant unheard_at = net::now();  // Each machine tries its links ten times a second.
  EXPECT_TRUE(eventually([&] {
    const ClusterStatus status = admin.survey(10s);
    const bool heard =
        status.replicas[leader] && status.replicas[moved] && status.unheard_by(leader).empty();
    if (!heard) unheard_at = net::now();
    return net::now() - unheard_at > 5s;
  }));
}

// A controller kills a silent sequencer only if some other server answers it.
TEST_F(Lifecycle, AControllerFollowsTheReplicasToTheirNewMachines) {
  start();
  std::array<Tether, 3> tethers;
  for (std::uint8_t moved = 0; moved < 3; ++moved) {
    terminate(replica_member(moved));
    config::Replica& it = config.replicas[moved];
    it = {it.address.with_port(7420 + moved), it.data.string() + ".new",
          it.marker_directory / "new"};
    fs::create_directory(it.data);
    write_config();
    std::ignore = Process::spawn(
        {TIDELOCK_PROGRAM, {"replica", std::to_string(moved), "--config", file}, "/dev/null"},
        tethers[moved]);
    ASSERT_TRUE(eventually([&] { return tidelock(fmt::format("replace {}", moved)).exit == 0; }));
    ASSERT_TRUE(eventually([&] { return tidelock("wait-healthy").exit == 0; }));
  }
  for (const std::uint8_t old : {3, 4}) terminate(replica_member(old));
  ASSERT_TRUE(works());

  for (const std::uint8_t index : {0, 1}) cluster->pause(sequencer_member(index));
  EXPECT_TRUE(works());
}

TEST_F(Lifecycle, ARestoredClusterWaitsOutOldHoldersAndCarriesOnAboveEveryToken) {
  start_without_failovers();
  const std::string key = folder.path() / "runners.key";
  ASSERT_EQ(tidelock("add-principal runners " + key + " --hold machine/").exit, 0);
  ASSERT_TRUE(works());
  const Handle old_handle = client->acquire("printer", {.ttl = 10min}).wait()->detach();
  Load load(file);
  ASSERT_THAT(tidelock("backup " + backup), Exits(0, "2 principals"));
  ASSERT_TRUE(load.goes_on());
  const Token last_token = load.stop();
  EXPECT_LT(json_of("check-backup " + backup)["last_token"], last_token);

  const config::Path elsewhere = folder.path() / "successor";
  const config::Path new_file = elsewhere / "tidelock.toml";
  const config::Config planned = LocalCluster::scratch_config(elsewhere);
  fs::create_directory(elsewhere);
  std::ofstream(new_file) << format(planned, new_file);
  const std::string there = " --config " + new_file.string();
  const std::string restore = "restore " + backup + there;
  EXPECT_THAT(tidelock(restore), Exits(2, "still runs"));
  no_failover.reset();
  client.reset();
  cluster.reset();
  ASSERT_THAT(tidelock(restore), Exits(0, "until YOU RUN `tidelock shorten-wait"));
  EXPECT_THAT(tidelock(restore), Exits(2, "restored into already"));
  EXPECT_THAT(tidelock("init" + there), Exits(2, "tidelock restore"));
  fs::remove_all(planned.replicas[4].data);
  forget_made_disks(planned);
  ASSERT_THAT(tidelock("restore " + backup + " --replica 4" + there), Exits(0, "[4]"));

  const Instant began = net::now();
  cluster.emplace(new_file, planned, LocalCluster::Options{TIDELOCK_PROGRAM});
  write_client_key(new_file);
  client.emplace(ClientOptions{.config_file = new_file, .retry_for = 60s});
  const std::string shorten = "shorten-wait --longest-ttl 3s" + there;
  cluster->await(&ClusterStatus::serving, 60s);
  ASSERT_TRUE(
      eventually([&] { return tidelock(shorten).exit == 2; }));  // The printer's was longer.
  ASSERT_TRUE(eventually([&] { return tidelock(shorten + " --holders-are-gone").exit == 0; }));
  Token token{};
  ASSERT_TRUE(eventually([&] {
    auto lease = client->acquire("printer").wait();
    if (lease) token = lease->token();
    if (!lease) {
      EXPECT_THAT(lease.failure().message, HasSubstr("restored from a backup"));
    }
    return token != Token{};
  }));
  EXPECT_GT(net::now() - began, 3s);
  EXPECT_GT(token, last_token);
  EXPECT_FALSE(client->renew(old_handle).wait());

  const std::string acquire = "acquire machine/7 --timeout 1s --key " + key + there;
  EXPECT_THAT(tidelock(acquire).output, HasSubstr("does not accept this key"));
  ASSERT_EQ(tidelock("rotate-principal runners " + key + there).exit, 0);
  EXPECT_THAT(tidelock("acquire machine/7 --timeout 60s --key " + key + there), Exits(0, "token="));

  cluster->wipe(2);
  cluster->start(replica_member(2));
  await_health();
}

TEST_F(Lifecycle, ADamagedBackupChangesNothing) {
  start();
  ASSERT_THAT(tidelock("backup " + backup), Exits(0, "is whole"));
  EXPECT_THAT(tidelock("backup " + backup), Exits(2, "exists already"));
  EXPECT_THAT(tidelock("backup " + backup + "-folder/file"), Exits(2, "cannot write"));
  client.reset();
  cluster.reset();
  EXPECT_THAT(tidelock("backup " + backup + "-2"), Exits(3, "no server answers"));

  const config::Path elsewhere = folder.path() / "successor";
  const std::string there = " --config " + (elsewhere / "tidelock.toml").string();
  std::fstream(backup).seekp(std::streamoff(fs::file_size(backup) / 2)) << "rot";
  EXPECT_THAT(tidelock("restore " + backup + there), Exits(2, "is damaged"));
  fs::resize_file(backup, 20);
  EXPECT_THAT(tidelock("restore " + backup + there), Exits(2, "cut short"));
  EXPECT_THAT(tidelock("restore " + file.string() + there), Exits(2, "is not a backup"));
  EXPECT_FALSE(fs::exists(elsewhere));
}

}  // namespace
}  // namespace tidelock::server
