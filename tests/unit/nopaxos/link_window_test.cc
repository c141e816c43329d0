#include "sequencer/link_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "sequencer/repairs.h"

namespace tidelock::nopaxos {
namespace {

// A sequencer with an endless backlog, behind a link that passes 20,000 stamps a second and queues
// 200. Its shortest commit takes 2 ms, and no later one ever comes: only probes open the window.
class CongestedLink : public testing::Test {
 protected:
  static constexpr Duration kStep = 50us;  // The link passes one stamp in each.
  static constexpr std::size_t kQueue = 200;

  CongestedLink() { window_.note_commit({}, 2ms); }

  void run_for(Duration time) {
    passed = dropped = probes = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += kStep) {
      for (; !echoes_.empty() && echoes_.front().first <= now_; echoes_.pop_front()) {
        window_.note_echo(echoes_.front().second);
      }
      window_.advance(now_);
      for (int i = 0; i < offered && window_.has_room(); ++i) stamp();
      agenda_.set_time(now_);
      if (window_.begin_probe(agenda_)) probe();
      if (queued_ == 0) continue;
      --queued_;
      if (++passed % random_loss_in == 0) window_.note_repair(now_);
    }
  }

  int offered = 2;  // In each step.
  int random_loss_in = 100;
  Duration round_trip = 1500us;
  int passed = 0;
  int dropped = 0;
  int probes = 0;

 private:
  void stamp() {
    window_.note_stamp();
    if (queued_ < kQueue) {
      ++queued_;
      return;
    }
    ++dropped;
    for (int replica = 0; replica < 5; ++replica) window_.note_repair(now_);
  }
  void probe() {
    ++probes;
    if (queued_ < kQueue) echoes_.emplace_back(now_ + queued_ * kStep + round_trip, now_);
  }

  Instant now_{1h};
  Agenda agenda_;
  LinkWindow window_{Settings{}, {}, now_};
  std::size_t queued_ = 0;
  std::deque<std::pair<Instant, Instant>> echoes_;  // When each comes back, and when it left.
};

TEST_F(CongestedLink, StaysFullAndDropsLittleAtTwiceItsCapacity) {
  run_for(10s);
  EXPECT_GT(passed, 198'000);
  EXPECT_LT(dropped, 2'000);
}

TEST_F(CongestedLink, IsNotProbedWhileItKeepsUp) {
  offered = 1;
  run_for(1s);
  EXPECT_EQ(passed, 20'000);
  EXPECT_EQ(probes, 0);
}

TEST_F(CongestedLink, IsNotThrottledByHeavyRandomLoss) {
  offered = 1;
  random_loss_in = 1;
  run_for(1s);
  run_for(1s);
  EXPECT_GT(probes, 0);
  EXPECT_EQ(passed, 20'000);
}

TEST_F(CongestedLink, HasNoLimitOnceItHasLongDroppedNothing) {
  run_for(1s);
  offered = 1;
  run_for(12s);
  round_trip = 1h;
  run_for(1s);
  EXPECT_EQ(passed, 20'000);
  EXPECT_EQ(probes, 0);
}

TEST_F(CongestedLink, IsProbedEverMoreRarelyWhileNobodyAnswers) {
  run_for(1s);
  round_trip = 1h;
  run_for(1s);
  EXPECT_GT(probes, 10);
  EXPECT_LT(probes, 50);
}

TEST(Repairs, OneStampGoesToOneReplicaOnceInARoundTrip) {
  const Instant start{1h};
  Repairs repairs;
  EXPECT_TRUE(repairs.begin(0, {7}, 5ms, start));
  EXPECT_TRUE(repairs.begin(1, {7}, 5ms, start));
  EXPECT_TRUE(repairs.begin(0, {8}, 1ms, start));
  EXPECT_FALSE(repairs.begin(0, {7}, 5ms, start + 4ms));
  EXPECT_TRUE(repairs.begin(0, {8}, 1ms, start + 4ms));
  EXPECT_TRUE(repairs.begin(0, {7}, 5ms, start + 5ms));
  EXPECT_FALSE(repairs.begin(0, {7}, 5ms, start + 6ms));
}

}  // namespace
}  // namespace tidelock::nopaxos
