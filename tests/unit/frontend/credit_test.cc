// The credit windows of some frontends, in front of a model of the group.
#include "frontend/credit.h"

#include <gmock/gmock.h>

#include <deque>

namespace tidelock::frontend {
namespace {

// The group executes calls in order, at `capacity` a second. They then wait for the next sync to
// begin and to end, and for the links.
class Credits : public testing::Test {
 protected:
  static constexpr std::uint64_t kFlood = 100'000'000;
  static constexpr Duration kStep = 100us;

  struct Sender {
    Credit credit;
    Duration clock_ahead{};
    std::uint64_t demand = 0;  // A second.
    std::uint64_t queued = 0;
    std::uint64_t answered = 0;
    std::deque<std::pair<Instant, Instant>> in_flight;  // When each left, and when it returns.
  };

  Sender& add(std::uint64_t demand) {
    return senders.emplace_back(Credit(settings), 37ms * senders.size(), demand);
  }
  // Returns the answers a second.
  double run_for(Duration duration) {
    longest = {};
    for (Sender& sender : senders) sender.answered = 0;
    for (const Instant end = now + duration; now < end; now += kStep) {
      for (Sender& sender : senders) step(sender);
    }
    double answered = 0;
    for (const Sender& sender : senders) answered += sender.answered;
    return answered * (1.0s / duration);
  }
  Duration time_for_burst(Sender& sender, std::uint64_t calls) {
    const Instant began = now;
    for (sender.queued += calls; sender.queued + sender.in_flight.size() > 0;) run_for(kStep);
    return now - began;
  }

  nopaxos::FlowSettings settings;
  std::uint64_t capacity = 400'000;
  Duration round_trip = 1ms;
  Duration sync{};
  std::deque<Sender> senders;
  Instant now{1h};
  Duration longest{};  // That a call spent in the group, in the last run.

 private:
  void step(Sender& sender) {
    const Instant local = now + sender.clock_ahead;
    sender.credit.set_sequencers_clock(now, local);
    for (; !sender.in_flight.empty() && sender.in_flight.front().second <= now; ++sender.answered) {
      const Instant left_at = sender.in_flight.front().first;
      sender.in_flight.pop_front();
      sender.credit.on_answer({.cost = 1, .forwarded_at = left_at + sender.clock_ahead}, local);
      longest = std::max(longest, now - left_at);
    }
    sender.queued += sender.demand * kStep / 1s;
    const std::uint64_t window =
        std::min<std::uint64_t>(sender.credit.window(local), 16 * settings.window.ordinary);
    for (; sender.queued > 0 && sender.in_flight.size() < window; --sender.queued) {
      executed_at_ = std::max(executed_at_, now) + Duration(1s) / capacity;
      const Duration to_save =
          sync == 0ns ? 0ns : 2 * sync - executed_at_.time_since_epoch() % sync;
      sender.in_flight.emplace_back(now, executed_at_ + to_save + round_trip);
    }
    if (sender.queued > 0) sender.credit.on_full();
  }

  Instant executed_at_;
};

// Without the drains, each span would take the last one's queue for distance, and double it.
TEST_F(Credits, ALastingOverloadKeepsTheGroupBusyAndItsQueueShort) {
  for (const std::size_t frontends : {1, 3, 6, 12}) {
    while (senders.size() < frontends) add(kFlood);
    run_for(6s);  // Newcomers take the queue for distance, until one of their own drains.
    EXPECT_GT(run_for(3s), 0.95 * capacity) << frontends;
    EXPECT_LT(longest, 25ms) << frontends;
  }
}

TEST_F(Credits, AFrontendThatStartsInAFloodGetsItsPartAndLengthensNoQueue) {
  add(kFlood);
  run_for(1s);
  const Sender& late = add(150'000);
  run_for(2s);
  run_for(1s);
  EXPECT_GT(late.answered, 145'000);
  EXPECT_LT(longest, 25ms);
}

TEST_F(Credits, TheQueueIsSoonShortAgainAfterTheGroupSlowsDown) {
  add(kFlood);
  run_for(1s);
  capacity /= 4;
  run_for(1500ms);
  EXPECT_GT(run_for(1s), 0.95 * capacity);
  EXPECT_LT(longest, 25ms);
}

TEST_F(Credits, ALinkThatGrowsLongIsSoonFullAgain) {
  add(kFlood);
  for (const Duration longer : {1ms, 8ms, 20ms, 100ms}) {
    round_trip = longer;
    run_for(750ms + 8 * longer);
    EXPECT_GT(run_for(4s), 0.9 * capacity) << longer / 1ms;
  }
}

TEST_F(Credits, DisksThatGrowSlowAreSoonFullAgain) {
  add(kFlood);
  for (const Duration slower : {0ms, 4ms, 15ms, 60ms}) {
    sync = slower;
    run_for(250ms + 16 * slower);
    EXPECT_GT(run_for(1200ms), 0.9 * capacity) << slower / 1ms;
  }
}

TEST_F(Credits, AnIdleFrontendsBurstTakesLittleLongerThanWithNoWindow) {
  Sender& sender = add(0);
  for (const Duration distance : {1ms, 10ms, 100ms}) {
    round_trip = distance;
    for (int i = 0; i < 40; ++i, run_for(250ms)) time_for_burst(sender, 1);
    const Duration least = round_trip + 4000 * Duration(1s) / capacity;
    EXPECT_LT(time_for_burst(sender, 4000), least + std::min<Duration>(2 * distance, 20ms) + 1ms);
  }
}

TEST_F(Credits, AStallDoesNotNarrowTheWindowForItsBacklog) {
  Sender& sender = add(300'000);
  run_for(1s);
  const Duration usual = std::exchange(round_trip, 100ms);
  run_for(kStep);
  round_trip = usual;
  run_for(100ms);
  EXPECT_GT(sender.queued, 20'000);
  EXPECT_GT(run_for(100ms), 0.95 * capacity);
}

}  // namespace
}  // namespace tidelock::frontend
