// Long random logs of every request from cluster version 2 on, through changes of limits, an
// upgrade and losses. They pin results that no story was written for.
#include "golden/version_2/random_logs.h"
#include "golden/version_2/samples.h"

namespace tidelock::leases {
namespace {

TEST_P(GoldenLog, AFleetSendsEveryRequestAndGetsEveryResult) {
  Transcript log(kRoomy, GetParam());
  log.machine().resume_above(1000);
  Fleet fleet(log, {.largest_gang = 40});
  run_rounds(log, fleet, 8, "every request");
  golden::expect_as_recorded("log-fleet.txt", log.text());

  EXPECT_EQ(std::ssize(fleet.seen().requests), golden::kRequests);
  EXPECT_EQ(std::ssize(fleet.seen().operations), golden::kOperations);
  EXPECT_EQ(fleet.seen().results.size(), GOLDEN_VERSION >= 4 ? 43U : 34U);
  EXPECT_EQ(fleet.seen().failures.size(), 9U);
  // From version 3 on, a gang joins each wait queue as its names arrive.
  const bool joins_late = GOLDEN_VERSION == 2;
  EXPECT_EQ(fleet.seen().gang_stages.contains(std::size_t(GangStage::kJoining)), joins_late);
  EXPECT_EQ(fleet.seen().gang_stages.size(), joins_late ? 7U : 6U);
}

TEST_P(GoldenLog, AFleetInTightTablesMeetsDeadlinesExactly) {
  Transcript log(kCramped, GetParam());
  log.between_requests = 0s;
  Fleet fleet(log, {.grain = 100ms});
  run_rounds(log, fleet, 10, "tight tables, at multiples of 100 ms");
  golden::expect_as_recorded("log-fleet-tight.txt", log.text());
}

// Gangs' work is paced by lease time. With little of that, most requests meet a gang half done.
TEST_P(GoldenLog, AFleetOutrunsTheWorkOnItsGangs) {
  Transcript log(kRoomy, GetParam());
  log.between_requests = 0s;
  log.notes().hash_state_every(50);
  Fleet fleet(log, {.longest_tick = 8us, .largest_gang = 90});
  for (int round = 1; round <= 100; ++round) {
    fleet.act(400);
    log.ticks(log.below(40), 100ms);
    if (round % 20 == 0) log.checkpoint("large gangs");
  }
  golden::expect_as_recorded("log-fleet-gangs.txt", log.text());
}

TEST_P(GoldenLog, AFleetGoesOnFromASnapshotOfTheRelease) {
  Transcript log(kRoomy, GetParam());
  Fleet fleet(log, {.longest_tick = 20ms, .largest_gang = 40});
  fleet.act(2000);
  log.restore(golden::recorded("snapshot-of-fleet.bin", [&] { return log.snapshot(); }));
  log.checkpoint("restored");
  run_rounds(log, fleet, 1, "every request");
  golden::expect_as_recorded("log-fleet-after-snapshot.txt", log.text());
}

TEST_P(GoldenLog, AFleetLivesThroughAnUpgradeAndNewLimitsAndMembers) {
  Limits first = kCramped;
  first.max_ttl = 3s;
  Transcript log(first, GetParam());
  log.machine().reset();  // That takes it back to version 1.
  Fleet fleet(log, {});
  fleet.act(3000);
  log.checkpoint("version 1");
  log.machine().configure(at_version(GOLDEN_VERSION, first_config(first)));
  fleet.act(200);
  log.checkpoint("finalized");
  for (const Limits& limits :
       {kRoomy, first, kCramped, Limits{1s, 1s, 10ms, 1s, 5, 2, 4, 3, 0, 10}, kRoomy}) {
    change_limits(log, limits);
    fleet.act(3000);
    log.checkpoint("new limits");
  }
  for (const nopaxos::MemberList& members : {golden::sample_members(), nopaxos::MemberList()}) {
    nopaxos::ClusterConfig next = log.machine().config();
    next.members = members;
    ++next.number;
    log.machine().configure(next);
    fleet.act(500);
  }
  log.checkpoint("new members");
  golden::expect_as_recorded("log-fleet-upgrade.txt", log.text());
}

TEST_P(GoldenLog, AFleetLivesThroughAnAcceptedLoss) {
  Transcript log(kRoomy, GetParam());
  Fleet fleet(log, {});
  fleet.act(3000);
  Transcript::Client admin = log.connect(kOperator);
  log.write(admin, Cordon{"a/a", "it outlives the loss"});
  Limits next = kRoomy;
  next.counts_from = 100'000;
  next.grants_from = 9s;
  // One replica makes this snapshot for all, so only what follows from it must stay the same.
  log.restore(golden::recorded("snapshot-of-fleets-loss.bin", [&] {
    return log.machine().successor_snapshot(next, LeaseMachine::Keys::kKept, 3s);
  }));
  fleet.act(200);
  log.checkpoint("every key is suspended");
  admin = log.connect(kOperator);
  for (const nopaxos::Credential key : {nopaxos::Credential{9}, Transcript::kDefaultKey}) {
    log.write(admin, Administer{"default", Administer::ConfirmKey{key}});
  }
  run_rounds(log, fleet, 1, "a key is confirmed, and the wait ends");
  golden::expect_as_recorded("log-fleet-loss.txt", log.text());
}

}  // namespace
}  // namespace tidelock::leases
