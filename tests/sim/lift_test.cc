// A cluster that an earlier release left below the oldest served version is lifted to it.
#include "sim/old_cluster.h"
#include "sim/story.h"
#include "sim/trusting.h"

namespace tidelock::sim {
namespace {

struct StoppedOldCluster {
  explicit StoppedOldCluster(const Plan& plan) : cluster(plan), old(write_old_disks(cluster)) {}

  // The old log's only configuration is in its first slot.
  void expect_one_lift_and_every_lease() {
    ClientHost& stranger = cluster.add_client({.retry_for = kProgressBound});
    for (const leases::Validate& lease : old.saved_leases) {
      const CallPtr answer = cluster.await(stranger.read(lease));
      EXPECT_TRUE(answer->as<leases::Validity>() && answer->as<leases::Validity>()->current);
    }
    EXPECT_TRUE(cluster.await(stranger.acquire("printer"))->granted());
    EXPECT_EQ(cluster.probes()["old cluster lifted"], 1);
  }

  void start_sequencers() {
    for (SequencerHost& sequencer : cluster.sequencers()) sequencer.start();
  }

  Cluster cluster;
  OldCluster old;
};

class Lift : public testing::TestWithParam<nopaxos::ClusterVersion> {
 protected:
  Plan plan{.disks_version = GetParam()};
};

INSTANTIATE_TEST_SUITE_P(FromVersion, Lift,
                         testing::Values(nopaxos::kVersion1, nopaxos::kVersion2));

TEST_P(Lift, NeedsOnlyAMajorityAndTheOthersFollowLater) {
  for (plan.seed = 0; plan.seed < 20; ++plan.seed) {
    StoppedOldCluster stopped(plan);
    Cluster& cluster = stopped.cluster;
    stopped.start_sequencers();
    for (const int index : {0, 2, 4}) cluster.replicas()[index].start();
    stopped.expect_one_lift_and_every_lease();
    cluster.heal();
    cluster.settle();
    for (const ReplicaHost& host : cluster.replicas()) {
      cluster.eventually("it has finished", [&] { return host.replica().config_settled(); });
      EXPECT_EQ(host.replica().config().version, nopaxos::kOldestServedVersion);
    }
  }
}

// The old leader and sequencer may have been left running.
void expect_no_part_in_the_old_view(nopaxos::ClusterVersion version) {
  StoppedOldCluster stopped({.disks_version = version});
  Cluster& cluster = stopped.cluster;
  const nopaxos::View view = stopped.old.view;
  const nopaxos::Prefix tip = stopped.old.log.back().prefix;
  ReplicaHost& host = cluster.follower(0);
  host.start();
  cluster.follower(1).start();
  const nopaxos::ReplicaStatus before = host.status();
  const auto has_vote = [](const nopaxos::SyncReply& reply) { return reply.vote.has_value(); };
  const Trap& votes =
      cluster.trap(carrying<nopaxos::Votes>() || carrying<nopaxos::SyncReply>(has_vote));
  const Bytes tick = wire::encode(nopaxos::BatchHeader{});
  for (int i = 0; i < 200; ++i, cluster.run_for(10ms)) {
    host.hear(nopaxos::replica_node(view.leader), nopaxos::Echo{});
    host.hear(nopaxos::replica_node(view.leader),
              nopaxos::Sync{.view = view, .end = tip.mark.slot, .birth = tip.birth});
    host.hear(nopaxos::sequencer_node(0),
              nopaxos::Stamp{tip.session.number, before.end.next(), before.end, tick});
  }
  EXPECT_FALSE(votes.sprung());
  EXPECT_EQ(host.status().end, before.end);
  EXPECT_EQ(host.status().hard_state, before.hard_state);
  EXPECT_EQ(host.replica().config().version, version);
  EXPECT_EQ(host.status().phase, Phase::kLeaderless);
}

TEST(OldDisk, IsNotLiftedByItselfAndTakesNoPartInItsOldView) {
  expect_no_part_in_the_old_view(nopaxos::kVersion1);
  expect_no_part_in_the_old_view(nopaxos::kVersion2);
}

TEST(LiftFromVersion1, ACandidateThatSendsNoEchoGetsNoPromise) {
  StoppedOldCluster stopped({.disks_version = nopaxos::kVersion1});
  ReplicaHost& host = stopped.cluster.replicas()[0];
  host.start();
  const nopaxos::StartViewChange question{{{9}, 1, {1}}, {1}};
  host.hear(nopaxos::replica_node(1), question);
  EXPECT_EQ(host.status().hard_state.promised, stopped.old.view);
  host.hear(nopaxos::replica_node(1), nopaxos::Echo{});
  host.hear(nopaxos::replica_node(1), question);
  EXPECT_EQ(host.status().hard_state.promised, question.view);
}

// From the first candidacy on, until every replica has finished.
TEST_P(Lift, SurvivesACrashOrAPowerCutAtAnyStep) {
  bool was_finished = false;
  for (plan.seed = 0; !was_finished; ++plan.seed) {
    SCOPED_TRACE(plan.seed);
    StoppedOldCluster stopped(plan);
    Cluster& cluster = stopped.cluster;
    cluster.heal();
    run_until_counted(cluster, Event::kStoodForElection);
    std::uint64_t steps = 0;
    cluster.run_until("the step has come", [&] { return ++steps > plan.seed; });
    was_finished = std::ranges::all_of(cluster.replicas(), [](const ReplicaHost& host) {
      return host.replica().config_settled();
    });
    for (ReplicaHost& host : cluster.replicas()) {
      if (plan.seed % 3 == 0) host.cut_power();
      if (plan.seed % 3 == 1 || cluster.world().random.chance(0.4)) host.crash();
    }
    cluster.heal();
    stopped.expect_one_lift_and_every_lease();
    cluster.settle();
  }
}

TEST_P(Lift, WaitsForTheOperatorIfTwoDisksAreEmptyAfterAPowerCut) {
  for (plan.seed = 0; plan.seed < 10; ++plan.seed) {
    SCOPED_TRACE(plan.seed);
    StoppedOldCluster stopped(plan);
    Cluster& cluster = stopped.cluster;
    for (ReplicaHost& host : cluster.replicas()) host.cut_power();
    for (const int index : {3, 4}) cluster.replicas()[index].wipe();
    cluster.heal();
    cluster.run_for(2s);
    ASSERT_EQ(cluster.world().invariants.newest_view(), stopped.old.view);
    ASSERT_TRUE(trust_disks_if_needed(cluster));
    stopped.expect_one_lift_and_every_lease();
  }
}

TEST_P(Lift, IsMadeAgainIfOnlyADeposedLeaderHadIt) {
  StoppedOldCluster stopped(plan);
  Cluster& cluster = stopped.cluster;
  cluster.heal();
  cluster.run_until("a leader has logged the lift",
                    [&] { return cluster.world().invariants.newest_view() != stopped.old.view; });
  ReplicaHost& first = cluster.leader();
  ASSERT_EQ(first.replica().config().version, nopaxos::kOldestServedVersion);
  cluster.trap(touching(first));
  cluster.world().network.drop_stragglers();
  stopped.expect_one_lift_and_every_lease();
  EXPECT_NE(&cluster.leader(), &first);
  cluster.heal();
  cluster.settle();
}

TEST_P(Lift, AnEmptyReplicaCatchesUpThoughEverySnapshotIsOld) {
  plan.settings.log_tail_bytes = 0;
  for (plan.seed = 0; plan.seed < 20; ++plan.seed) {
    StoppedOldCluster stopped(plan);
    Cluster& cluster = stopped.cluster;
    Trap& apart = cluster.trap(!with_clients());
    cluster.replicas()[0].wipe();
    for (ReplicaHost& host : cluster.replicas()) host.start();
    for (ReplicaHost& host : cluster.replicas()) {
      if (host.status().hard_state.sync_point == nopaxos::Slot{}) continue;
      std::optional<Bytes> snapshot;
      cluster.eventually("it has a snapshot", [&] { return !!(snapshot = host.back_up()); });
      ASSERT_EQ(nopaxos::snapshot_version(*snapshot), GetParam());
    }
    apart.lift();
    cluster.heal();
    cluster.settle();
    stopped.expect_one_lift_and_every_lease();
  }
}

}  // namespace
}  // namespace tidelock::sim
