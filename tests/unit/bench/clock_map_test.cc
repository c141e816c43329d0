#include "bench/history/clock_map.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace tidelock::bench {
namespace {

// Five minutes of samples, over a network that usually takes 0.4 ms each way, sometimes far longer
// one way, and for three seconds always does.
struct ClockMaps : testing::Test {
  static constexpr Instant kBegin{1h};

  static ClockMap sample(const std::function<Instant(Instant)>& their_clock) {
    std::mt19937_64 random(1);
    const auto hop = [&] {
      return 400us + (random() % 10 == 0 ? 200ms : 1us * int(random() % 500));
    };
    std::vector<ClockSample> samples;
    for (Instant now = kBegin; now < kBegin + 5min; now = samples.back().answered + 100ms) {
      const bool congested = now > kBegin + 60s && now < kBegin + 63s;
      const Instant read = now + hop() + (congested ? 300ms : 0ms);
      samples.push_back({now, their_clock(read), read + hop()});
    }
    return ClockMap(samples);
  }

  // Returns the bound that the map claims, having checked that it holds.
  static Duration checked_error(const std::function<Instant(Instant)>& their_clock) {
    const ClockMap map = sample(their_clock);
    Duration worst{};
    for (Instant now = kBegin + 1s; now < kBegin + 299s; now += 7ms) {
      worst = std::max(worst, std::chrono::abs(map.to_ours(their_clock(now)) - now));
    }
    EXPECT_LE(worst.count(), map.error().count());
    return map.error();
  }
};

TEST_F(ClockMaps, FindAnOffsetFromTheQuickestRoundTrips) {
  EXPECT_LT(checked_error([](Instant now) { return now + 1000h; }), 2ms);
}

TEST_F(ClockMaps, FollowAClockThatDrifts60MillisecondsDuringTheRun) {
  EXPECT_LT(checked_error([](Instant now) { return now - 30min + (now - kBegin) / 5000; }), 3ms);
}

TEST_F(ClockMaps, AdmitTheErrorWhenAClockJumps) {
  EXPECT_GT(checked_error([](Instant now) { return now + (now > kBegin + 100s ? 40ms : 0ms); }),
            39ms);
}

}  // namespace
}  // namespace tidelock::bench
