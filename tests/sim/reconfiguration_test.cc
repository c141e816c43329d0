// The cluster's version and limits change through the log.
#include "leases/logged_limits.h"
#include "protocol/parsed_batch.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using nopaxos::ConfigRefusal;

Filter config_entries() {
  return carrying<nopaxos::LogEntry>([](const nopaxos::LogEntry& logged) {
    return std::holds_alternative<nopaxos::ConfigEntry>(logged.entry);
  });
}

void run_until_all_have_config(Cluster& cluster, nopaxos::ConfigNumber number) {
  cluster.eventually("every replica has the configuration", [&] {
    return std::ranges::all_of(cluster.replicas(), [&](const ReplicaHost& host) {
      return host.replica().config().number == number && host.replica().config_settled();
    });
  });
}

bool is_granted_now(Cluster& cluster, const Bytes& name) {
  return cluster.await(cluster.add_client().acquire(name))->as<leases::Granted>() != nullptr;
}

TEST(Reconfiguration, AChangeKeepsTheLeaderTheSessionAndEveryLease) {
  Cluster cluster;
  const CallPtr held = cluster.await(cluster.add_client().acquire("printer"));
  ReplicaHost& leader = cluster.leader();
  const NoFailover no_failover(cluster, {nopaxos::Reason::kReconfigured});
  ASSERT_EQ(leader.set_limits({}), std::nullopt);
  const TrueTime began = cluster.world().now();
  EXPECT_TRUE(is_granted_now(cluster, "scanner"));
  EXPECT_LT(cluster.world().now() - began, nopaxos::Settings().failure_timeout);
  run_until_all_have_config(cluster, {2});
  EXPECT_EQ(&cluster.leader(), &leader);
  EXPECT_TRUE(still_held(cluster, held));
}

void watch_for_compact_batches(Cluster& cluster, bool& seen) {
  cluster.trap(carrying<nopaxos::Stamp>([&seen](const nopaxos::Stamp& stamp) {
    seen |= nopaxos::encoding_of(stamp.batch) == nopaxos::BatchEncoding::kCompact;
    return false;
  }));
}

TEST(Reconfiguration, AClusterKeepsTheVersionOfItsFirstDisksUntilItIsFinalized) {
  Cluster cluster({.disks_version = nopaxos::kVersion3});
  Trap& new_messages =
      cluster.trap(carrying<nopaxos::PlacedResults>() || carrying<nopaxos::VersionCommitted>());
  bool is_compact = false;
  watch_for_compact_batches(cluster, is_compact);
  const CallPtr held = cluster.await(cluster.add_client().acquire("printer"));
  ASSERT_EQ(cluster.leader().set_limits({.max_leases = 1}), std::nullopt);
  run_until_all_have_config(cluster, {2});
  cluster.run_for(1s);
  ASSERT_EQ(cluster.leader().replica().config().version, nopaxos::kVersion3);
  EXPECT_FALSE(new_messages.sprung());
  EXPECT_FALSE(is_compact);
  new_messages.lift();

  const NoFailover no_failover(cluster, {nopaxos::Reason::kReconfigured});
  ASSERT_EQ(cluster.leader().finalize(), std::nullopt);
  run_until_all_have_config(cluster, {3});
  EXPECT_EQ(cluster.leader().replica().config().version, nopaxos::kLatestVersion);
  cluster.eventually("batches are compact", [&] { return is_compact; });
  EXPECT_TRUE(still_held(cluster, held));
  EXPECT_FALSE(is_granted_now(cluster, "scanner"));
}

TEST(Reconfiguration, AProxysLinkIsCompactOnlyAfterTheFinalize) {
  Cluster cluster({.proxies = 1, .disks_version = nopaxos::kVersion3});
  for (const SequencerHost& each : cluster.sequencers())
    cluster.trap(touching(each) && with_clients());
  bool forwards = false;
  bool answers = false;
  cluster.trap(carrying<nopaxos::Upstream>([&](const nopaxos::Upstream& up) {
    forwards |= std::holds_alternative<nopaxos::CompactForward>(up.body);
    return false;
  }));
  cluster.trap(carrying<nopaxos::Downstream>([&](const nopaxos::Downstream& down) {
    const auto* compact = std::get_if<nopaxos::CompactAnswers>(&down.body);
    answers |= compact != nullptr && !compact->answers.outputs.empty();
    return false;
  }));
  const CallPtr held = cluster.await(cluster.add_client().acquire("printer"));
  EXPECT_FALSE(forwards || answers);

  ASSERT_EQ(cluster.leader().finalize(), std::nullopt);
  cluster.run_for(1s);
  EXPECT_TRUE(still_held(cluster, held));
  EXPECT_TRUE(is_granted_now(cluster, "scanner"));
  EXPECT_TRUE(forwards && answers);
}

TEST(Reconfiguration, ALeaderUndoesAFinalizeThatOnlyItHad) {
  Cluster cluster({.disks_version = nopaxos::kVersion3});
  bool is_compact = false;
  watch_for_compact_batches(cluster, is_compact);
  const CallPtr held = cluster.await(cluster.add_client().acquire("printer"));
  ReplicaHost& leader = cluster.leader();
  const Trap& entries = cluster.trap(config_entries());
  ASSERT_EQ(leader.finalize(), std::nullopt);
  run_until_sprung(cluster, entries);
  cluster.run_for(20ms);  // It has the sequencer's stamps meanwhile, and may answer them.
  cluster.trap(touching(leader));
  run_until_deposed(cluster, leader);
  EXPECT_TRUE(is_granted_now(cluster, "scanner"));
  ASSERT_EQ(leader.replica().config().version, nopaxos::kLatestVersion);
  EXPECT_FALSE(is_compact);
  cluster.heal();
  cluster.settle();
  EXPECT_EQ(leader.replica().config().version, nopaxos::kVersion3);

  ASSERT_EQ(cluster.leader().finalize(), std::nullopt);
  run_until_all_have_config(cluster, {2});
  EXPECT_TRUE(still_held(cluster, held));
}

// A sequencer of release 0.4.0 can decode neither message.
TEST(Reconfiguration, ASequencerThatKnowsNothingOfVersion4GoesOnServing) {
  Cluster cluster({.disks_version = nopaxos::kVersion3});
  const Trap& news = cluster.trap(carrying<nopaxos::VersionCommitted>());
  const Trap& results = cluster.trap(carrying<nopaxos::PlacedResults>());
  const NoFailover no_failover(cluster, {nopaxos::Reason::kReconfigured});
  ASSERT_EQ(cluster.leader().finalize(), std::nullopt);
  run_until_sprung(cluster, news);
  cluster.run_for(1s);
  EXPECT_TRUE(is_granted_now(cluster, "printer"));
  EXPECT_FALSE(is_granted_now(cluster, "printer"));
  EXPECT_FALSE(results.sprung());
}

TEST(Reconfiguration, ALimitOutlivesAnEmptyDiskAndAPowerCutOfAll) {
  Cluster cluster;
  run_until_all_have_config(cluster, {1});
  ASSERT_EQ(cluster.leader().set_limits({.max_ttl = 24h, .max_leases = 1}), std::nullopt);
  run_until_all_have_config(cluster, {2});
  cluster.leader().wipe();
  cluster.heal();
  cluster.settle();
  for (ReplicaHost& host : cluster.replicas()) host.cut_power();
  cluster.heal();
  cluster.settle();
  run_until_all_have_config(cluster, {2});
  EXPECT_TRUE(is_granted_now(cluster, "printer"));
  EXPECT_FALSE(is_granted_now(cluster, "scanner"));
}

// So it is with a replica of the previous release, which cannot decode the entry.
TEST(Reconfiguration, AReplicaThatDoesNotTakeTheEntryNeverVotesAgain) {
  Cluster cluster;
  ReplicaHost& old = cluster.follower(0);
  cluster.trap(to(old) && (config_entries() || carrying<nopaxos::SnapshotOffer>()));
  ASSERT_EQ(cluster.leader().set_limits({}), std::nullopt);
  cluster.run_for(5ms);
  const Trap& votes = cluster.trap(from(old) && carrying<nopaxos::Votes>());
  cluster.run_for(2s);
  EXPECT_TRUE(is_granted_now(cluster, "printer"));
  EXPECT_FALSE(votes.sprung());
  EXPECT_EQ(old.replica().config().number, nopaxos::ConfigNumber{1});
}

// The sequencer's window is full, so it cannot stamp the entry's slot until earlier slots are
// answered. By then the replicas have trimmed those.
TEST(Reconfiguration, VotesForAnEntryInAnUnstampedSlotCommitTheSlotsBeforeIt) {
  Cluster cluster(
      {.settings = {.failure_timeout = 1s, .max_unanswered_slots = 2, .log_tail_bytes = 0}});
  const NoFailover no_failover(cluster, {nopaxos::Reason::kReconfigured});
  Trap& votes = cluster.trap(carrying<nopaxos::Votes>());
  cluster.run_for(100ms);
  ASSERT_EQ(cluster.leader().set_limits({}), std::nullopt);
  run_until_all_have_config(cluster, {2});
  for (ReplicaHost& host : cluster.replicas()) std::ignore = host.back_up();
  cluster.run_for(50ms);
  ASSERT_GT(cluster.leader().status().trimmed, cluster.sequencer().status().stamped);
  votes.lift();
  EXPECT_TRUE(is_granted_now(cluster, "printer"));
}

TEST(Reconfiguration, AChangeIsRefusedWithItsReason) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  nopaxos::ClusterConfig next = leader.replica().config();
  EXPECT_EQ(leader.reconfigure(next), ConfigRefusal::kStale);
  ++next.number;
  EXPECT_EQ(cluster.follower(0).reconfigure(next), ConfigRefusal::kNotLeader);
  for (const nopaxos::ClusterVersion version : {nopaxos::kVersion1, nopaxos::kLatestVersion + 1}) {
    nopaxos::ClusterConfig odd = next;
    odd.version = version;
    EXPECT_EQ(leader.reconfigure(odd), ConfigRefusal::kUnsupported);
  }

  Trap& entries = cluster.trap(config_entries());
  ASSERT_EQ(leader.reconfigure(next), std::nullopt);
  EXPECT_EQ(leader.set_limits({}), ConfigRefusal::kUnderWay);
  run_until_sprung(cluster, entries);
  EXPECT_EQ(leader.set_limits({}), ConfigRefusal::kUnderWay);
  entries.lift();
  run_until_all_have_config(cluster, {2});
  EXPECT_EQ(leader.replica().config(), next);
}

TEST(Reconfiguration, ALeaderUndoesAChangeThatOnlyItHad) {
  Cluster cluster;
  const CallPtr held = cluster.await(cluster.add_client().acquire("printer"));
  ReplicaHost& leader = cluster.leader();
  const Trap& entries = cluster.trap(config_entries());
  ASSERT_EQ(leader.set_limits({}), std::nullopt);
  run_until_sprung(cluster, entries);
  cluster.trap(touching(leader));
  run_until_deposed(cluster, leader);
  EXPECT_TRUE(is_granted_now(cluster, "scanner"));
  ASSERT_EQ(leader.replica().config().number, nopaxos::ConfigNumber{2});
  cluster.heal();
  cluster.settle();
  EXPECT_EQ(leader.replica().config().number, nopaxos::ConfigNumber{1});

  ASSERT_EQ(cluster.leader().set_limits({}), std::nullopt);
  run_until_all_have_config(cluster, {2});
  EXPECT_TRUE(still_held(cluster, held));
}

}  // namespace
}  // namespace tidelock::sim
