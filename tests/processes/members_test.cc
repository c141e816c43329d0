// Servers are added to and removed from a real cluster, through the command line.
#include <fstream>
#include <future>
#include <set>

#include "admin/founding/init.h"
#include "processes/fleet.h"
#include "processes/losing.h"

namespace tidelock::server {
namespace {

class ChangingMembers : public Losing {
 protected:
  void start_with(std::uint8_t replicas) {
    config.replicas.resize(replicas);
    config.protocol.group.replicas = replicas;
    start();
    std::filesystem::copy(file, first_file);
  }

  std::string new_address() { return config.replicas[0].address.with_port(++last_port).text(); }

  void add_learner(std::uint8_t index) {
    ASSERT_THAT(tidelock(fmt::format("add-replica {} --data added-{}", new_address(), ++added)),
                Exits(0, fmt::format("added replica {}, as a learner", index)));
    prepare_machine(index);
  }

  void prepare_machine(std::uint8_t index) const {
    config::Config present = config::load(file);
    present.replicas[index].marker_directory = config.replicas[0].marker_directory;
    rewrite_config(file, present);
    std::filesystem::create_directory(present.replicas[index].data);
  }

  void add_voter(std::uint8_t index) {
    add_learner(index);
    cluster->start(replica_member(index));
    ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  }

  void remove(Member member) {
    ASSERT_THAT(tidelock("remove-" + member.name()), Exits(0, "removed " + member.name()));
    EXPECT_TRUE(eventually([&] { return cluster->pid(member) == 0; }));
  }

  [[nodiscard]] std::uint8_t leader() const {
    const config::Config present = config::load(file);
    return Operator(present).await(&ClusterStatus::serving, 60s).leader().value();
  }

  void use_first_file() const {
    std::filesystem::copy(first_file, file, std::filesystem::copy_options::overwrite_existing);
  }

  const config::Path first_file = folder.path() / "first.toml";
  std::uint16_t last_port = 7500;
  int added = 0;
};

TEST_F(ChangingMembers, FromThreeReplicasToSevenAndBackWithNoFailedCall) {
  start_with(3);
  const Fleet fleet(first_file, 4);
  for (std::uint8_t index = 3; index < 7; ++index) add_voter(index);
  EXPECT_THAT(tidelock("members"), Exits(0, "7 voters, of which 4 are a majority"));
  fleet.await_more_calls();

  for (int removed = 0; removed < 4; ++removed) {
    remove(replica_member(leader()));
    ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  }
  EXPECT_THAT(tidelock("members"), Exits(0, "3 voters, of which 2 are a majority"));
  EXPECT_THAT(tidelock(fmt::format("remove-replica {}", leader())), Exits(1, "needs 3 voters"));
  fleet.outlast_the_ttl();
  EXPECT_THAT(tidelock("acquire printer --ttl 3s"), Exits(0, "token"));
}

TEST_F(ChangingMembers, AChangeIsFinishedThoughTheLeaderIsKilledAtEachStage) {
  start_with(5);
  const Fleet fleet(first_file, 4);
  const auto despite_a_kill = [&](const std::string& command, const std::string& if_done) {
    const Member victim = replica_member(leader());
    std::future<Ran> first = std::async(std::launch::async, [&] { return tidelock(command); });
    std::this_thread::sleep_for(10ms);
    cluster->kill(victim);
    cluster->start(victim);
    Ran ran = first.get();
    EXPECT_TRUE(eventually([&] {
      if (ran.exit == 0 || ran.output.find(if_done) != std::string::npos) return true;
      ran = tidelock(command);
      return false;
    })) << ran.output;
  };
  const std::string addition = "add-replica " + new_address();
  despite_a_kill(addition, "added");
  EXPECT_THAT(tidelock(addition), Exits(0, "added replica 5"));
  prepare_machine(5);
  cluster->start(replica_member(5));
  despite_a_kill("wait-healthy", "can be stopped");
  EXPECT_THAT(tidelock("members"), Exits(0, "6 voters"));
  despite_a_kill("remove-replica 2", "is not a member");
  ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  EXPECT_THAT(tidelock("members"), Exits(0, "5 voters"));
  fleet.await_more_calls();
}

TEST_F(ChangingMembers, AnUnsafeOrOverlappingChangeIsRefusedAndChangesNothing) {
  start_with(5);
  EXPECT_THAT(tidelock("add-replica " + config.replicas[1].address.text()),
              Exits(2, "not used elsewhere"));
  EXPECT_THAT(tidelock("add-replica nowhere"), Exits(2, "nowhere"));
  EXPECT_THAT(tidelock("remove-replica 5"), Exits(1, "replica 5 is not a member"));
  stop({3, 4});
  EXPECT_THAT(tidelock("remove-replica 1"), Exits(1, "would lose its majority"));
  EXPECT_THAT(tidelock("members --json"), Exits(0, "\"version\":0,"));
  EXPECT_EQ(file_size(file), file_size(first_file));

  add_learner(5);
  EXPECT_THAT(tidelock("status"), Exits(0, "it is being added"));
  EXPECT_THAT(tidelock("add-replica " + new_address()), Exits(1, "replica 5 is under way"));
  EXPECT_THAT(tidelock("remove-replica 4"), Exits(1, "replica 5 is under way"));
  for (const std::uint8_t index : {5, 3, 4}) remove(replica_member(index));
  EXPECT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  EXPECT_TRUE(works());
}

TEST_F(ChangingMembers, OutdatedFilesFollowTheLogAndARemovedMachineStops) {
  start_with(3);
  const Lease lease = await_grant("printer", 10min);
  add_voter(3);
  stop({1});
  remove(replica_member(1));
  add_voter(1);

  use_first_file();
  EXPECT_THAT(tidelock("replica 1"), Exits(0, "has been removed from the cluster"));
  stop({0, 2});
  restart_sequencers();
  run({0, 2});
  EXPECT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1U);

  std::ofstream(file, std::ios::app) << "# An operator's note.\n";
  EXPECT_THAT(tidelock("members --save"), Exits(0, "earlier text is kept in"));
  EXPECT_EQ(config::load(file).replicas.at(1).address.port(), last_port);
}

TEST_F(ChangingMembers, ARemovedMachineIsAddedAgainWithItsOldDisk) {
  config.limits.max_ttl = 10min;
  start_with(5);
  remove(replica_member(4));
  const Lease lease = await_grant("printer", 10min);
  const config::Replica& machine = config.replicas[4];
  ASSERT_THAT(tidelock(fmt::format("add-replica {} --data {}", machine.address.text(),
                                   machine.data.string())),
              Exits(0, "added replica 4"));
  prepare_machine(4);
  cluster->start(replica_member(4));
  ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  EXPECT_THAT(tidelock("members"), Exits(0, "5 voters"));
  stop({0, 1});
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1U);
}

TEST_F(ChangingMembers, RivalOperatorsRemoveOnlyWhatTheyReportAndLeaveThreeVoters) {
  start_with(5);
  std::vector<std::future<Ran>> removals;
  for (int index = 0; index < 5; ++index) {
    removals.push_back(std::async(std::launch::async, [this, index] {
      return tidelock(fmt::format("remove-replica {}", index));
    }));
  }
  std::vector<int> exits;
  for (std::future<Ran>& removal : removals) exits.push_back(removal.get().exit);
  use_first_file();
  ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  const std::string listed = tidelock("members").output;
  EXPECT_THAT(listed, testing::ContainsRegex("[345] voters"));
  for (int index = 0; index < 5; ++index) {
    if (exits[index] > 1) continue;  // That command could not tell.
    const bool is_member = listed.find(fmt::format("replica {}", index)) != std::string::npos;
    EXPECT_EQ(is_member, exits[index] == 1) << index << '\n' << listed;
  }
}

TEST_F(ChangingMembers, EveryChangeIsFinishedThoughThePowerFailsDuringIt) {
  config.limits.max_ttl = 10min;
  start_with(3);
  const Lease lease = await_grant("printer", 10min);
  std::set<std::uint8_t> running{0, 1, 2};
  const auto cut_power = [&] {
    for (const std::uint8_t index : running) cluster->kill(replica_member(index));
    for (const std::uint8_t index : {0, 1, 2}) cluster->reboot(index);
    restart_sequencers();
    for (const std::uint8_t index : running) cluster->start(replica_member(index));
  };
  Duration delay{};
  const auto despite_a_cut = [&](const std::string& command, const std::string& if_done) {
    std::future<Ran> first = std::async(std::launch::async, [&] { return tidelock(command); });
    std::this_thread::sleep_for(delay += 8ms);
    cut_power();
    Ran ran = first.get();
    EXPECT_TRUE(eventually([&] {
      if (ran.exit == 0 || ran.output.find(if_done) != std::string::npos) return true;
      ran = tidelock(command);
      return false;
    })) << ran.output;
  };
  for (const std::uint8_t index : {3, 4}) {
    despite_a_cut("add-replica " + new_address(), "added");
    prepare_machine(index);
    cluster->start(replica_member(index));
    running.insert(index);
    despite_a_cut("wait-healthy", "can be stopped");
  }
  for (const std::uint8_t index : {0, 1}) {
    despite_a_cut(fmt::format("remove-replica {}", index), "is not a member");
    running.erase(index);
    ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  }
  EXPECT_THAT(tidelock("members"), Exits(0, "3 voters"));
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1U);
}

TEST_F(ChangingMembers, SequencersAndProxiesComeAndGoWithNoRestart) {
  start_with(3);
  const auto add = [&](Member member) {
    const std::string addresses = new_address() + " " + new_address();
    ASSERT_THAT(tidelock(fmt::format("add-{} {}", member.role_name(), addresses)),
                Exits(0, "added " + member.name()));
    cluster->start(member);
    ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  };
  const Fleet fleet(first_file, 4);
  for (const Member member :
       {proxy_member(0), proxy_member(1), sequencer_member(2), sequencer_member(3)}) {
    add(member);
  }
  fleet.await_more_calls();
  for (const Member member : {sequencer_member(0), sequencer_member(1), proxy_member(0)}) {
    remove(member);
  }
  EXPECT_TRUE(eventually([&] { return cluster->pid(controller_member(0)) == 0; }));
  EXPECT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  EXPECT_THAT(tidelock("failover"), Exits(0, "has taken over"));
  remove(sequencer_member(2));
  EXPECT_THAT(tidelock("remove-sequencer 3"), Exits(1, "no standby could take over"));
  fleet.outlast_the_ttl();
  EXPECT_THAT(tidelock("acquire printer --ttl 3s"), Exits(0, "token"));
}

TEST_F(ChangingMembers, AResizedGroupSurvivesAPowerCutAndThenAnAcceptedLoss) {
  config.limits.max_ttl = 10min;
  start_with(3);
  const Lease lease = await_grant("printer", 10min);
  ASSERT_TRUE(eventually([&] {  // The grant may not have needed replica 1.
    const std::optional report = cluster->status().replicas[1];
    return report && std::min(report->status.executed, report->status.durable).value > 20;
  }));
  cluster->back_up(1);
  add_voter(3);
  add_voter(4);
  remove(replica_member(0));

  stop({1, 2, 3, 4});
  for (const std::uint8_t index : {0, 1, 2}) cluster->reboot(index);
  restart_sequencers();
  for (const std::uint8_t index : {1, 2, 3, 4}) cluster->start(replica_member(index));
  ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1U);

  // The only disk that is left remembers the first three members.
  stop({1, 2, 3, 4});
  cluster->roll_back(1);
  cluster->wipe(2);
  for (const std::uint8_t index : {3, 4}) {
    const config::Path data = config::load(file).replicas[index].data;
    std::filesystem::remove_all(data);
    std::filesystem::create_directory(data);
  }
  for (const std::uint8_t index : {1, 2, 3, 4}) cluster->start(replica_member(index));
  ASSERT_THAT(confirmed("accept-loss"), Exits(0, ""));
  const config::Config present = config::load(file);
  const auto all_vote = [](const ClusterStatus& now) { return now.serving() && now.voters() == 4; };
  EXPECT_TRUE(all_vote(Operator(present).await(all_vote, 60s)));
}

TEST_F(ChangingMembers, AnAcceptedLossThatWasGivenUpStopsNoElectionAndNoLaterChange) {
  config.limits.max_ttl = 10min;
  start_with(5);
  ASSERT_THAT(tidelock("add-proxy " + new_address() + " " + new_address()), Exits(0, ""));
  const auto servers_await = [&](std::uint64_t proxies) {
    return eventually([&] {
      const std::optional members = Operator(config).ask_for_members();
      return members && members->proxies == proxies;
    });
  };
  EXPECT_TRUE(servers_await(0b1));
  remove(proxy_member(0));
  EXPECT_TRUE(servers_await(0));
  const Lease lease = await_grant("printer", 10min);
  stop({2, 3, 4});
  for (const std::uint8_t index : {0, 1}) cluster->reboot(index);
  const std::array machine{config.replicas[2].data, config.replicas[2].marker_directory};
  for (const config::Path& path : machine) {
    std::filesystem::rename(path, path.string() + ".away");
    std::filesystem::create_directory(path);
  }
  run({0, 1, 2});
  EXPECT_THAT(accept_loss(), Exits(0, ""));

  // The missing replicas turn up, and the operator goes back to them.
  stop({0, 1, 2});
  for (const config::Path& path : machine) {
    std::filesystem::remove_all(path);
    std::filesystem::rename(path.string() + ".away", path);
  }
  restart_sequencers();
  run({2, 3, 4});
  std::ignore = await_grant("scanner", 1s);
  run({0, 1});
  EXPECT_THAT(tidelock("status").output, HasSubstr("has parted replicas 0, 1 from the rest"));
  for (const std::uint8_t index : {0, 1}) cluster->wipe(index);
  run({0, 1});
  ASSERT_THAT(tidelock("wait-healthy"), Exits(0, ""));
  add_voter(5);
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1U);
}

TEST_F(ChangingMembers, ARestoreTakesItsMembersFromItsOwnFile) {
  start_with(3);
  add_voter(3);
  remove(replica_member(0));
  const config::Path backup = folder.path() / "backup";
  ASSERT_THAT(tidelock("backup " + backup.string()), Exits(0, "is whole"));
  client.reset();
  cluster.reset();
  EXPECT_THAT(tidelock("restore " + backup.string()), Exits(2, "delete the [members] table"));
  EXPECT_THAT(tidelock("init"), Exits(2, "delete the [members] table"));

  const config::Path other = folder.path() / "restored" / "tidelock.toml";
  config::Config five = LocalCluster::scratch_config(other.parent_path());
  five.layout = config.layout;
  create_config(other, five);
  ASSERT_THAT(tidelock(fmt::format("restore {} --config {}", backup.string(), other.string())),
              Exits(0, ""));
  cluster.emplace(other, five, LocalCluster::Options{servers_program});
  cluster->await([](const ClusterStatus& now) { return now.serving() && now.voters() == 5; }, 60s);
}

}  // namespace
}  // namespace tidelock::server
