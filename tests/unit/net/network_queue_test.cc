#include "net/network_queue.h"

#include <gmock/gmock.h>

#include "net/faults.h"

namespace tidelock::net {
namespace {

// One thread's datagrams in one direction. It notes when each comes out.
struct Stream {
  void offer(std::size_t count, Instant now, std::size_t size = 100) {
    for (; count > 0; --count) lane.pass({{}, Bytes(size, 'x')}, now, note(now));
    lane.release(now, note(now));
  }
  std::function<void(const Datagram&)> note(Instant now) {
    return [this, now](const Datagram&) { passed.push_back(now); };
  }

  QueueLane lane;
  std::vector<Instant> passed;
};

struct NetworkQueues : testing::Test {
  NetworkQueues() { board.set_weather({.server_datagrams_per_second = 1000}); }

  // Each stream wakes only when its lane asks for it.
  void run_until_empty() {
    const auto next = [](const Stream* stream) { return stream->lane.next_release(); };
    for (Stream* first{};
         next(first = std::ranges::min({&in, &also_in, &out}, {}, next)) != kNever;) {
      first->offer(0, next(first));
    }
  }

  FaultBoard board;
  Stream in{{&board, Direction::kReceived}};
  Stream also_in{{&board, Direction::kReceived}};
  Stream out{{&board, Direction::kSent}};
  const Instant start{1h};
};

TEST_F(NetworkQueues, EverythingPassesAtOnceWithoutABudget) {
  board.set_weather({});
  in.offer(5000, start);
  EXPECT_EQ(in.passed.size(), 5000);
  EXPECT_EQ(in.lane.next_release(), kNever);
}

TEST_F(NetworkQueues, ThreadsShareOneQueueInTheOrderOfArrival) {
  in.offer(100, start);
  also_in.offer(1, start);
  run_until_empty();
  EXPECT_EQ(in.passed.front(), start);
  EXPECT_EQ(in.passed.back(), start + 99ms);
  EXPECT_THAT(also_in.passed, testing::ElementsAre(start + 100ms));
}

TEST_F(NetworkQueues, ADatagramOfOver700BytesCountsTwice) {
  in.offer(10, start, 700);
  in.offer(10, start, 701);
  in.offer(1, start);
  run_until_empty();
  EXPECT_EQ(in.passed.back(), start + 30ms);
}

TEST_F(NetworkQueues, WhatArrivesWaitsTwoSecondsAtMost) {
  in.offer(5000, start);
  run_until_empty();
  EXPECT_EQ(in.passed.size(), 2001);
  EXPECT_EQ(in.passed.back(), start + 2s);
}

TEST_F(NetworkQueues, ADeepQueueHoldsWhatIsSentForLonger) {
  board.set_weather({.server_datagrams_per_second = 1000, .server_queue = 120ms});
  out.offer(5000, start);
  run_until_empty();
  EXPECT_EQ(out.passed.back(), start + 120ms);
}

TEST_F(NetworkQueues, WhatIsSentWaitsTenMillisecondsAtMost) {
  out.offer(5000, start);
  run_until_empty();
  EXPECT_EQ(out.passed.size(), 11);
}

TEST_F(NetworkQueues, SendingAndReceivingTakeTurnsOnOneBudget) {
  in.offer(100, start);
  out.offer(100, start);
  run_until_empty();
  EXPECT_EQ(out.passed.size(), 5);
  EXPECT_EQ(in.passed.size(), 100);
  EXPECT_EQ(in.passed.back(), start + 104ms);
}

TEST_F(NetworkQueues, AnIdleQueueSavesUpNothing) {
  in.offer(1, start);
  in.offer(10, start + 1min);
  EXPECT_EQ(in.passed.size(), 2);
}

}  // namespace
}  // namespace tidelock::net
