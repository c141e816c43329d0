// Reads that bypass the log, and the ticks of an idle cluster.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

class UnloggedRead : public testing::Test {
 protected:
  explicit UnloggedRead(const Plan& plan = {}) : cluster(plan) {
    cluster.await(ada.acquire("scanner"));
    cluster.run_for(50ms);
  }

  CallPtr get_printer() { return reader.read(leases::Get{"printer"}); }
  std::uint32_t holders(const CallPtr& get) {
    return cluster.await(get)->as<leases::Lease>()->holder_count;
  }
  Duration time_of(const CallPtr& call) {
    const TrueTime began = cluster.world().now();
    cluster.run_until("the call ends", [&] { return call->ended(); });
    return cluster.world().now() - began;
  }
  ReplicaHost& serving_follower() {
    auto last = std::make_shared<Address>();
    Trap& spy = cluster.trap(carrying<nopaxos::ReadResults>() && Filter{[last](const Packet& sent) {
                               *last = sent.from;
                               return false;
                             }});
    cluster.await(get_printer());
    spy.lift();
    return cluster.replicas()[last->index];
  }

  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  ClientHost& reader = cluster.add_client({.retry_for = 1h});
};

TEST_F(UnloggedRead, WaitsForNoDiskAndShowsNoUncommittedGrant) {
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(40ms);
  const CallPtr grant = ada.acquire("printer");
  cluster.run_for(5ms);
  const Trap& logged = cluster.trap(stamp_of("printer"));

  const CallPtr early = get_printer();
  EXPECT_LT(time_of(early), 2ms);
  EXPECT_EQ(holders(early), 0);

  cluster.run_until("the grant is saved", [&] { return grant->ended(); });
  const CallPtr late = get_printer();
  EXPECT_LT(time_of(late), 2ms);
  EXPECT_EQ(holders(late), 1);
  EXPECT_FALSE(logged.sprung());
}

TEST_F(UnloggedRead, SeesAWriteThatItsFollowerHasMissed) {
  cluster.trap(to(serving_follower()) && stamp_of("Ada!"));
  cluster.await(ada.acquire("printer", {.value = "Ada!"}));
  const CallPtr get = get_printer();
  EXPECT_LT(time_of(get), 5ms);
  EXPECT_EQ(holders(get), 1);
  EXPECT_EQ(cluster.count(Event::kReadFellBack), 0);
}

TEST_F(UnloggedRead, DoesNotSeeARequestThatBecameANoOpBehindItsFollowersBack) {
  ReplicaHost& follower = serving_follower();
  cluster.trap(to(cluster.leader()) && stamp_of("Ada!"));
  cluster.trap(to(follower) && carrying<nopaxos::GapCommit>());
  cluster.trap(carrying_results());  // If it knew of the loss, the sequencer would log.
  const SingleAttempt attempt(cluster, ada, "Ada!");
  run_until_counted(cluster, Event::kNoOpDecided);
  cluster.run_for(3ms);
  EXPECT_EQ(holders(get_printer()), 0);
}

TEST_F(UnloggedRead, NeverSeesLessThanAnEarlierOne) {
  // The replicas commit the grant, but the sequencer does not learn that.
  ReplicaHost& follower = serving_follower();
  Trap& votes = cluster.trap(carrying<nopaxos::Votes>());
  ada.acquire("printer");
  cluster.run_for(25ms);
  const CallPtr first = get_printer();
  cluster.run_for(3ms);
  EXPECT_FALSE(first->ended());

  votes.release();
  EXPECT_LT(time_of(first), 2ms);
  EXPECT_EQ(holders(first), 1);
  cluster.trap(touching(follower));
  EXPECT_EQ(holders(get_printer()), 1);
}

TEST_F(UnloggedRead, IsNotAnsweredByASequencerAndALeaderThatHaveBeenReplaced) {
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& follower = serving_follower();
  SequencerHost& zombie = cluster.sequencer();
  const Filter from_them = from(leader, follower, zombie, reader);
  const Filter to_them = to(leader, follower, zombie, reader);
  Trap& cut = cluster.trap((from_them && !to_them) || (to_them && !from_them));
  leader.pause();
  ASSERT_TRUE(cluster.await(ada.acquire("printer"))->granted());

  leader.resume();
  const CallPtr get = get_printer();
  cluster.run_for(1s);
  EXPECT_FALSE(get->ended());
  EXPECT_GT(cluster.count(Event::kReadFellBack), 0);
  cut.lift();
  EXPECT_EQ(holders(get), 1);
}

TEST_F(UnloggedRead, IsNotConfirmedByAReplicaThatHasLostItsDisk) {
  ReplicaHost& wiped = cluster.follower(3);
  cluster.trap(carrying<nopaxos::StartViewChange>() && to(wiped));
  wiped.crash();
  wiped.wipe();
  wiped.start();
  for (int i = 0; i < 200; ++i) {
    cluster.await(get_printer());
    cluster.run_for(2ms);
  }
  EXPECT_NE(wiped.status().hard_state.counts_as(), Trust::kVerified);
}

TEST_F(UnloggedRead, GoesThroughTheLogWhileItsMessagesAreLostAndCausesNoFailover) {
  const NoFailover calm(cluster);
  for (const Filter& kind : {carrying<nopaxos::ReadBatch>(), carrying<nopaxos::ReadResults>()}) {
    Trap& lost = cluster.trap(kind);
    EXPECT_LT(time_of(get_printer()), 60ms);
    EXPECT_LT(time_of(get_printer()), 2ms);
    lost.lift();
    cluster.run_for(1100ms);
    Trap& logged = cluster.trap(stamp_of("printer"));
    EXPECT_LT(time_of(get_printer()), 2ms);
    logged.lift();
  }
}

TEST_F(UnloggedRead, IsSoonSentAgainAfterALoss) {
  for (const Filter& kind :
       {carrying<nopaxos::ReadBatch>(), carrying<nopaxos::ReadResults>(),
        carrying<nopaxos::ConfirmRequest>(), carrying<nopaxos::Confirmation>()}) {
    cluster.await(get_printer());
    Trap& lost = cluster.trap(kind);
    const CallPtr get = get_printer();
    run_until_sprung(cluster, lost);
    cluster.run_for(50us);
    lost.lift();
    EXPECT_LT(time_of(get), 3ms);
  }
  EXPECT_EQ(cluster.count(Event::kReadFellBack), 0);
}

TEST_F(UnloggedRead, DoesNotOvertakeItsOwnClientsWrite) {
  ada.acquire("printer");
  EXPECT_EQ(holders(ada.read(leases::Get{"printer"})), 1);
}

TEST_F(UnloggedRead, IsNotAnsweredOnceWritesHaveStalled) {
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(5s);
  cluster.run_for(400ms);
  const CallPtr get = get_printer();
  cluster.run_for(1s);
  EXPECT_FALSE(get->ended());
}

TEST_F(UnloggedRead, IsLoggedWhileStampsAreBeingLost) {
  cluster.trap(stamp_of("Ada!"));
  ada.acquire("plotter", {.value = "Ada!"});
  run_until_counted(cluster, Event::kNoOpDecided);
  cluster.run_for(3ms);
  const Trap& logged = cluster.trap(stamp_of("printer"));
  get_printer();
  cluster.run_for(3ms);
  EXPECT_TRUE(logged.sprung());
}

class ReadInAGroupOfThree : public UnloggedRead {
 protected:
  ReadInAGroupOfThree() : UnloggedRead({.settings = {.group = {3}, .asks_before_noop = 1000}}) {}
};

TEST_F(ReadInAGroupOfThree, IsNotRunOnADeposedLeadersSpeculativeState) {
  ClientHost& bob = cluster.add_client();
  cluster.await(bob.acquire("copier"));
  cluster.await(get_printer());
  ReplicaHost& deposed = cluster.leader();
  cluster.trap(from(cluster.follower(1)) && carrying<nopaxos::Votes>());
  Trap& votes = cluster.trap(carrying<nopaxos::Votes>());
  const CallPtr earlier = ada.acquire("plotter");  // The next view's certificate will end here.
  cluster.run_for(1ms);
  cluster.trap(carrying<nopaxos::Stamp>() && !to(deposed));
  cluster.trap(from(deposed) &&
               (carrying<nopaxos::DoViewChange>() || carrying<nopaxos::LogEntry>()));
  bob.acquire("printer");
  cluster.run_for(1ms);
  deposed.hand_over();
  cluster.run_until("it follows", [&] { return deposed.status().phase == Phase::kFollowing; });
  votes.lift();
  cluster.run_until("the earlier call ends", [&] { return earlier->ended(); });

  cluster.trap(!to(deposed) && carrying<nopaxos::ReadBatch>());  // Or another might answer first.
  Trap& batch = cluster.trap(to(deposed) && carrying<nopaxos::ReadBatch>());
  const Trap& results = cluster.trap(from(deposed) && carrying<nopaxos::ReadResults>());
  get_printer();
  run_until_sprung(cluster, batch);
  batch.release();
  cluster.run_for(3ms);
  ASSERT_GT(deposed.status().executed, deposed.status().hard_state.sync_point);
  EXPECT_FALSE(results.sprung());
}

TEST_F(ReadInAGroupOfThree, GoesToTheOtherFollowerIfTheQuickerOneCannotExecute) {
  cluster.follower(1).slow_disk(2ms);
  cluster.run_for(100ms);
  serving_follower().block_executor(true);
  for (int i = 0; i < 100; ++i, cluster.run_for(5ms)) EXPECT_LT(time_of(get_printer()), 10ms);
  EXPECT_EQ(cluster.count(Event::kReadFellBack), 0);
}

std::uint64_t slots_committed_in(Cluster& cluster, Duration time) {
  const nopaxos::Slot before = cluster.committed().end();
  cluster.run_for(time);
  return lead(cluster.committed().end(), before);
}

TEST(IdleCluster, WritesUnderFourteenSlotsASecondAndLosesNoLeaseTimeOrSession) {
  Cluster cluster({.proxies = 4});
  const NoFailover calm(cluster);
  ClientHost& ada = cluster.add_client();
  cluster.run_for(100ms);
  cluster.await(ada.acquire("printer", {.ttl = 60s}));
  cluster.run_for(5s);
  EXPECT_LT(slots_committed_in(cluster, 25s), 25 * 14);
  const CallPtr get = cluster.await(ada.read(leases::Get{"printer"}));
  EXPECT_NEAR(get->as<leases::Lease>()->holders.at(0).remaining.count(), 30'000, 3);
}

TEST(IdleCluster, IsNotOneWithAWaiter) {
  Cluster cluster;
  cluster.await(cluster.add_client().acquire("printer", {.ttl = 60s}));
  cluster.add_client().acquire("printer", {.wait = 1min});
  cluster.run_for(5s);
  EXPECT_GE(slots_committed_in(cluster, 10s), 10 * 49);
}

TEST(IdleCluster, PassesALeaseOnInTimeThoughSomeSyncsAreSlow) {
  Cluster cluster;
  const NoFailover calm(cluster);
  cluster.run_for(100ms);
  cluster.await(cluster.add_client().write(leases::Acquire{"printer", {7}, {.ttl = 60s}}));
  const TrueTime deadline = cluster.world().now() + 60s;
  while (cluster.world().now() < deadline - 5s) {
    cluster.run_for(1900ms);
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(50ms);
    cluster.run_for(75ms);
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(0ms);
  }
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("printer", {.wait = 1min}))->granted());
  EXPECT_LE((cluster.world().now() - deadline) / 1ms, 100);
}

TEST(IdleCluster, TicksAsUsualWhileItsDisksAreSlow) {
  Cluster cluster;
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(15ms);
  cluster.run_for(5s);
  EXPECT_GE(slots_committed_in(cluster, 10s), 10 * 49);
}

}  // namespace
}  // namespace tidelock::sim
