// Real replicas restart while two of five are down.
#include <fstream>
#include <sstream>

#include "processes/running.h"

namespace tidelock::server {
namespace {

class ZoneDown : public Running {
 protected:
  ClusterStatus await_service_by(const nopaxos::ReplicaSet& replicas) {
    return cluster->await(
        [&](const ClusterStatus& status) {
          return status.serving() &&
                 status.sequencers[*status.active_sequencer()]->status.reaches == replicas;
        },
        60s);
  }

  void lose_a_zone() {
    config.protocol.failure_timeout = 150ms;  // So that a busy machine hides no voucher.
    start();
    for (const std::uint8_t index : {3, 4}) cluster->kill(replica_member(index));
  }

  void stop_and_reboot(std::uint8_t index) {
    await_service_by({true, true, true});
    ASSERT_TRUE(works());  // Each of the three has now had a stamp that says who is up.
    cluster->terminate(replica_member(index));
    ASSERT_TRUE(eventually([&] { return cluster->pid(replica_member(index)) == 0; }));
    cluster->reboot(index);
  }

  void await_word(std::uint8_t index, std::string_view word) {
    cluster->await([&](const ClusterStatus& status) {
      return status.replicas[index] && status.trust_word(index) == word;
    });
  }
};

TEST_F(ZoneDown, EachOtherReplicaRebootsAfterACleanStop) {
  lose_a_zone();
  const Lease lease = client->acquire("printer", {.ttl = 10min}).wait().value();
  for (const std::uint8_t index : {0, 1, 2}) {
    stop_and_reboot(index);
    cluster->start(replica_member(index));
  }
  EXPECT_TRUE(works());
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1);
}

// A handover would take two writes, and leave no time for the one that parks the disk.
TEST_F(ZoneDown, ALeaderWithASlowDiskParksItInPlaceOfHandingOver) {
  lose_a_zone();
  await_service_by({true, true, true});
  ASSERT_TRUE(works());
  const std::uint8_t leader = await_service_by({true, true, true}).leader().value();
  cluster->delay_syncs(leader, 600ms);
  cluster->terminate(replica_member(leader));
  ASSERT_TRUE(eventually([&] { return cluster->pid(replica_member(leader)) == 0; }));
  std::ostringstream log;
  log << std::ifstream(cluster->log_file(replica_member(leader))).rdbuf();
  const std::string last_words = log.str().substr(log.str().rfind("handing over before stopping"));
  EXPECT_THAT(last_words, testing::Not(testing::HasSubstr("view changed")));
  cluster->delay_syncs(leader, 0s);
  cluster->reboot(leader);
  cluster->start(replica_member(leader));
  EXPECT_TRUE(works());
}

// The bound leaves a busy machine a second beyond the two that are promised.
TEST_F(ZoneDown, ALeaderWhoseDiskHangsExitsInTime) {
  lose_a_zone();
  const std::uint8_t leader = await_service_by({true, true, true}).leader().value();
  cluster->delay_syncs(leader, 1h);
  const Instant began = net::now();
  cluster->terminate(replica_member(leader));
  ASSERT_TRUE(eventually([&] { return cluster->pid(replica_member(leader)) == 0; }));
  EXPECT_LT((net::now() - began) / 1ms, 3000);
}

TEST_F(ZoneDown, AParkedDiskNeedsItsVouchersAndItsImageNeverCounts) {
  lose_a_zone();
  stop_and_reboot(2);
  cluster->back_up(2);
  cluster->kill(replica_member(1));
  cluster->start(replica_member(2));
  await_word(2, "parked");
  EXPECT_TRUE(eventually([&] {
    return testing::Value(tidelock("status"), Exits(3, "counts again beside replicas 0, 1"));
  }));
  cluster->start(replica_member(1));
  ASSERT_TRUE(works());

  cluster->roll_back(2);
  cluster->reboot(2);
  cluster->start(replica_member(2));
  await_word(2, "unproven");
  EXPECT_THAT(tidelock("status"), Exits(3, "NOT SERVING"));
  cluster->start(replica_member(3));
  EXPECT_TRUE(works());
}

TEST_F(ZoneDown, ADeletedMarkerIsWrittenAgain) {
  lose_a_zone();
  const config::Path markers = config.replicas[2].marker_directory;
  const config::Path doomed = markers.string() + "-deleted";
  std::filesystem::rename(markers, doomed);
  remove_all(doomed);
  ASSERT_TRUE(eventually([&] { return exists(markers) && !std::filesystem::is_empty(markers); }));
  cluster->kill(replica_member(2));
  cluster->start(replica_member(2));
  EXPECT_TRUE(works());
}

TEST_F(ZoneDown, WithTrustedDisksAMajorityResumesAfterAPowerCut) {
  config.protocol.trust_synced_disks = true;
  start();
  const Lease lease = client->acquire("printer", {.ttl = 10min}).wait().value();
  for (std::uint8_t index = 0; index < 5; ++index) cluster->reboot(index);
  for (const std::uint8_t index : {1, 3, 4}) cluster->start(replica_member(index));
  EXPECT_TRUE(works());
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1);
}

}  // namespace
}  // namespace tidelock::server
