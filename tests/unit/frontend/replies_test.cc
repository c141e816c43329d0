// What clients are sent: answers, deferrals, advice and routes.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

using Replying = Rig;

TEST_F(Replying, AnswersShareADatagramAndEachFollowsItsOwnCertificate) {
  call(ada, 3);
  EXPECT_THAT(forwarded_ids(), ElementsAre(1, 2, 3));
  Bytes outputs;
  for (const auto& [slot, id] : {std::pair(10U, 1U), {10, 2}, {11, 3}}) {
    wire::put(outputs,
              nopaxos::SlotOutput{{slot}, {ada.caller.connection, through(kSelf, {id}), "ok"}});
  }
  from_sequencer(nopaxos::Answers{.outputs = outputs});
  EXPECT_THAT(heard(ada), ElementsAre("slot 10, answer 1, answer 2, slot 11, answer 3"));
}

TEST_F(Replying, ASecondDatagramRepeatsTheCertificate) {
  call(ada, 2);
  Bytes outputs;
  for (const Forwarded& each : forwarded()) {
    const Bytes longest(nopaxos::kMaxOutputBody, 'x');
    wire::put(outputs,
              nopaxos::SlotOutput{{10}, {each.connection, through(kSelf, each.call), longest}});
  }
  from_sequencer(nopaxos::Answers{.outputs = outputs});
  EXPECT_THAT(heard(ada), ElementsAre("slot 10, answer 1", "slot 10, answer 2"));
}

TEST_F(Replying, ALostAnswerIsRepeatedFromMemoryWithItsOwnCertificate) {
  call(ada, 3);
  forwarded();
  answer(ada, 1, 10);
  heard(ada);

  answer(ada, 2, 11);
  retry(ada, 1);
  answer(ada, 3, 11);
  EXPECT_THAT(heard(ada), ElementsAre("slot 11, answer 2, slot 10, answer 1, slot 11, answer 3"));
  EXPECT_THAT(forwarded(), IsEmpty());
}

TEST_F(Replying, NobodyGetsAnAnswerThatIsMeantForAnother) {
  Client twin = ada;  // It has her place in each table.
  twin.caller.connection.low ^= 1;
  call(ada);
  serve();
  call(twin);

  EXPECT_THAT(heard(twin), IsEmpty());
  EXPECT_EQ(count(forwarded(), twin), 1);
  EXPECT_THAT(heard(ada), ElementsAre("slot 1, answer 1"));
}

TEST_F(Replying, OnlyTheLatestAnswersAreRemembered) {
  call(ada, 20'000);
  serve();
  retry(ada, 1);
  retry(ada, 20'000);
  EXPECT_THAT(forwarded_ids(), ElementsAre(1));
}

TEST_F(Replying, ANoticeNeedsNoCall) {
  answer(ada, 0, 7);
  EXPECT_THAT(heard(ada), ElementsAre("slot 7, answer 0"));
}

TEST_F(Replying, ADatagramWithOneBadPartIsDroppedWhole) {
  const Bytes preamble = wire::encode(nopaxos::ToFrontend(ada.preamble));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(2).substr(0, 4)));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(0)));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(nopaxos::kMaxCallId.value + 1)));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(2, Bytes(nopaxos::kMaxRequestBody + 1, 'x'))));
  EXPECT_FALSE(send(ada, encoded(1) + preamble));
  EXPECT_FALSE(send_raw(ada, encoded(1) + preamble));
  ada.preamble.timestamp = nopaxos::kMaxTimestamp + 1us;
  EXPECT_FALSE(send(ada, encoded(1)));

  EXPECT_THAT(forwarded(), IsEmpty());
  EXPECT_THAT(heard(ada), IsEmpty());
}

TEST_F(Replying, ACallThatWillBeLateIsDeferredAtOnceAndNeverUnasked) {
  call(ada);
  run_for(30ms);
  call(bob);
  EXPECT_THAT(heard(bob), ElementsAre("wait 1"));
  EXPECT_GE(deferred_for[bob.caller.connection], 30ms);
  run_for(1s);
  EXPECT_THAT(heard(ada), IsEmpty());
  EXPECT_THAT(heard(bob), IsEmpty());
}

TEST_F(Replying, ACopyOfAnOpenCallIsDeferredAndNotForwarded) {
  call(ada);
  forwarded();
  retry(ada, 1);
  EXPECT_THAT(heard(ada), ElementsAre("wait 1"));
  EXPECT_THAT(forwarded(), IsEmpty());
}

// Otherwise each datagram of a flood would be answered by five.
TEST_F(Replying, ACallBehindALongQueueIsDeferredOnlyOnce) {
  restart({.window = {1, 1}});
  call(ada, 1000);
  const auto serve_slowly = [&] {
    for (int i = 0; i < 30; ++i, run_for(10ms)) serve(1);
  };
  serve_slowly();
  heard(ada);
  call(ada);
  serve_slowly();
  EXPECT_THAT(heard(ada), testing::Contains(testing::HasSubstr("wait 1001")).Times(1));
}

TEST_F(Replying, OneConnectionsBacklogLengthensNoAdviceOrDeferralOfAnotherOnItsHost) {
  restart({.window = {1, 1}});
  bob.host = ada.host;
  call(ada, 1000);
  for (int i = 0; i < 30; ++i, run_for(10ms)) serve(1);
  call(bob);
  retry(bob, 1);
  EXPECT_THAT(heard(bob), ElementsAre("wait 1"));
  EXPECT_LT(deferred_for[bob.caller.connection], 50ms);
  serve(10);
  EXPECT_THAT(heard(bob), ElementsAre("slot 1, answer 1"));
  EXPECT_LT(advice[bob.caller.connection].wait, 50ms);
}

TEST_F(Replying, TheEchoLeavesOutTheTimeThatTheCallWasHeld) {
  ada.preamble.timestamp = 700us;
  call(ada);
  run_for(3ms);
  serve();
  EXPECT_EQ(advice[ada.caller.connection].echo, 3700us);
}

TEST_F(Replying, TheAdviceFollowsTheUsualLatencyBothWays) {
  for (const Duration latency : {30ms, 1ms}) {
    for (int i = 0; i < 100; ++i) {
      call(ada, 20);
      run_for(latency);
      serve();
    }
    EXPECT_GE(advice[ada.caller.connection].wait, latency * 9 / 10);
    EXPECT_LE(advice[ada.caller.connection].wait, 2 * latency);
  }
}

TEST_F(Replying, OneHostsBacklogLengthensOnlyItsOwnAdvice) {
  restart({.window = {20, 20}});
  call(ada, 10'000);
  for (int i = 0; i < 200; ++i, run_for(1ms)) serve(10);
  call(bob);
  ASSERT_EQ(count(serve(100), bob), 1);

  EXPECT_GT(advice[ada.caller.connection].wait, 100ms);
  EXPECT_LT(advice[bob.caller.connection].wait, 10ms);
}

// A client that is told to wait long takes several times as long to leave a broken frontend.
TEST_F(Replying, AStallLengthensTheAdviceOnlyALittle) {
  call(ada);
  run_for(290ms);
  retry(ada, 1);
  heard(ada);
  EXPECT_GT(advice[ada.caller.connection].wait, 20ms);
  EXPECT_LE(advice[ada.caller.connection].wait, 50ms);
}

TEST_F(Replying, OnlyAClientWithAnotherDigestIsSentARoute) {
  from_sequencer(nopaxos::InService{{7}, {{"aaaa", 1}, {"bbbb", 1}, {"cccc", 1}, {"dddd", 1}}});
  ada.preamble.route = {7};
  call(ada);
  serve();
  EXPECT_FALSE(route);

  call(bob);
  serve();
  ASSERT_TRUE(route);
  EXPECT_EQ(route->digest.value, 7);
  EXPECT_EQ(route->frontends.size(), 3);
}

}  // namespace
}  // namespace tidelock::frontend
