#include "sequencer/lease_time/service_clock.h"

#include <gtest/gtest.h>

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

struct LeaseTime : testing::Test {
  LeaseTime() { clock.note_commit(now); }

  // How far the clock moves while a slot is committed every 20 ms.
  Duration serve_for(Duration duration) {
    const Duration before = clock.read(now);
    for (const Instant end = now + duration; now < end;) clock.note_commit(now += 20ms);
    return clock.read(now) - before;
  }

  Instant now{1h};
  ServiceClock clock{1h, now};
};

TEST_F(LeaseTime, StandsStillWhileNothingIsCommittedAndNeverMakesUpForIt) {
  EXPECT_EQ(serve_for(1s), 1s);
  clock.note_commit(now += 1min);
  EXPECT_EQ(clock.read(now), 1s + ServiceClock::kRunsAfterCommit);
  EXPECT_EQ(serve_for(1s), 1s);
}

TEST_F(LeaseTime, StandsStillUntilTheFirstCommit) {
  clock = {1h, now};
  clock.note_commit(now += 1s);
  EXPECT_EQ(clock.read(now + 10ms), 10ms);
}

TEST_F(LeaseTime, SkipsAPauseOfTheSequencer) {
  clock = {50ms, now};
  clock.note_commit(now);
  for (const Duration step : {10ms, 300ms, 10ms, 60ms, 10ms}) clock.note_commit(now += step);
  EXPECT_EQ(clock.read(now), 30ms);
}

TEST_F(LeaseTime, ASlowdownAppliesOnlyFromItsStartToItsEnd) {
  clock.set_service(Service::kStrained, now += 40ms);
  EXPECT_EQ(clock.read(now), 40ms);
  EXPECT_EQ(serve_for(32s), 1s);
  clock.set_service(Service::kNormal, now += 32ms);
  EXPECT_EQ(clock.read(now), 40ms + 1s + 1ms);
  EXPECT_EQ(serve_for(1s), 1s);
}

TEST_F(LeaseTime, FromVersion4RunsAtFullSpeedInDoubtAndSaysSo) {
  clock.begin_to_mark_doubt(now);
  for (const Service service : {Service::kStrained, Service::kRecovering, Service::kNormal}) {
    clock.set_service(service, now);
    std::ignore = clock.take_doubt(now);
    EXPECT_EQ(serve_for(1s), 1s);
    EXPECT_EQ(clock.take_doubt(now), service != Service::kNormal);
  }
  clock.set_service(Service::kDown, now);
  EXPECT_EQ(serve_for(1s), 0s);
}

TEST_F(LeaseTime, FromVersion4WaitsTwoSecondsInDoubtForSlowDisks) {
  clock.begin_to_mark_doubt(now);
  clock.set_awaits_disks(true, now);
  EXPECT_FALSE(clock.take_doubt(now += ServiceClock::kRunsAfterCommit));
  EXPECT_TRUE(clock.take_doubt(now += 1min));
  EXPECT_EQ(clock.read(now), 2s);
}

TEST_F(LeaseTime, DoesNotWaitForReplicasThatItOnlyHears) {
  clock.begin_to_mark_doubt(now);
  clock.set_hears_replicas(true, now);
  EXPECT_EQ(clock.read(now + 1min), ServiceClock::kRunsAfterCommit);
}

TEST_F(LeaseTime, CountsAnOutageFromTheLastVotesThoughTheirAnswerComesLater) {
  clock.begin_to_mark_doubt(now);
  clock.note_votes(now);
  clock.note_answer(now += 50ms);
  EXPECT_EQ(clock.read(now + 1min), ServiceClock::kRunsAfterCommit);
}

TEST_F(LeaseTime, WithholdsAllTheTimeOfServiceThatItDidNotCount) {
  clock.set_service(Service::kStrained, now);
  EXPECT_EQ(serve_for(8s), 250ms);
  clock.set_service(Service::kNormal, now);
  EXPECT_EQ(clock.take_withheld(now), 7750ms);
  for (int i = 0; i < 3000; ++i) clock.note_answer(now += 20ms);
  Duration withheld{};
  for (int i = 0; i < 100; ++i) withheld += clock.take_withheld(now);
  EXPECT_EQ(clock.read(now) - 250ms + withheld, 1min);
}

TEST_F(LeaseTime, WithholdsNothingForAnOutage) {
  clock.note_commit(now += 1min);
  EXPECT_EQ(clock.take_withheld(now), 0ms);
}

TEST_F(LeaseTime, ATickWithTheMostWithheldIsStillATick) {
  for (const Duration reading : {Duration((1LL << 56) - 1), Duration(1LL << 56), Duration::max()}) {
    EXPECT_TRUE(is_tick(wire::encode(BatchHeader{reading, most_withheld_beside(reading)})));
  }
}

TEST_F(LeaseTime, AChangeOfSpeedDoesNotStartAClockThatStandsStill) {
  clock.set_service(Service::kStrained, now += 1s);
  clock.set_service(Service::kNormal, now += 1s);
  EXPECT_EQ(clock.read(now + 1s), ServiceClock::kRunsAfterCommit);
}

// A host may read its clock for a message before the sequencer last read it for a stamp.
TEST_F(LeaseTime, ACommitWithAnEarlierTimeCountsNoTimeTwice) {
  clock.set_service(Service::kStrained, now + 40ms);
  clock.note_commit(now + 20ms);
  EXPECT_EQ(clock.read(now + 40ms), 40ms);
}

}  // namespace
}  // namespace tidelock::nopaxos
