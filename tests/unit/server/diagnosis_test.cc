#include "admin/status/diagnosis.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "admin/recovery/backup.h"
#include "support/known_issue.h"

namespace tidelock::server {
namespace {

using nopaxos::Trust;
using testing::HasSubstr;
using Phase = nopaxos::ReplicaStatus::Phase;

constexpr nopaxos::ReplicaSet kAll{true, true, true, true, true};

// Begins as a healthy cluster that replica 0 leads.
class Diagnosing : public testing::Test {
 protected:
  Diagnosing() {
    const ProcessReport process{.config_fingerprint = config_fingerprint_of(config),
                                .build = this_build()};
    const ReplicaReport follower{
        process,
        {.phase = Phase::kFollowing, .hard_state = {.trust = Trust::kVerified}, .voting = true}};
    status.replicas.assign(5, follower);
    status.replicas[0]->status.phase = Phase::kLeading;
    status.sequencers = {SequencerReport{process, {.active = true, .reaches = kAll}},
                         SequencerReport{process, {.reaches = kAll}}};
    for (auto& sequencer : status.sequencers) sequencer->frontend.stats.in_service = true;
    status.controllers = {ControllerReport{process}};
  }

  void restart_all(Trust trust) {
    for (auto& replica : status.replicas) {
      replica->status = {.incarnation = {1}, .hard_state = {.trust = trust}};
    }
  }
  Finding first() { return diagnose(status, config).at(0); }

  config::Config config = config::on_one_machine("", net::Address::resolve("127.0.0.1:1"));
  ClusterStatus status;
};

TEST_F(Diagnosing, AHealthyClusterHasNoFindings) {
  EXPECT_TRUE(status.healthy());
  EXPECT_TRUE(diagnose(status, config).empty());
}

TEST_F(Diagnosing, ProxiesWithOneProblemShareAFindingAndNoneIsBlamedForAnOutage) {
  config.proxies = config::on_one_machine("", net::Address::resolve("127.0.0.1:1"), 3).proxies;
  status.proxies.assign(
      3, ProxyReport{{.config_fingerprint = config_fingerprint_of(config), .build = this_build()}});
  status.proxies[1]->frontend.stats.in_service = true;
  for (auto& sequencer : status.sequencers) sequencer->proxies = 1 << 1;
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(first().problem, HasSubstr("proxies 0, 2 are stalled"));

  restart_all(Trust::kVerified);
  for (const Finding& finding : diagnose(status, config)) {
    EXPECT_THAT(finding.problem, testing::Not(HasSubstr("prox")));
  }
}

TEST_F(Diagnosing, AClusterIsNotHealthyWhileAStandbysCallsTakeADetour) {
  status.sequencers[1]->frontend.stats.in_service = false;
  EXPECT_TRUE(status.serving());
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(first().problem, HasSubstr("sequencer 1's clients are stalled, or take a detour"));
}

TEST_F(Diagnosing, AClusterThatAnswersNothingIsNotServing) {
  status.sequencers[0]->status.stalled = true;
  EXPECT_FALSE(status.serving());
  EXPECT_THAT(first().problem, HasSubstr("none is answered"));
}

TEST_F(Diagnosing, AReplacedMachineThatStillLeadsIsNamed) {
  status.replicas[0]->status = {};
  status.replicas[0]->status.incarnation = {7};
  EXPECT_THAT(first().problem, HasSubstr("than the one that answers as replica 0"));
  EXPECT_THAT(first().advice, HasSubstr("the old machine leads"));

  for (const int index : {1, 2}) status.replicas[index]->status.phase = Phase::kChangingView;
  EXPECT_THAT(first().problem, HasSubstr("changing view"));
}

TEST_F(Diagnosing, AClusterServesThoughAReplacedMachineLeads) {
  status.replicas[0]->status = {};
  status.replicas[0]->status.incarnation = {7};
  status.probes[sequencer_member(0)] = true;
  EXPECT_TRUE(status.serving());
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(first().advice, HasSubstr("the old machine leads"));
}

TEST_F(Diagnosing, AClusterThatHasJustStalledIsNotHealthy) {
  status.replicas[0]->status.stalled_lately = true;
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(first().problem, HasSubstr("no request was answered"));
}

TEST_F(Diagnosing, AClusterThatGrantsNothingIsNotHealthy) {
  status.replicas[0]->grants_in = 2h;
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(first().problem, HasSubstr("no lease is granted for another 2h"));

  status.replicas[0]->grants_in = 0s;
  status.replicas[0]->leases_full = true;
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(first().problem, HasSubstr("max_leases"));
}

TEST_F(Diagnosing, AStandbyNeedsTheLeaderAMajorityAndThePresentSession) {
  nopaxos::SequencerStatus& standby = status.sequencers[1]->status;
  EXPECT_TRUE(status.could_take_over(1));
  for (const nopaxos::SequencerStatus& unfit :
       std::vector<nopaxos::SequencerStatus>{{.reaches = {false, true, true, true, true}},
                                             {.reaches = {true, true}},
                                             {.session = {.number = {7}}, .reaches = kAll}}) {
    standby = unfit;
    EXPECT_TRUE(status.serving());
    EXPECT_FALSE(status.healthy());
    EXPECT_THAT(first().problem, HasSubstr("sequencer 1 could not take over"));
  }
}

TEST_F(Diagnosing, OneBrokenLinkLeavesNoSlack) {
  status.sequencers[1]->status.reaches[4] = false;
  EXPECT_TRUE(status.could_take_over(1));
  EXPECT_FALSE(status.healthy());
  EXPECT_EQ(first().problem, "sequencer 1 has no two-way link with replica 4");
}

TEST_F(Diagnosing, WhateverAStopWouldNeedIsRequiredAndNamed) {
  const ClusterStatus well = status;
  const auto expect_objection = [&](const std::string& words) {
    EXPECT_TRUE(status.serving()) << words;
    EXPECT_FALSE(status.healthy()) << words;
    EXPECT_THAT(first().problem, HasSubstr(words));
    status = well;
  };
  status.replicas[2]->status.votes_late = true;
  expect_objection("replica 2 gives its votes late");
  status.replicas[2]->status.executes_late = true;
  expect_objection("replica 2 is behind in executing");
  status.replicas[2]->status.incarnation = {9};  // The others have heard only its last process.
  expect_objection("does not hear replica 2");
  status.replicas[0]->leaving = true;
  expect_objection("replica 0 has had SIGTERM");
  for (const int index : {0, 1}) {
    status.sequencers[index]->frontend.stats.draining = true;
    expect_objection(fmt::format("sequencer {} has had SIGTERM", index));
  }
  config.sequencers.resize(1);
  status.sequencers.resize(1);
  expect_objection("sequencer 0 has no standby");
}

TEST_F(Diagnosing, SlowDisksAreNamedAndAreNoReasonToAcceptALoss) {
  status.sequencers[0]->status.stalled = true;
  for (auto& replica : status.replicas) replica->status.votes_late = true;
  EXPECT_TRUE(status.can_go_on());
  const std::vector<Finding> findings = diagnose(status, config);
  EXPECT_THAT(findings.back().problem, HasSubstr("replica 4 gives its votes late"));
  for (const Finding& finding : findings) {
    EXPECT_THAT(finding.advice, Not(HasSubstr("accept-loss")));
  }
}

TEST_F(Diagnosing, ALongReplayAfterAColdStartIsNoReasonToAcceptALoss) {
  restart_all(Trust::kVerified);
  for (const int index : {0, 1, 2, 3})
    status.replicas[index]->status.hard_state.sync_point = {9000};
  EXPECT_TRUE(status.awaits_replay());
  EXPECT_THAT(first().problem, HasSubstr("replaying their logs"));
  EXPECT_THAT(first().advice, Not(HasSubstr("accept-loss")));

  for (const int index : {0, 1, 2, 3}) status.replicas[index]->status.halted = true;
  EXPECT_FALSE(status.awaits_replay());
  for (const int index : {0, 1, 2, 3}) {
    status.replicas[index]->status.halted = false;
    status.replicas[index]->status.executed = {9000};
  }
  EXPECT_FALSE(status.awaits_replay());
}

// An election checks the markers against the log that it would take, and not the longest.
TEST_F(Diagnosing, ALongUncommittedTailHidesNoLossThatAMarkerShows) {
  restart_all(Trust::kUnproven);
  for (auto& replica : status.replicas) {
    replica->status.birth = {7};
    replica->status.end = {100};
    replica->status.hard_state.last_normal = {.number = {2}};
  }
  status.replicas[4]->status = {.marked = {.birth = {7}, .committed = {150}}};
  EXPECT_THAT(first().problem, HasSubstr("remembers saved writes"));

  status.replicas[0]->status.end = {200};
  EXPECT_TRUE(status.has_quorum());
  status.replicas[1]->status.last_noop = {90};
  EXPECT_THAT(first().problem, HasSubstr("remembers saved writes"));
  status.replicas[1]->status.last_noop = {};
  status.replicas[0]->status.hard_state.last_normal = {.number = {1}};
  EXPECT_THAT(first().problem, HasSubstr("remembers saved writes"));
}

TEST_F(Diagnosing, OnlyAMarkerOfALaterHistoryIsAReasonToWait) {
  restart_all(Trust::kUnproven);
  for (auto& replica : status.replicas) {
    replica->status.birth = {7};
    replica->status.session.number = {500};
  }
  status.replicas[4]->status = {.marked = {.birth = {8}, .committed = {9000}, .session = {300}}};
  EXPECT_TRUE(status.has_quorum());
  status.replicas[4]->status.marked.session = {700};
  EXPECT_FALSE(status.has_quorum());
  EXPECT_THAT(first().problem, HasSubstr("remembers a later history"));
}

TEST_F(Diagnosing, ARebootIsOfferedOnlyIfALaterHistoryIsAllThatIsInTheWay) {
  restart_all(Trust::kUnproven);
  for (auto& replica : status.replicas) {
    replica->status.birth = {7};
    replica->status.end = {100};
  }
  status.replicas[4]->status.marked = {.birth = {8}, .session = {700}};
  status.replicas[3]->status.marked = {.birth = {7}, .committed = {100}};
  EXPECT_THAT(first().problem, HasSubstr("on replica 4,"));
  EXPECT_THAT(first().advice, HasSubstr("granted nothing"));
  EXPECT_THAT(first().advice, HasSubstr("reboot the machine of replica 4,"));
  EXPECT_THAT(first().advice, HasSubstr("if in doubt, REBOOT NO REPLICA"));

  for (const int lost : {2, 3, 4}) status.replicas[lost]->status.hard_state.trust = Trust::kLost;
  EXPECT_THAT(first().problem, HasSubstr("remembers a later history"));
  EXPECT_THAT(first().advice, testing::StartsWith("REBOOT NO REPLICA"));
  status.replicas[2]->status.hard_state.trust = Trust::kUnproven;
  EXPECT_THAT(first().advice, HasSubstr("reboot the machine of"));

  status.replicas[3]->status.marked.committed = {101};
  EXPECT_THAT(first().problem, HasSubstr("remembers saved writes"));
  EXPECT_THAT(first().advice, testing::StartsWith("REBOOT NO REPLICA"));
}

TEST_F(Diagnosing, ARebootAloneIsNotOfferedWhileASequencerRemembersTheLaterHistory) {
  restart_all(Trust::kUnproven);
  for (auto& replica : status.replicas) replica->status.birth = {7};
  for (auto& sequencer : status.sequencers) sequencer->status.session.number = {700};
  status.replicas[4]->status.marked = {.birth = {8}, .session = {700}};
  const std::string advice = first().advice;

  status.replicas[4]->status.marked = {};
  ASSERT_THAT(first().problem, HasSubstr("a sequencer remembers a saved session"));
  const bool advice_suffices = advice.find("which keeps every lease") == std::string::npos ||
                               advice.find("sequencer") != std::string::npos;
  EXPECT_TRUE(advice_suffices) << advice;
}

TEST_F(Diagnosing, NoLossIsAcceptedUntilTheReplayHasEnded) {
  restart_all(Trust::kVerified);
  status.sequencers[0]->status.stalled = true;
  for (auto& replica : status.replicas) replica->status.hard_state.sync_point = {9000};
  EXPECT_THAT(objection_to_loss(status, config), testing::Optional(HasSubstr("still replaying")));

  for (auto& replica : status.replicas) replica->status.executed = {9000};
  EXPECT_EQ(objection_to_loss(status, config), std::nullopt);

  for (auto& replica : status.replicas) replica->status.rebuilding = true;
  EXPECT_THAT(objection_to_loss(status, config), testing::Optional(HasSubstr("still replaying")));
}

// The rebooted ones are verified only once it has voted.
TEST_F(Diagnosing, AVerifiedReplicaThatMustCatchUpFirstIsNamed) {
  restart_all(Trust::kUnproven);
  status.replicas[4]->status.phase = Phase::kCatchingUp;
  EXPECT_THAT(first().problem, Not(HasSubstr("replica 4")));

  for (const int index : {3, 4}) status.replicas[index]->status.hard_state.trust = Trust::kVerified;
  status.replicas[4]->status.fetched_percent = 40;
  EXPECT_THAT(first().problem, HasSubstr("waits for replica 4 to catch up"));
  EXPECT_THAT(first().problem, HasSubstr("40% of a snapshot"));
  EXPECT_THAT(first().advice, Not(HasSubstr("accept-loss")));

  for (const int index : {1, 2}) status.replicas[index]->status.hard_state.trust = Trust::kVerified;
  EXPECT_THAT(first().problem, Not(HasSubstr("replica 4")));
}

TEST_F(Diagnosing, ARepairThatIsCopyingShowsItsProgressAndNeedsNoOperator) {
  restart_all(Trust::kVerified);
  for (const int index : {0, 1, 2}) {
    status.replicas[index]->status.hard_state.trust = Trust::kLost;
    status.replicas[index]->lacks = nopaxos::Lack{{1}, {9}};
  }
  const auto names_loss =
      testing::Contains(testing::Field(&Finding::advice, HasSubstr("accept-loss")));
  ASSERT_THAT(diagnose(status, config), names_loss);

  status.replicas[1]->status.fetched_percent = 40;
  EXPECT_THAT(first().problem, HasSubstr("has 40% of a peer's snapshot"));
  EXPECT_THAT(diagnose(status, config), Not(names_loss));
}

TEST_F(Diagnosing, ABareMajorityIsAWarning) {
  const auto warning = testing::Field(&Finding::problem, HasSubstr("only 3 of 5 replicas vote"));
  status.replicas[4].reset();
  EXPECT_THAT(diagnose(status, config), testing::Not(testing::Contains(warning)));
  status.replicas[3]->status.voting = false;
  EXPECT_THAT(diagnose(status, config), testing::Contains(warning));
}

TEST_F(Diagnosing, TwoReplicasMayBeDownButNotThree) {
  status.replicas[3] = status.replicas[4] = std::nullopt;
  EXPECT_TRUE(status.serving());
  EXPECT_THAT(first().advice, HasSubstr("tidelock replica 3"));

  status.replicas[1].reset();
  EXPECT_FALSE(status.serving());
  EXPECT_THAT(first().problem, HasSubstr("waits for replicas 1, 3, 4"));
  EXPECT_THAT(first().advice, testing::StartsWith("bring back 1 of them;"));
}

TEST_F(Diagnosing, AfterAPowerCutTheGroupWaitsForTheLastReplica) {
  restart_all(Trust::kUnproven);
  status.replicas[2].reset();
  EXPECT_THAT(first().problem, HasSubstr("waits for replica 2"));
  EXPECT_THAT(first().advice, HasSubstr("bring back replica 2"));
}

TEST_F(Diagnosing, AnEmptyReplicaIsAdvisedWithItsRiskAndOnlyWhereItWouldEndTheWait) {
  restart_all(Trust::kUnproven);
  status.replicas[2].reset();
  EXPECT_THAT(first().advice, AllOf(HasSubstr("start an empty replica"), HasSubstr("TWO HOLDERS")));

  status.replicas[3]->status.hard_state.trust = Trust::kLost;
  EXPECT_THAT(first().advice, AllOf(HasSubstr("start an empty replica"), HasSubstr("trust-disks")));

  status.replicas[4].reset();
  EXPECT_THAT(first().advice, AllOf(HasSubstr("accept-loss"), Not(HasSubstr("empty replica"))));
}

TEST_F(Diagnosing, ReplicasWhoseStatesDifferAreNamed) {
  status.replicas[1]->status.differs_from[3] = true;
  EXPECT_EQ(first().problem, "the state of replica 1 differs from that of replica 3");
}

TEST_F(Diagnosing, TwoLostDisksBesideThreeUnprovenWaitForTheOperator) {
  restart_all(Trust::kUnproven);
  for (const int lost : {3, 4}) status.replicas[lost]->status.hard_state.trust = Trust::kLost;
  EXPECT_THAT(first().problem, HasSubstr("old copy on replicas 0, 1, 2"));
  EXPECT_THAT(first().advice, HasSubstr("tidelock trust-disks"));

  status.sequencers[0]->status.session.number = {700};  // So the disks have forgotten writes.
  EXPECT_THAT(first().advice, AllOf(HasSubstr("accept-loss"), Not(HasSubstr("trust-disks"))));
}

// An operator who knows of this one old copy must not be sent to end every lease.
TEST_F(Diagnosing, ACopyFromBeforeARebuildIsNoReasonToAcceptALoss) {
  restart_all(Trust::kUnproven);
  for (auto& replica : status.replicas) {
    replica->status.hard_state.last_normal = {{2}};
    replica->status.hard_state.generations[1] = {7, {1}};
  }
  status.replicas[1]->status.hard_state = {.last_normal = {{1}}, .trust = Trust::kUnproven};
  EXPECT_THAT(first().problem, HasSubstr("answers as replica 1"));
  EXPECT_THAT(first().advice, HasSubstr("no other replica has run on an old copy"));

  status.replicas[1]->status.home = {1};
  EXPECT_TRUE(status.has_quorum());
}

TEST_F(Diagnosing, ADiskOfAnotherHistoryIsNamedAndAddsNothingToAQuorum) {
  status.replicas[4]->status = {.hard_state = {.trust = Trust::kVerified, .origin = {9}},
                                .session = {.resumed = {9}}};
  EXPECT_EQ(first().problem, "an accepted loss has parted replica 4 from the rest");
  EXPECT_EQ(status.trust_word(4), "foreign");

  status.replicas[2] = status.replicas[3] = std::nullopt;
  EXPECT_FALSE(status.has_quorum());
}

TEST_F(Diagnosing, ADiskOfAnEarlierSetIsNamedAndCallsForNoAcceptedLoss) {
  restart_all(Trust::kUnproven);
  for (auto& replica : status.replicas) replica->status.birth = {1};
  status.replicas[4]->status.birth = {2};
  EXPECT_EQ(status.trust_word(4), "foreign");
  EXPECT_FALSE(status.has_quorum());
  const std::vector<Finding> findings = diagnose(status, config);
  EXPECT_THAT(findings, Contains(Field(&Finding::problem, HasSubstr("set's run as replica 4"))));
  EXPECT_THAT(findings, Each(Field(&Finding::advice, Not(HasSubstr("accept-loss")))));
}

// The sync point of an abandoned accepted loss is a date, so it is the highest.
TEST_F(Diagnosing, ADiskOfAnotherHistoryIsTheLastChoiceForABackup) {
  restart_all(Trust::kVerified);
  status.replicas[0]->status.hard_state = {.sync_point = {9000}, .origin = {9000}};
  status.replicas[0]->status.session.resumed = {9000};
  status.replicas[1]->status.hard_state.sync_point = {50};
  status.replicas[1]->status.session.resumed = {9500};
  ASSERT_TRUE(status.foreign(0));
  EXPECT_EQ(choose_donor(status), 1);
}

TEST_F(Diagnosing, AHaltedReplicaCountsForABackupOnlyWithWhatItHasExecuted) {
  restart_all(Trust::kVerified);
  status.replicas[0]->status = {
      .hard_state = {.sync_point = {100}}, .halted = true, .executed = {80}};
  status.replicas[1]->status.hard_state.sync_point = {90};
  EXPECT_EQ(choose_donor(status), 1);
  status.replicas[1]->status.hard_state.sync_point = {70};
  EXPECT_EQ(choose_donor(status), 0);
}

TEST_F(Diagnosing, ASessionThatTheLogHasLostIsNamed) {
  status.sequencers[0]->status.session.number = {2};
  EXPECT_THAT(first().problem, HasSubstr("session that the replicas' log lacks"));
}

// The replicas change view again and again, since no sequencer answers them.
TEST_F(Diagnosing, ASessionThatTheLogHasLostIsNamedBetweenViewsToo) {
  restart_all(Trust::kVerified);
  status.sequencers[0]->status.session.number = {9};
  EXPECT_THAT(first().advice, HasSubstr("RESTART NO SERVER"));

  status.replicas[4]->status.session.number = {9};
  EXPECT_THAT(first().problem, HasSubstr("changing view"));

  status.replicas[4]->status.hard_state.origin = {9};
  EXPECT_THAT(first().advice, HasSubstr("RESTART NO SERVER"));
}

TEST_F(Diagnosing, ALaterSessionCallsForAnAcceptedLossOnlyIfNobodyServesIt) {
  restart_all(Trust::kVerified);
  status.sequencers[0]->status.session.number = {9};
  EXPECT_TRUE(status.can_go_on());
  status.sequencers[0]->status.stalled = true;
  EXPECT_FALSE(status.can_go_on());
}

// A new sequencer would serve these disks, and the latest disks may have lost their places.
TEST_F(Diagnosing, ASessionThatTheLogHasLostCallsForNoStartOfAServerOrOfTheLatestDisks) {
  status.sequencers[0]->status.session.number = {9};
  status.replicas[4].reset();
  status.sequencers[1].reset();
  status.controllers[0].reset();
  for (const Finding& finding : diagnose(status, config)) {
    EXPECT_THAT(finding.advice,
                Not(AnyOf(HasSubstr("start it"), HasSubstr("start the latest disks"))));
  }
}

TEST_F(Diagnosing, AQuorumCanGoOnOnlyOnceItHasAView) {
  status.sequencers[0]->status.stalled = true;
  status.replicas[0].reset();
  EXPECT_TRUE(status.can_go_on());

  for (const int index : {1, 2, 3, 4}) status.replicas[index]->status.voting = false;
  EXPECT_FALSE(status.can_go_on());
  EXPECT_THAT(first().advice, AllOf(HasSubstr("reach each other"), HasSubstr("accept-loss")));
}

TEST_F(Diagnosing, ReplicasThatHoldAnOrderToAcceptALossAreNamed) {
  restart_all(Trust::kVerified);
  for (const int index : {0, 1, 2}) status.replicas[index]->status.entering = {9};
  EXPECT_THAT(first().problem, HasSubstr("an accepted loss keeps replicas 0, 1, 2 out of"));
}

// Replicas 3 and 4 missed an accepted loss, and have a majority with the disk that replica 2
// replaced, which runs at another address. Their last session is the more recent.
TEST_F(Diagnosing, NoReplicaThatVotesIsToBeWiped) {
  for (const int index : {0, 1, 2}) {
    status.replicas[index]->status.hard_state.origin = {100};
    status.replicas[index]->status.hard_state.last_normal.number = {101};
    status.replicas[index]->status.session = {.number = {101}, .resumed = {110}};
  }
  for (auto& sequencer : status.sequencers)
    sequencer->status.session = status.replicas[0]->status.session;
  for (const int index : {3, 4}) {
    status.replicas[index]->status.hard_state.last_normal.number = {20};
    status.replicas[index]->status.session = {.number = {2}, .resumed = {120}};
  }
  status.replicas[3]->status.phase = Phase::kLeading;
  ASSERT_TRUE(status.serving());
  EXPECT_EQ(status.trust_word(0), "verified");
  EXPECT_EQ(first().problem, "an accepted loss has parted replicas 3, 4 from the rest");
  EXPECT_THAT(first().advice, Not(HasSubstr("empty")));

  for (const int index : {3, 4}) {
    status.replicas[index]->status.phase = Phase::kLeaderless;
    status.replicas[index]->status.voting = false;
  }
  EXPECT_EQ(first().problem, "an accepted loss has parted replicas 3, 4 from the rest");
  EXPECT_THAT(first().advice, HasSubstr("start them with empty ones"));
}

TEST_F(Diagnosing, AnElectionNamesThoseItCannotHear) {
  restart_all(Trust::kVerified);
  status.replicas[0]->status.waiting_for = {1, 2, 3, 4};
  status.replicas[1]->status.waiting_for = {0, 3, 4};
  EXPECT_THAT(first().problem, HasSubstr("election waits for replicas 0, 3, 4"));
}

TEST_F(Diagnosing, ADeposedLeaderAndAZombieSequencerDoNotCount) {
  status.replicas[4]->status.phase = Phase::kLeading;
  for (const int index : {2, 3, 4})
    status.replicas[index]->status.hard_state.last_normal.number = {2};
  status.replicas[4]->status.session.number = {2};
  EXPECT_EQ(status.leader(), 4);
  EXPECT_FALSE(status.serving());
  EXPECT_EQ(first().problem, "no sequencer has the group's session");
}

TEST_F(Diagnosing, AServerWithOtherLimitsIsNamed) {
  config::Config other = config;
  other.limits.max_ttl = 1min;
  status.replicas[3]->process.config_fingerprint = config_fingerprint_of(other);
  EXPECT_THAT(first().problem, HasSubstr("replica 3 runs with another configuration"));
}

}  // namespace
}  // namespace tidelock::server
