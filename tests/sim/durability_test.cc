// What must be on disk before a replica speaks, and what must be committed before it is on disk in
// a snapshot. Each story fails with one of the patches in tests/mutants.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

TEST(Durability, NoReplicaVotesForAnEntryBeforeItIsOnDisk) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.acquire("scanner"));
  for (std::size_t i = 0; i < 3; ++i) cluster.follower(i).slow_disk(20ms);
  const CallPtr call = ada.acquire("printer");
  cluster.run_for(15ms);
  EXPECT_FALSE(call->ended());
  EXPECT_TRUE(cluster.await(call)->granted());
}

TEST(Durability, NoReplicaSendsAPromiseBeforeItIsOnDisk) {
  Cluster cluster;
  ReplicaHost& follower = cluster.follower(3);
  const View old_view = follower.status().hard_state.promised;
  const Trap& promise = cluster.trap(from(follower) && carrying<DoViewChange>());
  follower.slow_disk(1s);
  cluster.leader().hand_over();
  cluster.run_until("it promises",
                    [&] { return follower.status().hard_state.promised > old_view; });
  cluster.run_for(5ms);
  EXPECT_FALSE(promise.sprung());
}

// The leader takes a snapshot after every slot. It alone hears Ada, and nobody hears the leader.
struct SpeculativeSnapshot : testing::Test {
  SpeculativeSnapshot() {
    ClientHost& client = cluster.add_client();
    cluster.await(client.acquire("scanner"));
    cluster.run_until("its snapshot covers its log",
                      [&] { return leader.status().trimmed == leader.status().end; });
    snapshots = leader.status().events[Event::kSnapshotTaken];
    cluster.trap(stamp_of("Ada") && !to(leader));
    isolation = &cluster.trap(from(leader));
    ada.emplace(cluster, client, "Ada");
  }

  Cluster cluster{{.settings = {.snapshot_after_bytes = 1, .log_tail_bytes = 0}}};
  ReplicaHost& leader = cluster.leader();
  std::uint64_t snapshots = 0;
  Trap* isolation = nullptr;
  std::optional<SingleAttempt> ada;
};

TEST_F(SpeculativeSnapshot, IsNotPublishedBeforeItsSlotsAreCommitted) {
  cluster.run_for(20ms);
  ASSERT_GT(leader.status().executed, leader.status().hard_state.sync_point);
  EXPECT_EQ(leader.status().events[Event::kSnapshotTaken], snapshots);
}

TEST_F(SpeculativeSnapshot, IsDroppedWhenAnotherEntryIsCommittedInItsSlot) {
  run_until_deposed(cluster, leader);
  const CallPtr bob = cluster.await(cluster.add_client().acquire("printer"));
  isolation->lift();
  cluster.settle();
  leader.crash();
  leader.start();
  cluster.settle();
  EXPECT_TRUE(still_held(cluster, bob));
}

}  // namespace
}  // namespace tidelock::sim
