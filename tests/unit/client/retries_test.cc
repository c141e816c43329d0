// Why each rule of retries exists. The test plays the frontends, and so can be late, wrong or dead.
#include <gmock/gmock.h>

#include "client/connection.h"
#include "unit/client/service.h"

namespace tidelock::client {
namespace {

using nopaxos::CallId;
using nopaxos::Endpoint;
using nopaxos::Micros;

Endpoint at(std::uint16_t port) { return {{10, 0, 0, 1}, port}; }

class Retrying : public ::testing::Test, private Link {
 protected:
  struct Datagram {
    nopaxos::Preamble preamble;
    std::vector<CallId> calls;
  };

  CallId call() {
    const CallId id = connection.call(leases::Get{"x"}, now, {});
    connection.advance(now);
    return id;
  }
  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) now = std::min(connection.advance(now), end);
    connection.advance(now);
  }
  // A reply to the last datagram, from a frontend that did not hold that datagram.
  [[nodiscard]] Bytes advice(Micros wait = 1ms) const {
    return wire::encode<nopaxos::ToClient>(nopaxos::Advice{sent.back().preamble.timestamp, wait});
  }
  static Bytes deferral(CallId id, Micros delay) {
    return wire::encode<nopaxos::ToClient>(nopaxos::Deferral{.call = id, .delay = delay});
  }
  // One call and its reply. The connection does not run meanwhile.
  void exchange(Duration round_trip, Micros wait = 1ms, const Bytes& more = {}) {
    const CallId id = call();
    now += round_trip;
    connection.receive(advice(wait) + more, now);
    connection.cancel(id);
  }
  [[nodiscard]] std::size_t copies_of(CallId id) const {
    return std::ranges::count_if(
        sent, [&](const Datagram& each) { return std::ranges::count(each.calls, id) > 0; });
  }
  [[nodiscard]] Endpoint frontend() const { return connection.frontends().current(); }

  Instant now{1h};
  std::vector<Datagram> sent;
  Connection connection{{.frontends = {.proxies = {at(1), at(2), at(3)}}}, *this, [] { return 0; }};

 private:
  void send(const Endpoint& /*to*/, ByteView datagram) override {
    const testing::Calls decoded(datagram);
    Datagram& added = sent.emplace_back(Datagram{decoded.preamble});
    for (const nopaxos::Call& each : decoded.calls) added.calls.push_back(each.id);
  }
};

TEST_F(Retrying, OneLateReplyDoesNotDelayTheNextRetry) {
  exchange(1ms);
  exchange(80ms);
  const CallId lost = call();
  run_for(5ms);
  EXPECT_EQ(copies_of(lost), 2);
}

TEST_F(Retrying, LongPausesOfTheClientDelayTheNextRetryByLittle) {
  exchange(5s);
  exchange(5s);
  const CallId lost = call();
  run_for(300ms);
  EXPECT_EQ(copies_of(lost), 2);
}

TEST_F(Retrying, AFastFrontendKeepsItsClientThroughAPauseOf35Ms) {
  exchange(100us, 200us);
  exchange(100us, 200us);
  call();
  run_for(35ms);
  EXPECT_EQ(frontend(), at(1));
}

TEST_F(Retrying, CallsThatComeWhileOneIsOutShareADatagram) {
  for (int i = 0; i < 8; ++i, run_for(700us)) call();
  run_for(5ms);
  EXPECT_EQ(sent.size(), 2);
}

TEST_F(Retrying, ManyCallsLeaveSoonerAndStillShareTheirDatagrams) {
  for (int i = 0; i < 50; ++i, run_for(100us)) call();
  run_for(5ms);
  EXPECT_EQ(sent.size(), 4);
}

TEST_F(Retrying, ACallWaitsAtMost10MsToShareADatagramHoweverSlowTheServiceIs) {
  exchange(1ms, nopaxos::kMaxWait);
  call();
  const CallId second = call();
  run_for(10ms);
  EXPECT_EQ(copies_of(second), 1);
}

TEST_F(Retrying, NewCallsDoNotCarryCopiesOfADeferredCall) {
  const CallId deferred = call();
  connection.receive(advice() + deferral(deferred, 200ms), now);
  for (int i = 0; i < 20; ++i) {
    run_for(5ms);
    connection.cancel(call());
  }
  EXPECT_EQ(copies_of(deferred), 1);
}

TEST_F(Retrying, AFrontendThatDefersForAnHourAndDiesIsLeftSoon) {
  const CallId id = call();
  connection.receive(advice() + deferral(id, 1h), now);
  run_for(nopaxos::kMaxDeferral + 50ms);
  EXPECT_NE(frontend(), at(1));
}

TEST_F(Retrying, AReplayedReplyDoesNotKeepTheClientAtADeadFrontend) {
  const CallId id = call();
  const Bytes reply = advice() + deferral(id, 5ms);
  for (int i = 0; i < 60; ++i, run_for(1ms)) connection.receive(reply, now, at(1));
  EXPECT_EQ(frontend(), at(2));
}

TEST_F(Retrying, NewCallsDoNotMakeASearchSendMore) {
  call();
  run_for(1s);
  sent.clear();
  for (int i = 0; i < 1000; ++i, run_for(1ms)) call();
  EXPECT_LE(sent.size(), 1s / nopaxos::kMaxDeferral + 1);
}

// The list of frontends need not have changed, if only this client's link had failed.
TEST_F(Retrying, AClientThatHasMovedAsksForItsRouteAgainAfterAWhile) {
  exchange(1ms, 1ms, wire::encode<nopaxos::ToClient>(nopaxos::Route{{7}, at(1), {at(1), at(2)}}));
  const CallId lost = call();
  while (frontend() == at(1)) run_for(1ms);
  connection.cancel(lost);
  exchange(1ms);
  EXPECT_EQ(sent.back().preamble.route.value, 7);

  now += FrontendList::kReturnAfter;
  exchange(1ms);
  EXPECT_NE(sent.back().preamble.route.value, 7);
}

// Otherwise a frontend that restarts never hears of it, and cannot tell it of new ones.
TEST_F(Retrying, AQuietClientChecksInThoughItsAnswersBroughtNoRoute) {
  connection.on_welcome();
  exchange(1ms);
  sent.clear();
  run_for(11s);
  EXPECT_FALSE(sent.empty());
}

TEST_F(Retrying, AClientBehindATranslatedAddressKeepsToItsConfiguredFrontends) {
  exchange(1ms, 1ms, wire::encode<nopaxos::ToClient>(nopaxos::Route{{7}, at(91), {at(92)}}));
  EXPECT_EQ(frontend(), at(1));
  exchange(1ms, 1ms, wire::encode<nopaxos::ToClient>(nopaxos::Route{{8}, at(1), {at(92)}}));
  EXPECT_EQ(frontend(), at(92));
}

TEST(FrontendList, AFleetSpreadsOverTheConfiguredFrontendsBeforeItHasRoutes) {
  std::vector<std::uint16_t> first;
  for (const std::uint64_t random : {0, 1, 2}) {
    first.push_back(FrontendList({.proxies = {at(1), at(2), at(3)}}, random).current().port);
  }
  EXPECT_THAT(first, ::testing::UnorderedElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace tidelock::client
