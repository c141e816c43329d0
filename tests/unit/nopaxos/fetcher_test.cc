#include "nopaxos/fetcher.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace tidelock::nopaxos {
namespace {

struct Route {
  double bits_per_second = 100e6;
  Duration round_trip = 200us;
  double queue_bytes = 1.5e6;
  double loss = 0;   // Of requests, and of answers.
  Duration noise{};  // A busy donor takes up to this long for a turn.
  std::size_t fetchers = 1;
  Settings settings{};
  Urgency urgency{};
  double scale = 1;
  Duration least_turn = 20us;
};

// Fetchers that pull endless sequences of full items through one donor's link, in simulated time.
class Pull {
 public:
  explicit Pull(const Route& first) : route(first) {}

  // Each figure is of this call alone.
  void run_for(Duration duration) {
    asked_ = arrived_ = dropped_ = 0;
    queued_ = {};
    lasted_ = duration;
    for (const Instant end = now_ + duration; now_ < end;) {
      // Each starts while the earlier ones fill the link.
      if (ends_.size() < route.fetchers && now_ >= Instant(1s) + 100ms * ends_.size()) {
        ends_.push_back({Fetcher(route.settings)});
      }
      Instant next = now_ + 10ms;
      for (; !coming_.empty() && coming_.begin()->first <= now_; coming_.erase(coming_.begin())) {
        const auto [index, item] = coming_.begin()->second;
        if (!ends_[index].fetcher.arrived(item, wire::kMaxMessage, now_)) continue;
        ends_[index].early.insert(item);
        ++arrived_;
      }
      for (std::size_t index = 0; index < ends_.size(); ++index) next = std::min(next, turn(index));
      if (!coming_.empty()) next = std::min(next, coming_.begin()->first);
      now_ = std::max(next, now_ + route.least_turn);
    }
  }
  void pause_donor(Duration duration) { turn_at_ = now_ + duration; }

  [[nodiscard]] double bytes_per_second() const {
    return arrived_ * wire::kMaxMessage / std::chrono::duration<double>(lasted_).count();
  }
  [[nodiscard]] double share_of_link() const {
    return 8 * bytes_per_second() / route.bits_per_second;
  }
  [[nodiscard]] double asks_for_each_item() const { return asked_ / arrived_; }
  [[nodiscard]] double asked() const { return asked_; }
  [[nodiscard]] double share_dropped() const { return dropped_ / asked_; }
  [[nodiscard]] double mean_queue_us() const { return queued_ / asked_ / 1us; }

  Route route;

 private:
  struct End {
    Fetcher fetcher;
    std::uint64_t first = 0;
    std::set<std::uint64_t> early;
  };

  Instant turn(std::size_t index) {
    End& end = ends_[index];
    while (end.early.erase(end.first) > 0) ++end.first;
    end.fetcher.set_urgency(route.urgency);
    end.fetcher.set_scale(route.scale);
    Agenda agenda;
    agenda.set_time(now_);
    const auto have = [&](std::uint64_t item) { return end.early.contains(item); };
    for (const ItemRequest& request : end.fetcher.due(end.first, 1'000'000'000, have, agenda)) {
      EXPECT_LE(count_items(request.items), kMostPerRequest);
      asked_ += static_cast<double>(count_items(request.items));
      if (chance() < route.loss) continue;
      if (turn_at_ < now_) turn_at_ = now_ + std::chrono::ceil<Duration>(route.noise * chance());
      for_each_item(request.items, [&](std::uint64_t item) { answer(index, item); });
    }
    return now_ + agenda.end_turn(10ms);
  }

  void answer(std::size_t index, std::uint64_t item) {
    const Duration queued = std::max(busy_until_ - turn_at_, Duration::zero());
    if (queued > time_for(route.queue_bytes)) return void(++dropped_);
    queued_ += queued;
    busy_until_ = turn_at_ + queued + time_for(wire::kMaxMessage);
    if (chance() >= route.loss) coming_.insert({busy_until_ + route.round_trip, {index, item}});
  }

  [[nodiscard]] Duration time_for(double bytes) const {
    return std::chrono::ceil<Duration>(8.0s * bytes / route.bits_per_second);
  }
  double chance() { return static_cast<double>(random_()) / std::mt19937::max(); }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run is the same.
  Instant now_{1s};
  Instant turn_at_;
  Instant busy_until_;
  std::vector<End> ends_;
  std::multimap<Instant, std::pair<std::size_t, std::uint64_t>> coming_;
  double asked_ = 0;
  double arrived_ = 0;
  double dropped_ = 0;
  Duration queued_{};
  Duration lasted_{};
};

TEST(Fetcher, FillsALinkOfAnySpeedAndLeavesItsQueueNearlyEmpty) {
  for (const double speed : {100e6, 1e9, 10e9}) {
    Pull pull({.bits_per_second = speed});
    pull.run_for(speed > 1e9 ? 300ms : 3s);
    EXPECT_GT(pull.share_of_link(), 0.9) << speed;
    EXPECT_LT(pull.mean_queue_us(), 400) << speed;
    EXPECT_LT(pull.asks_for_each_item(), 1.01) << speed;
  }
}

TEST(Fetcher, AsksForLittleTwiceThoughOneItemTakesLongerThanAHeartbeat) {
  Pull pull({.bits_per_second = 500e3});
  pull.run_for(20s);
  EXPECT_GT(pull.share_of_link(), 0.9);
  EXPECT_LT(pull.asks_for_each_item(), 1.1);
}

// Each could take the others' queue for distance, and build its own on top.
TEST(Fetcher, ThreeThatShareALinkDoNotRaiseEachOthersQueues) {
  Pull pull({.fetchers = 3});
  pull.run_for(20s);
  pull.run_for(5s);
  EXPECT_GT(pull.share_of_link(), 0.9);
  EXPECT_LT(pull.mean_queue_us(), 1500);
}

TEST(Fetcher, BacksOffFromAQueueThatIsTooShortToShowAsDelay) {
  Pull pull({.bits_per_second = 1e9, .queue_bytes = 15e3});
  pull.run_for(1s);
  EXPECT_GT(pull.share_of_link(), 0.9);
  EXPECT_LT(pull.share_dropped(), 0.1);
}

TEST(Fetcher, RandomLossDoesNotStarveIt) {
  for (const auto& [loss, share] : {std::pair{0.01, 0.9}, {0.1, 0.5}}) {
    Pull pull({.bits_per_second = 1e9, .loss = loss});
    pull.run_for(2s);
    EXPECT_GT(pull.share_of_link(), share) << loss;
    EXPECT_LT(pull.asks_for_each_item(), 1 + 2.5 * loss) << loss;
  }
}

TEST(Fetcher, NorDoTheLongTurnsOfABusyDonor) {
  Pull pull({.bits_per_second = 1e9, .noise = 2ms});
  pull.run_for(2s);
  EXPECT_GT(pull.share_of_link(), 0.8);
}

TEST(Fetcher, NorDoesAHostThatPausesAllTheTime) {
  Pull pull({.bits_per_second = 1e9, .queue_bytes = 16e6, .noise = 30ms});
  pull.run_for(1s);
  EXPECT_GT(pull.share_of_link(), 0.3);
}

// A path that has just grown longer looks like a queue that no window can remove.
TEST(Fetcher, GainsOnTheLiveLoadWhateverTheDelay) {
  constexpr std::size_t kLiveBytesPerSecond = 20'000'000;
  Pull pull({.bits_per_second = 1e9});
  for (Instant now; now < Instant(1s); now += 20ms) {
    pull.route.urgency.note_live_stamp(kLiveBytesPerSecond / 50);
    pull.route.urgency.observe(/*group_waits=*/false, now);
  }
  pull.run_for(1200ms);
  pull.route.round_trip = 1800us;
  pull.run_for(100ms);
  pull.run_for(400ms);
  EXPECT_GT(pull.bytes_per_second(), 2 * kLiveBytesPerSecond);
}

TEST(Fetcher, YieldsToNoShortDelayWhileTheGroupWaitsButStillBoundsTheQueue) {
  Pull pull({.bits_per_second = 1e9, .queue_bytes = 16e6});
  pull.run_for(1200ms);
  pull.route.urgency.observe(/*group_waits=*/true, {});
  pull.route.round_trip = 1800us;
  pull.run_for(500ms);
  EXPECT_GT(pull.share_of_link(), 0.9);
  EXPECT_LT(pull.mean_queue_us(), 12'000);
}

TEST(Fetcher, FillsALongPathThatLoses) {
  Pull pull({.bits_per_second = 1e9, .round_trip = 30ms, .loss = 0.01});
  pull.run_for(4s);
  EXPECT_GT(pull.share_of_link(), 0.6);
}

TEST(Fetcher, FollowsAPathThatGrowsLongerOrNarrower) {
  Pull pull({.bits_per_second = 1e9});
  pull.run_for(1s);
  pull.route.bits_per_second = 100e6;
  pull.run_for(100ms);
  pull.run_for(1s);
  EXPECT_LT(pull.mean_queue_us(), 400);

  pull.route.round_trip = 10ms;
  pull.run_for(4s);
  pull.run_for(1s);
  EXPECT_GT(pull.share_of_link(), 0.8);
}

TEST(Fetcher, OnlyProbesADonorThatPausesAndThenAsksForNothingTwice) {
  Pull pull({.bits_per_second = 10e9});
  pull.run_for(100ms);
  pull.pause_donor(500ms);
  pull.run_for(10ms);
  pull.run_for(450ms);
  EXPECT_LT(pull.asked(), 100);
  pull.run_for(300ms);
  EXPECT_LT(pull.asks_for_each_item(), 1.01);
  EXPECT_GT(pull.share_of_link(), 0.7);
}

TEST(Fetcher, GoesOnAfterAllThatWasOnItsWayIsLost) {
  Pull pull({.bits_per_second = 1e9});
  pull.run_for(100ms);
  pull.route.loss = 1;
  pull.run_for(300ms);
  pull.route.loss = 0;
  pull.run_for(500ms);
  EXPECT_GT(pull.share_of_link(), 0.7);
}

TEST(Fetcher, KeepsToTheOperatorsLimitThoughAnswersAreLost) {
  constexpr std::uint64_t kLimit = 20 << 20;
  Pull pull(
      {.bits_per_second = 10e9, .loss = 0.01, .settings = {.catch_up_bytes_per_second = kLimit}});
  pull.run_for(2s);
  EXPECT_NEAR(pull.bytes_per_second() / kLimit, 1, 0.05);
}

TEST(Fetcher, KeepsALargeStatesHigherLimitThoughItsTurnsAreRare) {
  constexpr std::uint64_t kLimit = 80 << 20;
  Pull pull({.bits_per_second = 10e9,
             .loss = 0.01,
             .settings = {.catch_up_bytes_per_second = kLimit},
             .scale = kMostCatchUpScale,
             .least_turn = 500us});
  pull.run_for(2s);
  EXPECT_NEAR(pull.bytes_per_second() / kLimit / kMostCatchUpScale, 1, 0.05);
}

}  // namespace
}  // namespace tidelock::nopaxos
