// `upgrade`, `limits` and `set-limit`, on real servers.
#include <fstream>

#include "processes/losing.h"
#include "processes/version_1.h"

namespace tidelock::server {
namespace {

class Reconfiguring : public Losing {
 protected:
  // Until each replica has a new snapshot, it needs the limits in its file.
  void lift_from_version_1() {
    init_at_version_1(file, config);
    start();
    cluster->await([](const ClusterStatus& now) {
      return std::ranges::all_of(now.replicas, [](const auto& replica) {
        return replica && replica->config.durable != nopaxos::ConfigNumber{};
      });
    });
  }

  void restart_each_server() {
    for (const Member member : members_of(config)) {
      cluster->kill(member);
      cluster->start(member);
      await_health();
    }
  }

  [[nodiscard]] std::string back_up(const std::string& name) const {
    const config::Path backup = folder.path() / name;
    EXPECT_THAT(tidelock("backup " + backup.string()), Exits(0, "is whole"));
    std::string format;
    std::ifstream in(backup);
    std::getline(in, format);
    return format;
  }

  // So that only the disks know of the raise.
  void forget_max_ttl_record() const {
    std::filesystem::remove(config.cluster_key.string() + ".max-ttl-ms");
  }
};

TEST_F(Reconfiguring, FinalizeNamesASilentServerAndThenTurnsOnTheNewVersion) {
  lift_from_version_1();
  ASSERT_THAT(tidelock("acquire held --ttl 10m"), Exits(0, ""));
  EXPECT_THAT(tidelock("set-limit max_leases 5"), Exits(0, "max_leases is now 5"));
  EXPECT_EQ(back_up("before"), "tidelock backup 9");
  stop({3});
  EXPECT_THAT(tidelock("upgrade finalize"), Exits(1, "replica 3 is silent"));
  EXPECT_THAT(tidelock("upgrade status"), Exits(0, "cluster version 3 of 5; rolling"));
  run({3});
  await_health();

  EXPECT_THAT(tidelock("upgrade finalize"), Exits(0, "is now finalized"));
  EXPECT_THAT(tidelock("upgrade finalize"), Exits(0, "was already finalized"));
  EXPECT_THAT(tidelock("upgrade status"), Exits(0, "cluster version 5 of 5; finalized"));
  EXPECT_EQ(back_up("after"), "tidelock backup 11");
  EXPECT_EQ(client->get("held").wait()->holder_count, 1);
}

TEST_F(Reconfiguring, NewDisksUnderTheKeysOfVersion1BeginAtTheOldestServedVersion) {
  create_config(file, config);
  create_cluster_key(config, seal::Roles::kWithout);
  create_client_key(config);
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  const ClusterStatus status = cluster->await(&ClusterStatus::serving, 60s);
  EXPECT_EQ(status.replicas[*status.leader()]->config.version, nopaxos::kOldestServedVersion);
}

TEST_F(Reconfiguring, TheLogsLimitsOutrankEditedFilesEvenOnAnEmptyReplica) {
  config.limits.max_leases = 1;
  lift_from_version_1();
  ASSERT_THAT(tidelock("acquire held --ttl 10m"), Exits(0, ""));
  ASSERT_THAT(tidelock("acquire refused --ttl 10m"), Exits(1, "limit of 1 leases"));
  ASSERT_THAT(tidelock("set-limit max_leases 2"), Exits(0, "it was 1"));

  config.limits.max_leases = 99;
  std::ofstream(file) << config::format(config, file);
  cluster->wipe(0);
  restart_each_server();
  EXPECT_THAT(tidelock("limits"), Exits(0, "2  (replaces this file's 99)"));
  EXPECT_THAT(tidelock("acquire refused --ttl 10m"), Exits(0, ""));
  EXPECT_THAT(tidelock("acquire third --ttl 10m"), Exits(1, "limit of 2 leases"));
  EXPECT_TRUE(eventually([&] {
    return tidelock("status").output.find("another configuration") == std::string::npos;
  }));
}

TEST_F(Reconfiguring, ANewClusterHasRoomForARegion) {
  start();
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_leases":25000000)"));
  EXPECT_THAT(tidelock("principals --json"), Exits(0, R"("max_leases":22000000)"));
  EXPECT_THAT(tidelock("limits").output, testing::Not(testing::HasSubstr("replaces")));
}

TEST_F(Reconfiguring, ALiftKeepsTheOldDefaultLimitsAndQuotas) {
  lift_from_version_1();
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_leases":3000000,)"));
  EXPECT_THAT(tidelock("principals --json"), Exits(0, R"("max_leases":2000000,)"));
}

TEST_F(Reconfiguring, ANewClusterNeedsNoFinalizeAndBadInputChangesNothing) {
  start();
  const std::string before = tidelock("limits --json").output;
  EXPECT_THAT(tidelock("set-limit max_lease 5"), Exits(2, "the limits are max_ttl, "));
  EXPECT_EQ(tidelock("set-limit max_leases ''").exit, 2);
  for (const std::string value : {"0", "many", "1.5", "5s", "99999999999999999999"}) {
    EXPECT_THAT(tidelock("set-limit max_leases " + value), Exits(2, "from 1 to 100000000"));
  }
  EXPECT_THAT(tidelock("set-limit max_ttl 600"), Exits(2, "max_ttl"));
  EXPECT_EQ(tidelock("limits --json").output, before);
  EXPECT_THAT(tidelock("set-limit max_leases 20000000"), Exits(0, "is now 20000000"));
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_leases":20000000)"));
}

TEST_F(Reconfiguring, AnAcceptedLossKeepsTheLimitsAndWaitsOutTheHighestMaxTtl) {
  config.limits.max_ttl = 1min;
  start();
  stop({4});
  EXPECT_THAT(tidelock("set-limit max_ttl 100m"), Exits(1, "replica 4"));
  run({4});
  await_health();
  ASSERT_THAT(tidelock("set-limit max_ttl 100m"), Exits(0, "take a new backup"));
  ASSERT_THAT(tidelock("acquire long --ttl 1h"), Exits(0, ""));
  ASSERT_THAT(tidelock("set-limit max_ttl 1s"), Exits(0, ""));
  ASSERT_THAT(tidelock("acquire longer --ttl 2s"), Exits(2, "1000 ms"));
  cluster->await([](const ClusterStatus& now) {
    return now.replicas[0] && now.replicas[0]->config.durable == nopaxos::ConfigNumber{4};
  });

  forget_max_ttl_record();
  for (const std::uint8_t index : {1, 2, 3, 4}) cluster->wipe(index);
  run({1, 2, 3, 4});
  EXPECT_THAT(accept_loss(), Exits(0, "known here is 1h40m,"));
  // Replica 0 made the new history's first snapshot, and the others fetched it.
  const ClusterStatus after = cluster->await(&ClusterStatus::serving, 60s);
  EXPECT_EQ(after.replicas[0].value().config.version, nopaxos::kLatestVersion);
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_ttl_ms":1000,)"));
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_leases":25000000,)"));
  EXPECT_THAT(tidelock("principals --json"), Exits(0, R"("max_leases":22000000,)"));
}

TEST_F(Reconfiguring, ARestoreKeepsTheLimitsAndWaitsOutAMaxTtlThatWasRaisedAfterTheBackup) {
  config.limits.max_ttl = 1min;
  start();
  ASSERT_THAT(tidelock("set-limit max_waiters 77"), Exits(0, ""));
  ASSERT_EQ(back_up("backup"), "tidelock backup 11");
  ASSERT_THAT(tidelock("set-limit max_ttl 100m"), Exits(0, ""));
  client.reset();
  cluster.reset();
  for (const config::Replica& replica : config.replicas) std::filesystem::remove_all(replica.data);
  for (const config::Path& key : {config.cluster_key, config.client_key})
    std::filesystem::remove(key);
  config.limits.max_clients = 88;
  std::ofstream(file) << config::format(config, file);

  ASSERT_THAT(tidelock("restore " + (folder.path() / "backup").string()),
              Exits(0, "known here is 1h40m,"));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  cluster->await(&ClusterStatus::serving, 60s);
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_waiters":77,"max_clients":88)"));
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("max_leases":25000000,)"));
  EXPECT_THAT(tidelock("principals --json"), Exits(0, R"("max_leases":22000000,)"));
  EXPECT_THAT(tidelock("set-limit max_waiters 78"), Exits(0, ""));
}

}  // namespace
}  // namespace tidelock::server
