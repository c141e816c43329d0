// Disks that were written under other [limits], other members or another release than the files'.
#include <fstream>

#include "config/members.h"
#include "nopaxos/state/log_store.h"
#include "processes/losing.h"
#include "processes/made_disks.h"
#include "processes/version_1.h"
#include "support/known_issue.h"

namespace tidelock::server {
namespace {

class DifferingFiles : public Losing {
 protected:
  // As if all replicas had been killed just after replica 0, as leader, had logged a change.
  void stop_during_a_change(const nopaxos::MemberList& members = {}) {
    start();
    const auto has_first_config = [](const ClusterStatus& now) {
      return now.replicas[0] && now.replicas[0]->config.durable != nopaxos::ConfigNumber{};
    };
    cluster->await(has_first_config, 60s);
    stop({0, 1, 2, 3, 4});
    const storage::PosixDisk::Options options = disk_options(config, 0);
    storage::PosixDisk disk(options);
    storage::Storage storage(disk, options.owner, net::system_entropy, config.layout);
    ASSERT_EQ(storage.snapshots().latest(), nullptr);
    nopaxos::LogStore log_store(storage.wal(), {}, storage.take_recovered());
    log_store.advance_sync_point(log_store.log().end());
    nopaxos::ClusterConfig next = log_store.log().config();
    ++next.number;
    next.members = members;
    log_store.append(next);
    ASSERT_TRUE(eventually([&] {
      storage.poll();
      log_store.note_syncs();
      log_store.write();
      return log_store.durable_end() == log_store.log().end();
    }));
  }

  void lose_disks_and_keys() {
    client.reset();
    cluster.reset();
    for (const config::Replica& replica : config.replicas)
      std::filesystem::remove_all(replica.data);
    for (const config::Path& key : {config.cluster_key, config.client_key})
      std::filesystem::remove(key);
  }
};

// Otherwise replicas whose files differ would never hear each other, if all had stopped then.
TEST_F(DifferingFiles, AReplicaThatRestartsDuringAChangeStillIgnoresItsFilesLimits) {
  stop_during_a_change();
  restart_sequencers();
  run({0});
  const ClusterStatus status =
      cluster->await([](const ClusterStatus& now) { return now.replicas[0].has_value(); }, 60s);
  EXPECT_EQ(status.replicas[0]->process.config_fingerprint, identity_of(config));
}

// No file lists that learner, so nobody could start it or remove it.
TEST_F(DifferingFiles, AnAcceptedLossDropsALearnerWhoseAdditionWasNotCommitted) {
  const std::string address = config.replicas[0].address.with_port(7555).text();
  nopaxos::MemberList members = config::list_members(config);
  members.group = {config.protocol.group.members().voters, {}, {1}};
  members.group.learners[5] = true;
  members.replicas[5] = {{1}, address};
  stop_during_a_change(members);
  for (const std::uint8_t index : {1, 2, 3, 4}) cluster->wipe(index);
  run({0, 1, 2, 3, 4});
  ASSERT_THAT(accept_loss(), Exits(0, ""));
  EXPECT_THAT(tidelock("add-replica " + address), Exits(0, "added replica 5"));
}

TEST_F(DifferingFiles, AnAcceptedLossFinishesARemovalThatWasNotCommitted) {
  nopaxos::MemberList members = config::list_members(config);
  members.group = {config.protocol.group.members().voters, {}, {1}};
  members.group.voters[4] = false;
  members.replicas[4] = {};
  stop_during_a_change(members);
  for (const std::uint8_t index : {1, 2, 3, 4}) cluster->wipe(index);
  run({0, 1, 2, 3, 4});
  ASSERT_THAT(accept_loss(), Exits(0, ""));
  EXPECT_THAT(tidelock("members").output,
              AllOf(HasSubstr("4 voters"), Not(HasSubstr("replica 4"))));
}

// That disk would begin with another snapshot, and could never install the others' view.
TEST_F(DifferingFiles, ARestoreMakesNoFurtherDiskUnderOtherLimits) {
  config.limits.max_ttl = 1min;
  start();
  const std::string backup = folder.path() / "backup";
  ASSERT_THAT(tidelock("backup " + backup), Exits(0, "is whole"));
  lose_disks_and_keys();
  const std::string restore = "restore " + backup;
  ASSERT_THAT(tidelock(restore), Exits(0, "restored replicas"));
  std::filesystem::remove_all(config.replicas[0].data);

  config::Config edited = config::load(file);
  edited.limits.max_leases = 7;
  const config::Path other = folder.path() / "other.toml";
  std::ofstream(other) << config::format(edited, other);
  EXPECT_THAT(tidelock(restore + " --replica 0 -c " + other.string()), Exits(2, "other [limits]"));
  forget_made_disks(config);
  EXPECT_THAT(tidelock(restore + " --replica 0"), Exits(0, "restored replicas [0]"));
}

TEST_F(DifferingFiles, ACopyFromBeforeTheUpgradeOpensThoughTheFilesLimitsHaveChanged) {
  init_at_version_1(file, config);
  const auto opens = [&] {
    const storage::PosixDisk::Options options = disk_options(config, 0);
    storage::PosixDisk disk(options);
    try {
      const storage::Storage storage(disk, options.owner, net::system_entropy, config.layout);
      return true;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("[limits]"));
      return false;
    }
  };
  ASSERT_TRUE(opens());
  config.limits.max_leases = 99;
  KNOWN_ISSUE(opens());
}

TEST_F(DifferingFiles, InitMakesAMissingDiskAtTheVersionOfTheOthers) {
  init_at_version_1(file, config);
  std::filesystem::remove_all(config.replicas[0].data);
  ASSERT_THAT(tidelock("init --replica 0"), Exits(0, "created"));
  const storage::PosixDisk::Options options = disk_options(config, 0);
  storage::PosixDisk disk(options);
  storage::Storage storage(disk, options.owner, net::system_entropy, config.layout);
  EXPECT_EQ(storage.take_recovered().disk_version, nopaxos::kVersion1);
}

TEST_F(DifferingFiles, AFirstStartUnderWrongLimitsKeepsTheMarkerOfThePreviousRelease) {
  create_config(file, config);
  create_cluster_key(config);
  std::filesystem::create_directories(config.replicas[0].data);
  const storage::PosixDisk::Options right = disk_options(config, 0);
  storage::PosixDisk::Options previous = right;
  previous.owner.identity = previous.owner.cluster;
  storage::PosixDisk(previous).set_marker(storage::Marker{});
  ASSERT_TRUE(storage::PosixDisk(previous).marker());
  config.limits.max_leases = 99;
  ASSERT_FALSE(storage::PosixDisk(disk_options(config, 0)).marker());
  EXPECT_TRUE(storage::PosixDisk(right).marker().has_value());
}

}  // namespace
}  // namespace tidelock::server
