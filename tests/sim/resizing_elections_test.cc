// Elections among replicas that disagree on who the members are.
#include "sim/accepted_loss.h"
#include "sim/resizing.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

TEST(ResizedElection, ACandidateWeighsTheLogOfAVoterThatItsOwnLogHasRemoved) {
  Cluster cluster;
  ReplicaHost& candidate = cluster.leader();
  ReplicaHost& successor = cluster.follower(0);
  ReplicaHost& laggard = cluster.follower(1);
  ReplicaHost& unheard = cluster.follower(2);
  ReplicaHost& kept = cluster.follower(3);
  Trap& starts = cluster.trap(from(candidate) && carrying<nopaxos::StartView>());
  ASSERT_EQ(order_removal(cluster, kept.index()), std::nullopt);
  run_until_sprung(cluster, starts);
  cluster.run_for(5ms);
  candidate.crash();
  starts.lift();
  run_until_deposed(cluster, candidate);
  cluster.run_for(100ms);
  ASSERT_EQ(&cluster.leader(), &successor);
  laggard.crash();
  const CallPtr held = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));

  // Of the candidate's quorum, only `kept` has that lease.
  successor.crash();
  cluster.trap(from(unheard) && carrying<nopaxos::DoViewChange>());
  for (const ReplicaHost* rival : {&laggard, &unheard, &kept}) {
    cluster.trap(to(*rival) && carrying<nopaxos::Suspicion>());
  }
  Trap& repairs = cluster.trap(from(laggard) && carrying<nopaxos::GapRequest>());
  laggard.start();
  candidate.start();
  ASSERT_EQ(candidate.status().group.size(), 4U);
  run_until_deposed(cluster, successor);
  EXPECT_EQ(&cluster.leader(), &candidate);
  repairs.lift();
  EXPECT_TRUE(still_held(cluster, held));
}

TEST(ResizedElection, AFileWithAChangeThatAnAcceptedLossUndidStopsNoElection) {
  Cluster cluster;
  std::deque<ReplicaHost>& replicas = cluster.replicas();
  replicas[0].crash();
  remove_replica(cluster, 1);
  replicas[4].set_listed_group(committed_group(cluster));
  for (ReplicaHost& replica : replicas) replica.crash();
  for (const std::size_t place : {1, 2, 3}) replicas[place].wipe();
  for (const std::size_t place : {0, 1, 2, 3}) replicas[place].start();
  cluster.run_for(200ms);
  LossAttempt(cluster, 1s).finish();

  replicas[4].start();
  cluster.eventually("it catches up", [&] { return replicas[4].status().voting; });
  for (ReplicaHost& replica : replicas) replica.crash();
  for (ReplicaHost& replica : replicas) replica.start();
  const std::uint64_t views = cluster.count(Event::kViewStarted);
  cluster.run_for(2s);
  EXPECT_GT(cluster.count(Event::kViewStarted), views);
}

}  // namespace
}  // namespace tidelock::sim
