// The frontends' credit and the sequencer's hold time, around a model of the group.
#include "frontend/credit.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <vector>

#include "sequencer/hold_time.h"

namespace tidelock::frontend {
namespace {

// Frontends with endless backlogs, and a group that executes their calls in order. A call is
// answered once it is executed and committed.
struct CreditedGroup : testing::Test {
  static constexpr Duration kStep = 100us;
  static constexpr std::uint32_t kWindow = 4096;
  static constexpr std::uint64_t kLargestWindow = 16 * kWindow;

  struct Sender {
    Credit credit{kWindow};
    std::uint64_t in_flight = 0;
    std::uint64_t answered = 0;
  };
  struct Forwarded {
    std::size_t sender;
    Instant at;
  };

  void step() {
    now += kStep;
    if (now < stalled_until) return;
    if (stall_every > 0ns && random() % (stall_every / kStep) == 0) {
      stalled_until = now + kStep * (random() % 400);
    }
    executed = std::min<std::size_t>(executed + capacity * kStep / 1s, log.size());
    for (; executed > 0 && log.front().at + time_to_commit <= now; --executed, log.pop_front()) {
      --senders[log.front().sender].in_flight;
      ++senders[log.front().sender].answered;
      senders[log.front().sender].credit.note_answered(1);
      longest = std::max(longest, now - log.front().at);
      hold.note_answer(time_to_commit, now);
    }
    for (Sender& sender : senders) {
      sender.credit.set_hold(hold.at(0ns));
      sender.credit.advance(now);
    }
    for (bool more = true; std::exchange(more, false);) {
      for (std::size_t index = 0; index < senders.size(); ++index) {
        Sender& sender = senders[index];
        if (sender.in_flight >= std::min(sender.credit.units(), kLargestWindow)) continue;
        ++sender.in_flight;
        log.push_back({index, now});
        more = true;
      }
    }
    running += kStep;
  }

  // Returns the share of its capacity that the group has used, while it was not stalled.
  double run_for(Duration duration) {
    running = longest = {};
    for (Sender& sender : senders) sender.answered = 0;
    for (const Instant end = now + duration; now < end;) step();
    double answered = 0;
    for (const Sender& sender : senders) answered += static_cast<double>(sender.answered);
    return answered / (static_cast<double>(capacity) * (running / 1.0s));
  }

  std::int64_t capacity = 400'000;
  Duration time_to_commit = 2ms;
  Duration stall_every{};  // On average. A stall of everything lasts up to 40 ms.
  std::vector<Sender> senders{6};

  Instant now{1h};
  nopaxos::HoldTime hold{now};
  std::deque<Forwarded> log;
  std::size_t executed = 0;  // Of those.
  Instant stalled_until;
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is the same.
  Duration running{};
  Duration longest{};
};

TEST_F(CreditedGroup, AnOverloadKeepsItBusyAndItsLogShort) {
  for (const std::size_t frontends : {1, 6, 12}) {
    senders.resize(frontends);
    run_for(1s);
    EXPECT_GT(run_for(2s), 0.99) << frontends;
    EXPECT_LT(longest, 30ms) << frontends;
    log.clear();
    senders.clear();
    executed = 0;
  }
}

TEST_F(CreditedGroup, FrontendsThatStartInAnOverloadGetAnEqualRate) {
  run_for(1s);
  senders.resize(12);
  run_for(1s);
  EXPECT_LT(longest, 30ms);
  run_for(1s);
  EXPECT_GT(senders.back().answered, senders.front().answered * 9 / 10);
}

TEST_F(CreditedGroup, TheLogIsSoonShortAgainAfterItSlowsToAQuarter) {
  run_for(1s);
  capacity /= 4;
  run_for(1s);
  EXPECT_LT(longest, 80ms);
  EXPECT_GT(run_for(1s), 0.99);
  EXPECT_LT(longest, 40ms);
}

TEST_F(CreditedGroup, SlowerCommitsCostItsRateOnlyForAMoment) {
  for (const Duration time : {8ms, 30ms, 100ms}) {
    run_for(1s);
    time_to_commit = time;
    run_for(1s);
    EXPECT_GT(run_for(2s), 0.95) << time / 1ms;
    EXPECT_LT(longest, time * 7 / 2 + 10ms) << time / 1ms;
  }
}

TEST_F(CreditedGroup, StallsCostItNoMoreThanTheirOwnTime) {
  for (const Duration every : {20ms, 5ms, 2ms}) {
    stall_every = every;
    run_for(2s);
    EXPECT_GT(run_for(10s), 0.95) << every / 1ms;
  }
}

TEST_F(CreditedGroup, OneStallDoesNotLengthenTheLogForItsBacklog) {
  run_for(1s);
  stalled_until = now + 200ms;
  run_for(220ms);
  EXPECT_GT(run_for(1s), 0.99);
  EXPECT_LT(longest, 20ms);
}

}  // namespace
}  // namespace tidelock::frontend
