// The Credit that a frontend gives its clients.
#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

// With a hold time of 10 ms, its window of 16 units serves 1,600 a second.
class Pacing : public Rig {
 protected:
  Pacing() : Rig({.window = {16, 16}}) {
    reply->padding = wire::encode(nopaxos::ReplyExtension{}) +
                     wire::encode(nopaxos::SecondReplyExtension{}) +
                     wire::encode(nopaxos::ThirdReplyExtension{.hold = 10ms});
    run_for(1ms);
  }

  // What a due renewal's answer says now.
  nopaxos::Credit given(const Bytes& result = "ok") {
    urge(ada);
    frontend->advance(now);
    answer(ada, ada.last_call.value, 1, result);
    EXPECT_FALSE(heard(ada).empty());
    return credit;
  }
  void read_a_socketful_in(Duration time) {
    behind = true;
    run_for(time);
    frontend->read_socketful(1000, 0, now);
  }
  void queue(std::uint8_t hosts, int calls_each) {
    for (std::uint8_t i = 0; i < hosts; ++i) {
      Client runner{static_cast<std::uint8_t>(10 + i)};
      call(runner, calls_each, kRenewal);
    }
  }

  Client ada{1};
};

TEST_F(Pacing, FollowsALastingQueueInTheSocketAndEndsWithIt) {
  read_a_socketful_in(1ms);
  read_a_socketful_in(80ms);
  EXPECT_EQ(given().pace, 0ms) << "one stall is no overload";
  read_a_socketful_in(30ms);
  EXPECT_EQ(given().pace, 200ms);
  EXPECT_EQ(credit.calls, 0) << "the group has room for more calls in each datagram";
  behind = false;
  EXPECT_EQ(given().pace, 0ms);
}

TEST_F(Pacing, LeavesOutAQueueInTheSocketThatOneHostMakes) {
  for (int i = 0; i < 3; ++i) read_a_socketful_in(30ms);
  Client flooder{2};
  for (int i = 0; i < 100; ++i) {
    retry(flooder, 1);
    Client runner{static_cast<std::uint8_t>(10 + i)};
    retry(runner, 1);
  }
  serve();
  EXPECT_EQ(given().pace, 0ms);
}

TEST_F(Pacing, AQueueInTheSocketPacesOnlyThePrincipalsThatMakeIt) {
  for (int i = 0; i < 10'000; ++i) {
    Client runner{static_cast<std::uint8_t>(10 + i % 200)};
    retry(runner, 1);
  }
  serve();
  for (int i = 0; i < 3; ++i) read_a_socketful_in(30ms);
  EXPECT_EQ(given().pace, 200ms);
  ada = Client{2, leases::kOperator};
  EXPECT_EQ(given().pace, 0ms);
}

TEST_F(Pacing, DividesAQuarterOfASecondAmongTheConnectionsThatWait) {
  queue(100, 4);
  run_for(10ms);
  EXPECT_EQ(given().pace, 20ms) << "it may be only a burst";
  EXPECT_EQ(credit.calls, 0);
  run_for(300ms);
  EXPECT_NEAR(given().pace / 1.0ms, 2 * 400 / 1.6, 25) << "two rounds";
  EXPECT_EQ(credit.calls, 4);
  serve();
  EXPECT_EQ(given().pace, 0ms);
  EXPECT_EQ(credit.calls, 0);
}

TEST_F(Pacing, OnePrincipalsBacklogLimitsNoOtherPrincipalsCalls) {
  queue(240, 4);
  run_for(1500ms);
  ASSERT_EQ(given().pace, nopaxos::kMaxPace);
  ada = Client{2, leases::kOperator};
  EXPECT_LE(given().pace, 20ms);
  EXPECT_EQ(credit.calls, 0);
}

TEST_F(Pacing, OneHostsBacklogLimitsNobodysCalls) {
  queue(1, 5000);
  run_for(300ms);
  EXPECT_LE(given().pace, 80ms) << "two of that host's turns";
  EXPECT_EQ(credit.calls, 0);
}

TEST_F(Pacing, KeepsTheCallsOfClientsThatKeepThePace) {
  queue(240, 4);
  run_for(1500ms);
  ASSERT_EQ(given().pace, nopaxos::kMaxPace);
  EXPECT_EQ(serve(100).size(), 100);
}

// The rig checks the size of each datagram.
TEST_F(Pacing, FitsBesideTheLargestAnswer) {
  queue(100, 4);
  run_for(300ms);
  EXPECT_GT(given(Bytes(nopaxos::kMaxOutputBody, 'x')).pace, 0ms);
}

}  // namespace
}  // namespace tidelock::frontend
