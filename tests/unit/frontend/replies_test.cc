// What clients are sent: answers, deferrals, advice and routes.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

struct Replying : Rig {
  static Bytes first_calls(std::size_t count) {
    Bytes calls;
    for (std::size_t id = 1; id <= count; ++id) calls += encoded(id);
    return calls;
  }
};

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

TEST_F(Replying, TheCallsOfALostDatagramAreAskedForOnceWhileTheirConnectionHasOthersOpen) {
  send(ada, encoded(7));
  EXPECT_THAT(heard(ada), IsEmpty());
  send(ada, encoded(7) + encoded(10) + encoded(11));
  EXPECT_THAT(heard(ada), ElementsAre("wait 8, wait 9"));
  EXPECT_EQ(deferred_for[ada.caller.connection], 0s);
  for (const std::uint64_t id : {11, 12, 8, 13}) send(ada, encoded(id));
  EXPECT_THAT(heard(ada), IsEmpty());
  send(ada, encoded(15 + nopaxos::kMaxCallsPerDatagram));
  EXPECT_THAT(heard(ada), IsEmpty());
}

TEST_F(Replying, SaysCrowdedOnlyWhileManyCallsAreSlow) {
  const auto is_told = [&](Client& client) {
    client.preamble.wait = 0us;
    call(client);
    heard(client);
    return crowded;
  };
  call(ada, 1, kRenewal);
  serve();
  call(ada, 1, kRenewal);
  run_for(20ms);
  EXPECT_FALSE(is_told(ada));
  serve();
  call(ada, 500, kRenewal);
  EXPECT_FALSE(is_told(ada));
  run_for(20ms);
  EXPECT_TRUE(is_told(ada));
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

// A client would accept the answer under the wrong certificate, since the votes are valid.
TEST_F(Replying, AnAnswerAfterARepeatedOneHasItsOwnCertificateAgain) {
  call(ada, 3);
  forwarded();
  answer(ada, 1, 10);
  answer(ada, 2, 11);
  heard(ada);
  for (const std::uint64_t id : {2, 1, 2}) retry(ada, id);
  EXPECT_THAT(heard(ada), ElementsAre("slot 11, answer 2, slot 10, answer 1, slot 11, answer 2"));
}

TEST_F(Replying, ADatagramOfCopiesDrawsAboutOneDatagramOfAnswers) {
  const Bytes calls = first_calls(nopaxos::kMaxCallsPerDatagram);
  send(ada, calls);
  for (const Forwarded& each : forwarded()) answer(each, 1, Bytes(nopaxos::kMaxOutputBody, 'x'));
  heard(ada);

  for (int round = 0; round < 2; ++round) {
    send(ada, calls);
    const std::vector<std::string> datagrams = heard(ada);
    ASSERT_THAT(datagrams, ElementsAre("slot 1, answer 1", testing::StartsWith("wait 2")));
    EXPECT_THAT(datagrams.back(), testing::Not(testing::HasSubstr("answer")));
    EXPECT_EQ(deferred_for[ada.caller.connection], 0ms);
  }
}

TEST_F(Replying, AFrontendThatIsBehindIgnoresACopyThatMayHaveCrossedItsReply) {
  call(ada, 2);
  forwarded();
  behind = true;
  run_for(5ms);
  answer(ada, 1);
  retry(ada, 2);
  ASSERT_THAT(heard(ada), ElementsAre("slot 1, answer 1, wait 2"));

  // The frontend may stay behind for good, and the reply may have been lost.
  for (int round = 0; round < 2; ++round) {
    send(ada, first_calls(2));
    EXPECT_THAT(heard(ada), IsEmpty());
    run_for(nopaxos::FlowSettings().longest_crossing);
    send(ada, first_calls(2));
    EXPECT_THAT(heard(ada), ElementsAre("slot 1, answer 1, wait 2"));
  }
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

TEST_F(Replying, TwoConnectionsWithOnePlaceStillGetOneDatagramEach) {
  Client twin = ada;
  twin.caller.connection.low ^= 1;
  for (Client* client : {&ada, &twin}) call(*client, 2);
  EXPECT_EQ(forwarded().size(), 4);
  for (const std::uint64_t id : {1, 2}) {
    for (const Client* client : {&ada, &twin}) answer(*client, id, /*slot=*/id);
  }
  for (const Client* client : {&ada, &twin}) {
    EXPECT_THAT(heard(*client), ElementsAre("slot 1, answer 1, slot 2, answer 2"));
  }
}

TEST_F(Replying, OnlyTheLatestAnswersAreRemembered) {
  call(ada, 10'000);
  serve();
  retry(ada, 1);
  retry(ada, 10'000);
  EXPECT_THAT(forwarded_ids(), ElementsAre(1));
}

TEST_F(Replying, ANoticeNeedsNoCall) {
  answer(ada, 0, 7);
  EXPECT_THAT(heard(ada), ElementsAre("slot 7, answer 0"));
}

TEST_F(Replying, AnAnswerCountsOnceAndOnlyForACallThatWasForwarded) {
  restart({.window = {1, 1}});
  call(ada, 2);
  forwarded();
  heard(ada);
  for (const std::uint64_t id : {1, 1, 2, 3}) answer(ada, id);
  EXPECT_THAT(heard(ada), ElementsAre("slot 1, answer 1"));
}

TEST_F(Replying, AnswersThatWouldNotFitADatagramAreDropped) {
  call(ada);
  forwarded();
  answer(ada, 1, 1, Bytes(nopaxos::kMaxOutputBody + 1, 'x'));
  const Bytes output = wire::encode(nopaxos::SlotOutput{{1}, {ada.caller.connection, {}, "ok"}});
  nopaxos::Answers answers{.outputs = output};
  answers.certificate.votes.resize(nopaxos::Group().majority() + 1);
  from_sequencer(answers);
  EXPECT_THAT(heard(ada), IsEmpty());
}

TEST_F(Replying, ADatagramWithOneBadPartIsDroppedWhole) {
  const Bytes preamble = wire::encode(nopaxos::ToFrontend(ada.preamble));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(2).substr(0, 4)));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(0)));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(nopaxos::kMaxCallId.value + 1)));
  EXPECT_FALSE(send(ada, encoded(1) + encoded(2, Bytes(nopaxos::kMaxRequestBody + 1, 'x'))));
  EXPECT_FALSE(send(ada, encoded(1) + preamble));
  EXPECT_FALSE(send(ada, first_calls(nopaxos::kMaxCallsPerDatagram + 1)));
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
  run_for(5ms);
  retry(ada, 1);
  EXPECT_THAT(heard(ada), ElementsAre("wait 1"));
  EXPECT_THAT(forwarded(), IsEmpty());
}

// Its answer will probably come before the client's next copy.
TEST_F(Replying, ACopyOfACallThatIsOnlyALittleLateDrawsNothing) {
  ada.preamble.wait = 1ms;
  call(ada);
  forwarded();
  run_for(2ms);
  retry(ada, 1);
  EXPECT_THAT(heard(ada), IsEmpty());
  EXPECT_THAT(forwarded(), IsEmpty());
}

TEST_F(Replying, ACallThatMustWaitForItsShareOrTheWindowIsDeferredAtOnce) {
  restart({.window = {16, 16}, .urgent_shares = 2});
  urge(ada, 9);
  EXPECT_THAT(heard(ada), ElementsAre("wait 9"));
  urge(bob, 8);
  EXPECT_THAT(heard(bob), IsEmpty());

  // The first to find the window full is the next to be forwarded.
  Client cyd{3};
  urge(cyd, 2);
  EXPECT_THAT(heard(cyd), ElementsAre("wait 2"));
}

TEST_F(Replying, DeferralsGrowWithTheWaitUpToALimit) {
  call(ada);
  forwarded();
  run_for(5ms);
  int copies = 0;
  for (const Instant end = now + 1s; now < end; run_for(deferred_for[ada.caller.connection])) {
    retry(ada, 1);
    heard(ada);
    ASSERT_LE(deferred_for[ada.caller.connection], nopaxos::kMaxDeferral);
    ASSERT_LE(++copies, 8);
  }
}

TEST_F(Replying, ACallThatHasWaitedLongIsDeferredLongThoughOthersAreAnsweredQuickly) {
  call(ada);
  forwarded();
  for (int i = 0; i < 100; ++i, run_for(1ms), serve()) call(bob);
  retry(ada, 1);
  heard(ada);
  EXPECT_GE(deferred_for[ada.caller.connection], 100ms);
}

TEST_F(Replying, NoPreambleMakesTheFrontendWaitLongerThanItWouldAdvise) {
  call(ada);
  run_for(3 * nopaxos::kMaxWait);
  bob.preamble.wait = 1h;
  call(bob);
  EXPECT_THAT(heard(bob), ElementsAre("wait 1"));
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
  EXPECT_THAT(heard(bob), ElementsAre("wait 1"));
  EXPECT_LT(deferred_for[bob.caller.connection], 50ms);
  serve(100);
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

TEST_F(Replying, TheAdviceCoversNearlyAllOfLatenciesThatVary) {
  for (int i = 0; i < 1000; ++i, serve()) {
    call(ada);
    run_for(i % 2 == 0 ? 1ms : 5ms);
  }
  EXPECT_GE(advice[ada.caller.connection].wait, 5ms);
}

TEST_F(Replying, OneStalledCallHardlyMovesTheAdvice) {
  call(ada);
  run_for(500ms);
  serve();
  EXPECT_LT(advice[ada.caller.connection].wait, 3ms);
}

TEST_F(Replying, TheAdviceHasBounds) {
  for (const Duration latency : {0ms, 300ms}) {
    for (int i = 0; i < 10; ++i, serve()) {
      call(ada, 500);
      run_for(latency);
    }
    EXPECT_EQ(advice[ada.caller.connection].wait, latency == 0ms ? 200us : nopaxos::kMaxWait);
  }
}

TEST_F(Replying, TheAdviceIsShortAgainSoonAfterALongOutage) {
  call(ada, 2000);
  run_for(10s);
  serve();
  call(ada, 500);
  serve();
  EXPECT_LT(advice[ada.caller.connection].wait, nopaxos::kMaxWait / 2);
}

TEST_F(Replying, OneHostsBacklogDoesNotLengthenTheAdvice) {
  restart({.window = {20, 20}});
  call(ada, 10'000);
  for (int i = 0; i < 200; ++i, run_for(1ms)) serve(10);
  call(bob);
  ASSERT_EQ(count(serve(100), bob), 1);

  EXPECT_LT(advice[bob.caller.connection].wait, 10ms);
}

// A client that is told to wait long takes several times as long to leave a broken frontend.
TEST_F(Replying, AStallLengthensTheAdviceOnlyALittle) {
  call(ada);
  run_for(290ms);
  retry(ada, 1);
  heard(ada);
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

TEST_F(Replying, AListFromAnotherSessionOrWithABadAddressMakesNoRoute) {
  from_sequencer(nopaxos::InService{{7}, {{"aaaa", 1}, {"bad", 1}}});
  frontend->from_sequencer(0, {0, session.previous(), nopaxos::InService{{8}, {{"aaaa", 1}}}}, now);
  call(ada);
  serve();
  EXPECT_FALSE(route);
}

}  // namespace
}  // namespace tidelock::frontend
