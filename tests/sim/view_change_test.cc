// From one leader, or sequencer, to the next. The numbers are those of journal/counterexamples.md.
#include <set>

#include "sim/story.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

// Counterexample 5.
TEST(ViewChange, AReplayedStartViewDoesNotCutBackALiveLog) {
  Cluster cluster;
  ReplicaHost& first_leader = cluster.leader();
  ReplicaHost& follower = cluster.follower(1);
  Trap& start_view = cluster.trap(to(follower) && carrying<StartView>());
  first_leader.crash();
  run_until_sprung(cluster, start_view);
  start_view.lift();
  cluster.heal();
  cluster.settle();

  cluster.trap(to(follower) && carrying<Sync>());  // It votes for Ada, not knowing that it counted.
  ASSERT_TRUE(cluster.await(cluster.add_client().acquire("printer"))->granted());
  const Slot voted_for = cluster.committed().end();
  cluster.trap(to(follower) && carrying<Stamp>());
  start_view.replay();
  cluster.run_for(5ms);

  EXPECT_GE(follower.status().end, voted_for);
}

// Counterexample 6.
TEST(ViewChange, ALaggardDoesNotClaimAViewWhoseLogItLacks) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ReplicaHost& laggard = cluster.follower(3);
  const View old_view = laggard.status().hard_state.last_normal;
  cluster.trap(to(laggard) && carrying<Stamp>());
  const CallPtr ada = cluster.await(cluster.add_client().acquire("printer"));

  Trap& entries = cluster.trap(to(laggard) && carrying<LogEntry>());
  cluster.trap(carrying<StartView>() && !to(laggard));  // Nobody else even begins the new view.
  leader.crash();
  run_until_sprung(cluster, entries);
  EXPECT_GT(laggard.status().hard_state.promised, old_view);
  EXPECT_EQ(laggard.status().hard_state.last_normal, old_view);

  cluster.leader().crash();  // Every one of the last three is needed now.
  cluster.calm();
  EXPECT_TRUE(still_held(cluster, ada));
}

TEST(ViewChange, ADeposedLeaderUndoesWhatOnlyItExecuted) {
  Cluster cluster;
  ReplicaHost& leader = cluster.leader();
  ClientHost& client = cluster.add_client();
  cluster.await(client.acquire("scanner"));
  cluster.trap(stamp_of("Ada") && !to(leader));
  Trap& isolation = cluster.trap(from(leader));
  const SingleAttempt ada(cluster, client, "Ada");
  run_until_deposed(cluster, leader);
  const CallPtr bob = cluster.await(cluster.add_client().acquire("printer"));
  ASSERT_TRUE(bob->granted());

  isolation.lift();
  cluster.settle();
  EXPECT_EQ(leader.status().events[Event::kSpeculationUndone], 1);
}

// Rebuilding a large state takes seconds, and an ordinary handover should not cause it.
TEST(ViewChange, ADeposedLeaderKeepsWhatTheNextViewIsAboutToExecuteToo) {
  Cluster cluster({.settings = {.asks_before_noop = 1000}});
  ReplicaHost& leader = cluster.leader();
  Trap& late = cluster.trap(stamp_of("Ada") && !to(leader));
  cluster.trap(from(leader) && carrying<DoViewChange>());
  const CallPtr ada = cluster.add_client().acquire("printer", {.value = "Ada"});
  run_until_sprung(cluster, late);
  cluster.run_for(1ms);
  leader.hand_over();
  cluster.run_until("it follows", [&] { return leader.status().phase == Phase::kFollowing; });

  late.release();
  EXPECT_TRUE(cluster.await(ada)->granted());
  EXPECT_EQ(leader.status().events[Event::kSpeculationUndone], 0);
}

// It has executed a little of its own branch, and given its stuck executor much more. So the new
// view's sync point passes that state while the replica still hopes for the rest of the branch.
TEST(ViewChange, ADeposedLeaderDropsAStateThatTheSyncPointHasPassed) {
  Cluster cluster({.settings = {.asks_before_noop = 1000}});
  ReplicaHost& leader = cluster.leader();
  ClientHost& ada = cluster.add_client();
  cluster.await(ada.acquire("first"));
  SequencerHost& sequencer = cluster.sequencer();
  Trap& isolation = cluster.trap(touching(leader) && !touching(sequencer));
  cluster.trap(from(sequencer) && !to(leader) && carrying<Stamp>());
  ada.acquire("printer");
  cluster.run_for(1ms);
  leader.block_executor(true);
  for (int i = 0; i < 60; ++i, cluster.run_for(300us)) cluster.add_client().acquire("scanner");
  const Slot executed = leader.status().executed;
  sequencer.crash();
  for (ClientHost& client : cluster.clients()) client.pause();
  run_until_deposed(cluster, leader);
  isolation.lift();
  cluster.run_until("its sync point has passed its state",
                    [&] { return leader.status().hard_state.sync_point >= executed; });
  EXPECT_EQ(leader.status().executed, executed);
  EXPECT_TRUE(leader.status().rebuilding);
  leader.block_executor(false);
  cluster.settle();
  EXPECT_EQ(leader.status().events[Event::kSpeculationUndone], 1);
}

// Followers learn from the sequencer what is committed, so they can trim even beyond the sync point
// of a leader that renews its view.
TEST(ViewChange, ACandidateNeedsNoSnapshotForEntriesThatItHolds) {
  Cluster cluster({.settings = {.snapshot_after_bytes = 4 << 10, .log_tail_bytes = 0}});
  const ReplicaHost& candidate = cluster.follower(0);
  ClientHost& client = cluster.add_client();
  cluster.trap(from(cluster.leader()) && to(candidate) && carrying<Sync>());
  int names = 0;
  for (std::size_t other = 1; other <= 3; ++other) {
    while (cluster.follower(other).status().trimmed <= candidate.status().hard_state.sync_point) {
      ASSERT_LT(++names, 1000);
      cluster.await(client.acquire(std::to_string(names), {.value = Bytes(200, 'v')}));
    }
  }

  Trap& missed = cluster.trap(to(candidate) && stamp_of("Ada"));
  cluster.leader().crash();
  const CallPtr ada = client.acquire("printer", {.value = "Ada"});
  run_until_sprung(cluster, missed);
  EXPECT_TRUE(cluster.await(ada)->granted());
  EXPECT_EQ(&cluster.leader(), &candidate);
  EXPECT_EQ(candidate.status().events[Event::kElectionFailed], 0);
}

TEST(ViewChange, ACandidateGivesUpOnALogThatItsSourceNoLongerHas) {
  Cluster cluster;
  const ReplicaHost& candidate = cluster.follower(0);
  ReplicaHost& source = cluster.follower(1);
  cluster.follower(3).crash();

  // The leader makes a no-op of Ada's stamp. Only the source learns that, and so has the best log.
  cluster.trap(to(cluster.leader()) && stamp_of("Ada"));
  cluster.trap(carrying<GapCommit>() && !to(source));
  Trap& news = cluster.trap(carrying<GapCommit>());
  const SingleAttempt ada(cluster, cluster.add_client(), "Ada");
  run_until_counted(cluster, Event::kNoOpDecided);
  cluster.run_for(50ms);
  for (SequencerHost& sequencer : cluster.sequencers()) sequencer.crash();
  cluster.run_for(5ms);
  const ReplicaHost::DiskImage without_the_noop = source.copy_disk();
  news.release();
  cluster.run_for(5ms);

  // Every fetch from the old disk goes well until its last digest, and then begins again.
  cluster.leader().crash();
  Trap& fetch = cluster.trap(from(candidate) && carrying<LogRequest>());
  run_until_sprung(cluster, fetch);
  source.roll_back(without_the_noop);
  source.start();
  fetch.release();
  cluster.run_for(4 * Settings().failure_timeout);
  ASSERT_GT(candidate.status().events[Event::kLogDiverged], 1);
  EXPECT_EQ(candidate.status().events[Event::kElectionFailed], 1);
}

// Counterexample 13.
TEST(ViewChange, ALeaderThatSleptForThreeTtlsExpiresNothingAndAnswersNobody) {
  constexpr leases::Millis kTtl = 600ms;
  Cluster cluster;
  ClientHost& ada = cluster.add_client();
  const CallPtr lease = cluster.await(ada.acquire("printer", {.ttl = kTtl, .auto_renew = true}));
  ReplicaHost& old_leader = cluster.leader();
  SequencerHost& old_sequencer = cluster.sequencer();
  old_leader.pause();
  old_sequencer.pause();
  cluster.run_for(3 * kTtl);
  ASSERT_NE(&cluster.leader(), &old_leader);

  // The two wake up in a world of their own, with Bob. To them, Ada has stopped renewing.
  ClientHost& bob = cluster.add_client();
  const Filter inside = from(old_leader, old_sequencer, bob);
  const Filter inwards = to(old_leader, old_sequencer, bob);
  Trap& partition = cluster.trap((inside && !inwards) || (inwards && !inside));
  old_leader.resume();
  old_sequencer.resume();
  const CallPtr read = bob.read(leases::Get{"printer"});
  cluster.run_for(2 * kTtl);
  EXPECT_FALSE(read->ended());

  partition.lift();
  EXPECT_EQ(cluster.await(read)->as<leases::Lease>()->holder_count, 1);
  EXPECT_TRUE(ada.is_valid(*lease));
}

TEST(SessionChange, TwentyThousandRequestsInFlightEachEndExactlyOnce) {
  constexpr std::size_t kClients = 200;
  constexpr std::size_t kInFlight = kClients * leases::kMaxInFlight / 2;
  Cluster cluster(
      {.settings = {
           .flow = {.window = {1 << 20, 1 << 20}}}});  // So that the window takes them all.
  for (std::size_t i = 0; i < kClients; ++i) cluster.add_client().write(leases::Revoke{"warm-up"});
  cluster.run_for(20ms);

  // Nothing is answered, and each replica's stamps stop at a different slot.
  SequencerHost& old_sequencer = cluster.sequencer();
  const SequencerStatus before = old_sequencer.status();
  cluster.trap(to(old_sequencer) && carrying<Votes>());
  std::vector<Trap*> late;
  for (const ReplicaHost& replica : cluster.replicas()) {
    const auto is_late = [=, last = before.stamped + 60 * (replica.index() + 1)](const Stamp& it) {
      return it.session == before.session.number && it.slot > last;
    };
    late.push_back(&cluster.trap(to(replica) && from(old_sequencer) && carrying<Stamp>(is_late)));
  }
  std::vector<CallPtr> calls;
  for (std::size_t i = 0; i < kInFlight; ++i) {
    calls.push_back(cluster.clients()[i % kClients].write(
        leases::Acquire{fmt::format("job/{}", i), {i}, {.ttl = 1h}}));
  }
  cluster.run_for(4ms);  // Less than any client waits before it retries.
  ASSERT_GE(old_sequencer.status().requests_in_flight, kInFlight);
  ASSERT_TRUE(std::ranges::none_of(calls, &Call::ended));
  ASSERT_TRUE(std::ranges::all_of(late, &Trap::sprung));

  old_sequencer.crash();
  cluster.standby().take_over(before.session.number);
  cluster.run_until("the session changes", [&] { return &cluster.sequencer() != &old_sequencer; });
  for (Trap* stamps : late) stamps->replay();
  cluster.eventually("every call ends", [&] { return std::ranges::all_of(calls, &Call::ended); });
  cluster.settle();

  EXPECT_GT(cluster.count(Event::kOldSessionStamp), 0);
  const Session session = cluster.committed().prefix.session;
  for (const ReplicaHost& replica : cluster.replicas()) {
    EXPECT_EQ(replica.logged(session.opened_at)->entry, Entry(session));
  }
  std::set<leases::Token> tokens;  // A second execution would have found the name busy.
  for (const CallPtr& call : calls) {
    if (const auto* granted = call->as<leases::Granted>()) tokens.insert(granted->token);
  }
  EXPECT_EQ(tokens.size(), kInFlight);
}

}  // namespace
}  // namespace tidelock::sim
