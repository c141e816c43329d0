// A follower that is needed skips its backlog, and its log has a hole until it has a snapshot.
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

class Shortcut : public testing::Test {
 protected:
  // Small enough that a short story has a backlog.
  static Plan small_plan() {
    Plan plan;
    plan.settings.least_backlog_bytes = 8 << 10;
    return plan;
  }

  // The last `count` followers fall behind, by more than their disks write in 10 s.
  void fall_behind(std::size_t count = 1, const Plan& plan = small_plan()) {
    cluster.emplace(plan);
    client = &cluster->add_client({.retry_for = 1h});
    leader = &cluster->leader();
    for (std::size_t place = 0; place < 4; ++place) followers[place] = &cluster->follower(place);
    hold("before");
    for (const ReplicaHost& replica : cluster->replicas())
      old_copies.push_back(replica.copy_disk());
    for (ReplicaHost* each : std::span(followers).last(count)) each->slow_disk(1h);
    for (int i = 0; i < 1200; ++i) write(fmt::format("ballast/{}", i));
    hold("skipped");
    for (ReplicaHost* each : std::span(followers).last(count)) {
      each->limit_disk(30 << 10);
      each->slow_snapshots(1h);
      each->slow_disk(0s);
    }
  }
  void serve_through_a_hole(std::size_t count = 1, const Plan& plan = small_plan()) {
    fall_behind(count, plan);
    followers[0]->crash();
    followers[1]->crash();
    hold("after");
    for (ReplicaHost* each : std::span(followers).last(count))
      ASSERT_TRUE(each->replica().has_hole());
  }

  CallPtr write(const std::string& name) {
    return cluster->await(
        client->acquire(name, {.ttl = 1h, .value = Bytes(leases::kMaxValue, 'v')}));
  }
  void hold(const std::string& name) { held.push_back(write(name)); }
  void expect_every_lease() {
    for (const CallPtr& call : held) EXPECT_TRUE(still_held(*cluster, call));
  }
  ReplicaHost& slow() { return *followers[3]; }

  std::optional<Cluster> cluster;
  ClientHost* client = nullptr;
  ReplicaHost* leader = nullptr;
  std::array<ReplicaHost*, 4> followers{};
  std::vector<CallPtr> held;
  std::vector<ReplicaHost::DiskImage> old_copies;
};

TEST_F(Shortcut, ANeededFollowerVotesAtOnceAndIsWholeAgainLater) {
  serve_through_a_hole();
  EXPECT_TRUE(slow().status().damaged);
  EXPECT_TRUE(slow().status().voting) << "or commands would take the cluster for down";
  slow().mend_disk();
  cluster->eventually("it has a snapshot", [&] { return !slow().status().damaged; });
  slow().crash();
  slow().start();
  EXPECT_EQ(slow().status().hard_state.trust, Trust::kVerified);
  expect_every_lease();
}

TEST_F(Shortcut, IsTakenThoughTheLeaderIsAmongTheLost) {
  fall_behind();
  leader->crash();
  followers[0]->crash();
  hold("after");
  EXPECT_TRUE(slow().replica().has_hole());
  expect_every_lease();
}

TEST_F(Shortcut, IsNotTakenWhileOthersServe) {
  fall_behind();
  leader->crash();
  cluster->run_for(5s);
  EXPECT_EQ(cluster->count(Event::kBacklogSkipped), 0);
}

TEST_F(Shortcut, ASlowReplicaThatHasRestartedDelaysNoCall) {
  Plan plan = small_plan();
  plan.settings.snapshot_after_bytes = 64 << 10;
  plan.settings.log_tail_bytes = 16 << 10;
  fall_behind(1, plan);
  slow().crash();
  slow().start();
  followers[0]->crash();
  followers[1]->crash();
  const CallPtr call = client->acquire("printer");
  cluster->run_for(kProgressBound);
  ASSERT_EQ(slow().status().phase, Phase::kCatchingUp);
  ASSERT_EQ(cluster->count(Event::kBacklogSkipped), 0) << "it catches up before it votes";
  KNOWN_ISSUE(call->ended());
}

TEST_F(Shortcut, IsNotOfferedBeforeVersion5) {
  Plan plan = small_plan();
  plan.disks_version = nopaxos::kVersion4;
  fall_behind(1, plan);
  const Trap& offers = cluster->trap(carrying<nopaxos::Shortcut>());
  followers[0]->crash();
  followers[1]->crash();
  cluster->run_for(3s);
  EXPECT_FALSE(offers.sprung());
}

// Only the disk with the hole has the last write, and only the disks that were away have the hole.
TEST_F(Shortcut, AWriteSurvivesTheLossOfBothWholeDisksThatHaveIt) {
  serve_through_a_hole();
  leader->wipe();
  followers[2]->wipe();
  cluster->heal();
  expect_every_lease();
  EXPECT_EQ(cluster->probes()["disk repaired"], 0);
}

TEST_F(Shortcut, ItSurvivesThatAndACrashOfTheThird) {
  serve_through_a_hole();
  leader->wipe();
  followers[2]->wipe();
  slow().crash();
  cluster->heal();
  expect_every_lease();
  EXPECT_EQ(cluster->probes()["disk repaired"], 1);
}

// Were the disk with the hole taken for one of the two that may forget, the other four would elect.
TEST_F(Shortcut, ItSurvivesAPowerCutAfterWhichBothWholeDisksAreOldCopies) {
  serve_through_a_hole();
  for (ReplicaHost& replica : cluster->replicas()) replica.cut_power();
  for (SequencerHost& sequencer : cluster->sequencers()) sequencer.crash();
  for (ReplicaHost* each : {leader, followers[2]}) each->roll_back(old_copies[each->index()]);
  cluster->heal();
  expect_every_lease();
}

TEST_F(Shortcut, TwoHolesSurviveTheLossOfTheLeadersDiskAndAnother) {
  for (const bool restart : {false, true}) {
    held.clear();
    serve_through_a_hole(2);
    leader->wipe();
    followers[0]->wipe();
    for (ReplicaHost* each : std::span(followers).last(restart ? 2 : 0)) each->crash();
    cluster->heal();
    expect_every_lease();
  }
}

TEST_F(Shortcut, TrustedDisksResumeAfterAPowerCutAmidAWrite) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Plan plan = small_plan();
    plan.seed = seed;
    plan.settings.trust_synced_disks = true;
    held.clear();
    serve_through_a_hole(1, plan);
    for (int i = 0; i < 8; ++i) {
      client->acquire(fmt::format("torn/{}", i), {.value = Bytes(leases::kMaxValue, 'v')});
    }
    cluster->run_for(150ms);
    for (ReplicaHost* each : {leader, followers[2], followers[3]}) each->cut_power();
    cluster->calm();
    for (ReplicaHost* each : {leader, followers[2], followers[3]}) each->start();
    expect_every_lease();
  }
}

TEST_F(Shortcut, ADiskWithAHoleKeepsTheLogBeforeIt) {
  serve_through_a_hole();
  slow().crash();
  slow().start();
  EXPECT_EQ(slow().status().hard_state.trust, Trust::kLost);
  EXPECT_EQ(slow().status().trimmed, nopaxos::Slot{});
  EXPECT_GT(slow().status().end, nopaxos::Slot{2});
}

TEST_F(Shortcut, AnAcceptedLossIsObeyedOnlyAsADamagedDisk) {
  serve_through_a_hole();
  leader->crash();
  followers[2]->crash();
  cluster->run_for(1s);
  slow().accept_loss({.origin = {cluster->world().date().value}, .source = slow().index()});
  cluster->run_for(10ms);
  EXPECT_EQ(slow().status().entering, nopaxos::Slot{});
  EXPECT_EQ(slow().status().hard_state.trust, Trust::kLost);
}

}  // namespace
}  // namespace tidelock::sim
