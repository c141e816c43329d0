#include <gtest/gtest.h>

#include <functional>

#include "nopaxos/health/rules.h"

namespace tidelock::nopaxos {
namespace {

using enum Action;
using enum Reason;
using Seen = Observations;

constexpr Timing kTiming{10ms, 50ms};
constexpr Instant kNow{24h};
constexpr ReplicaSet kAll{true, true, true, true, true};

// Replica 1 of five has just heard from everyone. Sequencer 0 stamps, and sequencer 1 stands by.
Seen healthy(Office office) {
  Seen seen{.self = 1,
            .own = {.office = office,
                    .progressed_at = kNow,
                    .acknowledged_at = kNow,
                    .followers_ahead = true,
                    .may_renew = true},
            .leader = {.heard_at = kNow},
            .sequencer = {.session = {.number = {1}, .sequencer = {7}}, .heard_at = kNow},
            .answers = {{}, kNow}};
  seen.links[0] = {kNow, kAll};
  seen.links[1] = {kNow, kAll, SessionRequest{.replaces = {1}}};
  for (const int peer : {0, 2, 3, 4}) seen.peers[peer] = {kNow, {.reaches_sequencer = true}};
  return seen;
}

void slow_down(Seen& seen, std::initializer_list<int> peers, Duration write_time = 400ms) {
  for (const int peer : peers) seen.peers[peer].health.write_time = write_time;
}

struct Case {
  const char* story;
  std::function<void(Seen&)> change;
  Action action;
  Reason reason = {};
};

void check(Office office, const std::vector<Case>& cases) {
  for (const auto& [story, change, action, reason] : cases) {
    Seen seen = healthy(office);
    change(seen);
    const Verdict verdict = judge(seen, kTiming, kNow);
    EXPECT_EQ(verdict.action, action) << story;
    if (action != kNone) {
      EXPECT_EQ(name(verdict.reason), name(reason)) << story;
    }
  }
}

// clang-format off
TEST(HealthRules, ForAFollower) {
  check(Office::kFollower, {
    {"all is well", [](Seen&) {}, kNone},
    {"a heartbeat is overdue", [](Seen& s) { s.leader.heard_at -= 49ms; }, kProbe, kLeaderSilent},
    {"silence", [](Seen& s) { s.leader.heard_at -= 50ms; }, kPreVote, kLeaderSilent},
    {"a closed port, which may be forged", [](Seen& s) { s.leader.port_closed = true; }, kNone},
    {"a closed port and an overdue heartbeat",
     [](Seen& s) { s.leader = {kNow - 15ms, true}; }, kPreVote, kLeaderExited},
    {"the leader gives its own reason",
     [](Seen& s) { s.leader.resigned = kSlowDisk; }, kPreVote, kSlowDisk},
    {"a stall is for the leader to judge", [](Seen& s) { s.answers.restart(kNow - 1h); }, kNone},
  });
}

TEST(HealthRules, ForACandidate) {
  check(Office::kCandidate, {
    {"it has just begun", [](Seen& s) { s.own.progressed_at -= 99ms; }, kNone},
    {"no progress", [](Seen& s) { s.own.progressed_at -= 100ms; }, kResign, kElectionFailed},
    {"a majority's disks are slow",
     [](Seen& s) { s.own.progressed_at -= 1s; slow_down(s, {2, 3, 4}); }, kNone},
    {"only disks that it does not need are slow",
     [](Seen& s) { s.own.progressed_at -= 1s; slow_down(s, {3, 4}); }, kResign, kElectionFailed},
    {"a majority is no quorum after a power cut, and the last disk is slow",
     [](Seen& s) { s.own.progressed_at -= 1s; s.own.promises = 4; slow_down(s, {4}); }, kNone},
    {"only its own disk is slow",
     [](Seen& s) { s.own.progressed_at -= 1s; s.write_time = 1s; }, kResign, kElectionFailed},
  });
}

TEST(HealthRules, ForALeaderAboutItself) {
  check(Office::kLeader, {
    {"all is well", [](Seen&) {}, kNone},
    {"no majority answers", [](Seen& s) { s.own.acknowledged_at -= 150ms; }, kResign, kQuorumLost},
    {"its disk is slow", [](Seen& s) { s.write_time = s.pending_write = 75ms; }, kResign, kSlowDisk},
    {"the followers have not had to write as much",
     [](Seen& s) { s.write_time = s.pending_write = 1s; s.own.followers_ahead = false; }, kNone},
    {"its disk was slow", [](Seen& s) { s.write_time = 1s; }, kNone},
    {"so are a majority's",
     [](Seen& s) { s.write_time = s.pending_write = 1s; slow_down(s, {3, 4}); }, kNone},
    {"no majority can do without its slow disk",
     [](Seen& s) { s.write_time = s.pending_write = 1s; s.peers[3] = s.peers[4] = {}; }, kNone},
    {"it is starved", [](Seen& s) { s.starved_percent = s.starved_percent_now = 33; }, kResign, kSlowLeader},
    {"it is a little starved", [](Seen& s) { s.starved_percent = s.starved_percent_now = 32; }, kNone},
    {"it was starved", [](Seen& s) { s.starved_percent = 90; }, kNone},
    {"it paused once", [](Seen& s) { s.starved_percent = 12; s.starved_percent_now = 100; }, kNone},
    {"two followers are starved too, if less",
     [](Seen& s) { s.starved_percent = s.starved_percent_now = 60;
                   s.peers[0].health.starved_percent = s.peers[2].health.starved_percent = 20; }, kNone},
    {"a replica waits", [](Seen& s) { s.own.replica_waits = true; }, kRenewView, kReplicaRejoined},
    {"it may have been deposed",
     [](Seen& s) { s.own.replica_waits = true; s.own.may_renew = false; }, kNone},
  });
}

TEST(HealthRules, ForALeaderAboutItsSequencer) {
  const auto doubt = [](Seen& s, std::initializer_list<int> peers) {
    s.sequencer.clock_disagrees = true;
    for (const int peer : peers) s.peers[peer].health.doubts_sequencer_clock = true;
  };
  check(Office::kLeader, {
    {"overdue", [](Seen& s) { s.sequencer.heard_at -= 49ms; }, kProbe, kSequencerSilent},
    {"silent", [](Seen& s) { s.sequencer.heard_at -= 50ms; }, kRenewView, kSequencerSilent},
    {"silent, with no standby",
     [](Seen& s) { s.sequencer.heard_at -= 50ms; s.links[1] = {}; }, kProbe, kSequencerSilent},
    {"silent, with an offer for an older session",
     [](Seen& s) { s.sequencer.heard_at -= 50ms; s.links[1].offer->replaces = {}; },
     kProbe, kSequencerSilent},
    {"silent, as the last one was",
     [](Seen& s) { s.sequencer.heard_at -= 50ms; s.replaced_sequencer_at = kNow - 1s; },
     kResign, kSequencerSilent},
    {"exited, though the last one was silent",
     [](Seen& s) { s.sequencer.heard_at -= 15ms; s.sequencer.port_closed = true;
                   s.replaced_sequencer_at = kNow - 1s; }, kRenewView, kSequencerExited},
    {"restarted", [](Seen& s) { s.links[0] = s.links[1]; }, kRenewView, kSequencerExited},
    {"its session has lapsed",
     [](Seen& s) { s.links[0] = s.links[1];
                   s.links[0].offer->sequencer = {7 + kSequencerIdStride + 10'000}; }, kRenewView, kStartup},
    {"the session has no owner", [](Seen& s) { s.sequencer.session.sequencer = {}; }, kRenewView, kStartup},
    {"the session has no owner, and only the first sequencer offers itself",
     [](Seen& s) { s.sequencer.session.sequencer = {}; s.links[0] = std::exchange(s.links[1], {}); },
     kRenewView, kStartup},
    {"stopping",
     [](Seen& s) { s.sequencer.must_go = kSequencerStopping; }, kRenewView, kSequencerStopping},
    {"an operator asks", [](Seen& s) { s.links[1].offer->urgent = kFailover; }, kRenewView, kFailover},
    {"two doubt its clock", [&](Seen& s) { doubt(s, {0}); }, kNone},
    {"three doubt its clock", [&](Seen& s) { doubt(s, {0, 2}); }, kRenewView, kSequencerClock},
  });
}

TEST(HealthRules, ForALeaderWhenNothingIsAnswered) {
  check(Office::kLeader, {
    {"not for long", [](Seen& s) { s.answers.restart(kNow - 149ms); }, kNone},
    {"a first stall", [](Seen& s) { s.answers.restart(kNow - 150ms); }, kRenewView, kNoAnswers},
    {"a second stall",
     [](Seen& s) { s.answers.restart(kNow - 150ms); s.replaced_sequencer_at = kNow - 1s; }, kResign, kNoAnswers},
    {"a second stall, much later",
     [](Seen& s) { s.answers.restart(kNow - 150ms); s.replaced_sequencer_at = kNow - 1h; },
     kRenewView, kNoAnswers},
    {"no standby", [](Seen& s) { s.answers.restart(kNow - 150ms); s.links[1] = {}; }, kResign, kNoAnswers},
    {"a standby that does not hear this leader",
     [](Seen& s) { s.answers.restart(kNow - 150ms); s.links[1].reaches[1] = false; }, kResign, kNoAnswers},
    {"a majority's disks are slow",
     [](Seen& s) { s.answers.restart(kNow - 2s); slow_down(s, {2, 3, 4}); }, kNone},
    {"frontends complain",
     [](Seen& s) { s.links[1].offer->frontends_cut_off = true; }, kRenewView, kSequencerUnreachable},
    {"they complain of the next sequencer too",
     [](Seen& s) { s.links[1].offer->frontends_cut_off = true; s.complaints = {2s, kNow - 1s}; }, kNone},
    {"it replays its log", [](Seen& s) { s.answers = {{9000}, kNow - 1s}; s.replayed_at = kNow; }, kNone},
    {"its replay is stuck",
     [](Seen& s) { s.answers = {{9000}, kNow - 1s}; s.replayed_at = kNow - 150ms; }, kRenewView, kNoAnswers},
    {"a follower is further on, but replays too",
     [](Seen& s) { s.answers = {{9000}, kNow - 1s}; s.replayed_at = kNow;
                   s.peers[0].health.executed = {5000}; }, kNone},
    {"a follower has replayed its log",
     [](Seen& s) { s.answers = {{9000}, kNow - 1s}; s.replayed_at = kNow;
                   s.peers[0].health.executed = {9000}; }, kResign, kSlowLeader},
    {"a minority's disks are slow",
     [](Seen& s) { s.answers.restart(kNow - 2s); slow_down(s, {3, 4}); }, kRenewView, kNoAnswers},
  });
}
// clang-format on

TEST(HealthRules, NothingChangesBeforeTheDeadline) {
  for (const Office office : {Office::kFollower, Office::kCandidate, Office::kLeader}) {
    const Seen seen = healthy(office);
    const Instant deadline = judge(seen, kTiming, kNow).deadline;
    EXPECT_EQ(judge(seen, kTiming, deadline - 1ns).action, kNone);
    EXPECT_NE(judge(seen, kTiming, deadline).action, kNone);
  }
}

TEST(HealthRules, TheStandbyThatReachesAMajorityIsChosenUnlessAnotherIsAskedFor) {
  Seen seen = healthy(Office::kCandidate);
  EXPECT_FALSE(choose_replacement(seen, kTiming, kNow));
  seen.sequencer.heard_at -= 50ms;
  seen.links[2] = seen.links[1];
  EXPECT_EQ(choose_replacement(seen, kTiming, kNow)->standby, 1);
  seen.links[1].reaches = {true, true};
  EXPECT_EQ(choose_replacement(seen, kTiming, kNow)->standby, 2);
  seen.links[1].offer->urgent = kFailover;
  EXPECT_EQ(choose_replacement(seen, kTiming, kNow)->standby, 1);
}

TEST(HealthRules, AStuckLeaderStandsAfterAPeerWithEverythingElseAgainstIt) {
  Seen stuck = healthy(Office::kFollower);
  stuck.own.leader = stuck.self;
  stuck.execution.observe({7}, {8}, kNow - 300ms);
  stuck.execution.heard_peer({8}, kNow - 290ms);
  Seen peer = healthy(Office::kFollower);
  peer.own.leader = 2;
  peer.write_time = 100ms;
  peer.failures = {kTiming.max_backoff, kNow, kNow + 1s};
  EXPECT_GT(election_delay(stuck, kTiming, kNow), election_delay(peer, kTiming, kNow));

  stuck.execution.observe({8}, {9}, kNow);
  EXPECT_EQ(election_delay(stuck, kTiming, kNow), 4 * kTiming.stagger);
}

TEST(HealthRules, APoorOrFailedLeaderLetsTheOthersStandFirst) {
  const std::vector<std::pair<std::function<void(Seen&)>, Duration>> cases{
      {[](Seen&) {}, 0ms},
      {[](Seen& s) { s.own.leader = 1; }, 4 * kTiming.stagger},
      {[](Seen& s) { s.links = {}; }, 50ms},
      {[](Seen& s) { s.write_time = 100ms; }, 50ms},
      {[](Seen& s) { s.starved_percent = 50; }, 50ms},
      {[](Seen& s) {
         s.answers = {{2000}, kNow};
       },
       50ms},
      {[](Seen& s) {
         s.failures = {70ms, kNow - 1s, kNow + 1s};
       },
       70ms},
      {[](Seen& s) {
         s.failures = {70ms, kNow - 1h, kNow - 1s};
       },
       0ms},
  };
  for (const auto& [change, delay] : cases) {
    Seen seen = healthy(Office::kFollower);
    change(seen);
    EXPECT_EQ(election_delay(seen, kTiming, kNow), delay);
  }
}

}  // namespace
}  // namespace tidelock::nopaxos
