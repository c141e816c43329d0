// More disks are lost than the group tolerates, and an operator accepts the loss of saved writes.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

constexpr Slot kOrigin{std::uint64_t{1} << 52};
constexpr leases::Limits kAfterTheLoss{.counts_from = kOrigin.value, .grants_from = 3030ms};

// Only three replicas know of the last two sessions, and of Ada's lease. All three go down.
class AcceptedLoss : public testing::Test {
 protected:
  AcceptedLoss() {
    best.crash();
    other.crash();
    for (int session = 0; session < 2; ++session) {
      SequencerHost& sequencer = cluster.sequencer();
      sequencer.crash();
      cluster.run_until("a failover", [&] { return &cluster.sequencer() != &sequencer; });
      sequencer.start();
    }
    lease = cluster.await(ada.acquire("printer", {.ttl = 3s, .auto_renew = true}));
    token = lease->holding().belief().token;
    for (ReplicaHost* replica : {&emptied, &late, &later}) replica->crash();
    emptied.change_machine();
    for (ReplicaHost* replica : {&emptied, &best, &other}) replica->start();
    cluster.run_for(200ms);
  }

  void start_over() {
    cluster.eventually("the new history begins", [&] {
      best.start_over(kAfterTheLoss);
      return best.status().trimmed >= kOrigin;
    });
  }
  void pardon_the_empty_disk() {
    cluster.eventually("the empty disk is verified", [&] {
      emptied.pardon_from(kOrigin);
      return emptied.status().standing.trust == Trust::kVerified;
    });
  }
  // The invariants check meanwhile that Ada and Bob never believe at the same time.
  void expect_a_higher_token_for_bob() {
    ClientHost& bob = cluster.add_client();
    CallPtr call;
    cluster.eventually("Bob is granted the printer", [&] {
      return (call = cluster.await(bob.acquire("printer", {.ttl = 1h})))->granted();
    });
    EXPECT_GT(call->holding().belief().token, std::max(token, leases::Token{kOrigin.value}));
  }
  void expect_all_to_vote_in_the_new_history() {
    cluster.eventually("all five vote", [&] {
      return std::ranges::all_of(cluster.replicas(), [](const ReplicaHost& replica) {
        return replica.status().voting && replica.status().executed > kOrigin;
      });
    });
  }

  Cluster cluster;
  ReplicaHost& emptied = cluster.leader();
  ReplicaHost& late = cluster.follower(0);
  ReplicaHost& later = cluster.follower(1);
  ReplicaHost& best = cluster.follower(2);
  ReplicaHost& other = cluster.follower(3);
  ClientHost& ada = cluster.add_client();
  CallPtr lease;
  leases::Token token;
};

TEST_F(AcceptedLoss, ServiceResumesWithTheSameSequencersAndNoTokenOrBeliefIsRepeated) {
  start_over();
  pardon_the_empty_disk();
  expect_a_higher_token_for_bob();
}

// Slots, sessions and views now take eight bytes each. The network checks every datagram's size.
TEST_F(AcceptedLoss, FullBatchesAndResultsStillFitTheirDatagrams) {
  start_over();
  pardon_the_empty_disk();
  expect_a_higher_token_for_bob();

  std::vector<CallPtr> calls;
  for (std::size_t size = 1; size <= leases::kMaxName; ++size) {
    calls.push_back(ada.acquire(Bytes(size, 'n'), {.value = Bytes(leases::kMaxValue, 'v')}));
    calls.push_back(ada.read(leases::List{Bytes(size / 2, 'n')}));
    cluster.run_for(100us);
  }
  for (const CallPtr& call : calls) cluster.await(call);
  EXPECT_TRUE(calls.end()[-2]->granted());
}

TEST_F(AcceptedLoss, AnEmptyDiskIsNotPardonedIntoTheOldHistory) {
  for (int order = 0; order < 20; ++order) {
    emptied.pardon_from(kOrigin);
    cluster.run_for(50ms);
  }
  EXPECT_EQ(emptied.status().standing.trust, Trust::kLost);
}

TEST_F(AcceptedLoss, DisksThatReturnWithTheLostWritesAdoptTheNewHistory) {
  start_over();
  pardon_the_empty_disk();
  expect_a_higher_token_for_bob();

  cluster.heal();
  expect_all_to_vote_in_the_new_history();
  best.crash();
  other.crash();
  EXPECT_TRUE(cluster.await(ada.acquire("printer"))->as<leases::Busy>());
}

// Their logs are of later views than the best copy's.
TEST_F(AcceptedLoss, TheNewHistoryOutranksOldLogsInItsFirstElection) {
  start_over();
  pardon_the_empty_disk();
  other.crash();
  late.start();
  expect_a_higher_token_for_bob();
}

TEST_F(AcceptedLoss, AViewThatIsDecidedWithoutTheNewHistoryIsRenewedWithIt) {
  start_over();
  best.cut_power();
  best.start();
  Trap& promises = cluster.trap(from(best) && carrying<DoViewChange>());
  Trap& start_view = cluster.trap(to(best) && carrying<StartView>());
  late.start();
  later.start();
  cluster.run_until("the old history has a view above the origin", [&] {
    return late.status().standing.last_normal.number.value > kOrigin.value && start_view.sprung();
  });

  start_view.lift();
  cluster.run_for(200ms);
  EXPECT_LT(best.status().standing.last_normal.number.value, kOrigin.value);

  promises.lift();
  cluster.eventually("the new history prevails", [&] { return late.status().trimmed >= kOrigin; });
  expect_all_to_vote_in_the_new_history();
}

}  // namespace
}  // namespace tidelock::sim
