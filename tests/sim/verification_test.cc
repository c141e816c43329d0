// The rules by which a replica that may have forgotten counts again. Random faults almost never
// break the weakened forms of these rules, so each has a story here and a flaw in spec/.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

bool begins_a_view(Cluster& cluster) {
  const View view = cluster.world().invariants.newest_view();
  cluster.run_for(2s);
  return cluster.world().invariants.newest_view() != view;
}

// No other replica hears that a quorum has no leader, so none stands.
void let_only_this_one_stand(Cluster& cluster, const ReplicaHost& candidate) {
  cluster.trap(carrying<Suspicion>() && !to(candidate));
}

Filter promise_in(std::predicate<std::uint64_t> auto round) {
  return carrying<DoViewChange>([=](const DoViewChange& it) { return round(it.round.value); });
}

// The promises that decide the view may all be older than the reboot. A later view may have formed
// in between, with votes that the rebooted disk has since forgotten.
TEST(Verification, AViewDoesNotVerifyAReplicaThatRebootedAfterItsDecidingRoundBegan) {
  Cluster cluster;
  ReplicaHost& candidate = cluster.follower(0);
  ReplicaHost& rebooted = cluster.follower(3);
  const View before = rebooted.status().hard_state.last_normal;
  let_only_this_one_stand(cluster, candidate);
  Trap& confirmations = cluster.trap(promise_in([](auto round) { return round > 1; }));
  rebooted.cut_power();
  cluster.leader().crash();
  run_until_sprung(cluster, confirmations);

  // The candidate hears of the new incarnation, but gets no promise that would begin a new round.
  cluster.trap(from(rebooted) && carrying<DoViewChange>());
  Trap& greeting = cluster.trap(from(rebooted) && to(candidate) && carrying<SyncReply>());
  rebooted.start();
  run_until_sprung(cluster, greeting);
  greeting.release();
  cluster.run_for(1ms);
  confirmations.release();

  cluster.run_until("it installs the view",
                    [&] { return rebooted.status().hard_state.last_normal > before; });
  EXPECT_EQ(rebooted.status().hard_state.trust, Trust::kUnproven);
  const View installed = rebooted.status().hard_state.last_normal;
  cluster.run_until("a renewal verifies it", [&] { return rebooted.status().voting; });
  EXPECT_GT(rebooted.status().hard_state.last_normal, installed);
}

// When the latecomer promises, another's confirmation may long have been forgotten.
TEST(Verification, ALatecomersFirstPromiseDoesNotCompleteTheDecidingRound) {
  Cluster cluster;
  ReplicaHost& candidate = cluster.follower(0);
  let_only_this_one_stand(cluster, candidate);
  cluster.trap(from(cluster.follower(2)) && promise_in([](auto round) { return round > 1; }));
  Trap& latecomers_other_promises =
      cluster.trap(from(cluster.follower(3)) && promise_in([](auto round) { return round != 2; }));
  cluster.leader().crash();
  EXPECT_FALSE(begins_a_view(cluster));

  latecomers_other_promises.lift();
  cluster.run_until("it leads", [&] { return candidate.status().phase == Phase::kLeading; });
}

TEST(Verification, TwoOldCopiesWaitForTheOnlyReplicaThatRemembers) {
  Cluster cluster;
  const std::array forgetters{&cluster.leader(), &cluster.follower(0)};
  ReplicaHost& witness = cluster.follower(1);
  const std::array copies{forgetters[0]->copy_disk(), forgetters[1]->copy_disk()};
  cluster.trap(stamp_of("printer") && !to(*forgetters[0], *forgetters[1], witness));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));

  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  witness.crash();
  for (const int i : {0, 1}) {
    forgetters[i]->cut_power();
    forgetters[i]->roll_back(copies[i]);
    forgetters[i]->start();
  }
  EXPECT_FALSE(begins_a_view(cluster));

  cluster.heal();
  EXPECT_TRUE(still_held(cluster, ada));
}

// The leader and one follower have installed the view that admits the new machine. The other two
// and the old machine could still form a view that knows nothing of it.
TEST(Verification, ANewMachineIsNotAdmittedOneVoteShortOfAMajority) {
  Cluster cluster;
  ReplicaHost& moved = cluster.follower(1);
  const View before = moved.status().hard_state.last_normal;
  Trap& news = cluster.trap(carrying<StartView>() && to(cluster.follower(2), cluster.follower(3)));
  moved.change_machine();
  moved.start();
  cluster.run_until("it has the view that admits it",
                    [&] { return moved.status().hard_state.last_normal > before; });
  cluster.run_for(40ms);
  EXPECT_EQ(moved.status().hard_state.trust, Trust::kLost);

  news.lift();
  cluster.settle();
}

TEST(Verification, ACandidateThatMissedAnAdmissionLearnsOfItFromTheBestLog) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& witness = cluster.follower(0);
  ReplicaHost& moved = cluster.follower(1);
  ReplicaHost& candidate = cluster.follower(2);
  candidate.crash();
  moved.change_machine();
  moved.start();
  cluster.run_until("the new machine votes", [&] { return moved.status().voting; });
  cluster.trap(stamp_of("printer") && !to(leader, witness, moved));
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer", {.ttl = 1h}));

  // Of the three that remain, only the last follower knows that the old machine is out.
  for (Server& sequencer : cluster.sequencers()) sequencer.crash();
  leader.crash();
  witness.crash();
  moved.change_machine();
  let_only_this_one_stand(cluster, candidate);
  moved.start();
  candidate.start();
  EXPECT_FALSE(begins_a_view(cluster));

  cluster.heal();
  EXPECT_TRUE(still_held(cluster, ada));
}

}  // namespace
}  // namespace tidelock::sim
