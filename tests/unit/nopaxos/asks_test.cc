#include "nopaxos/asks.h"

#include <gtest/gtest.h>

#include <deque>

#include "wire/limits.h"

namespace tidelock::nopaxos {
namespace {

class AsksTest : public testing::Test {
 protected:
  std::vector<Asks::Request> due_after(Duration wait, std::uint64_t last) {
    agenda.set_time(agenda.now() + wait);
    return asks.due(
        1, last, [](std::uint64_t item) { return item == 3; }, agenda);
  }

  // Asks for `item` until `delay` has passed, and then gets it. Returns how often it asked.
  std::size_t asks_for(std::uint64_t item, Duration delay) {
    std::size_t count = 0;
    for (const Instant end = agenda.now() + delay; agenda.now() < end;
         agenda.set_time(agenda.now() + 10us)) {
      count += asks.due(
                       item, item, [](std::uint64_t) { return false; }, agenda)
                   .size();
    }
    asks.arrived(item, 0, agenda.now());
    return count;
  }

  Settings settings;
  Agenda agenda;
  Asks asks{settings};
};

TEST_F(AsksTest, AsksForAllOpenGapsAtOnceAndAgainOnlyAfterAWait) {
  const auto first = due_after(1s, 5);
  ASSERT_EQ(first.size(), 1);
  EXPECT_EQ(first[0].items.size(), 2);
  EXPECT_EQ(count_items(first[0].items), 4);
  EXPECT_TRUE(due_after(settings.min_retry / 2, 5).empty());
  EXPECT_FALSE(asks.in_vain(1, 1, agenda.now()));
  EXPECT_TRUE(asks.in_vain(1, 1, agenda.now() + settings.min_retry));
  EXPECT_EQ(due_after(settings.min_retry, 5).at(0).attempt, 1);
}

TEST_F(AsksTest, LossIsNotTakenForDistance) {
  for (std::uint64_t item = 1; item < 100; ++item) asks_for(item, item % 2 == 0 ? 100us : 2ms);
  EXPECT_EQ(asks_for(100, settings.min_retry + 20us), 2);
}

TEST_F(AsksTest, NorAreTheStragglersOfABurst) {
  constexpr std::uint64_t kBurst = 32;
  std::uint64_t answered = 0;
  while (answered < kBurst) {
    const auto have = [&](std::uint64_t item) { return item <= answered; };
    const bool asked = !asks.due(1, kBurst, have, agenda).empty();
    agenda.set_time(agenda.now() + 100us);
    for (int i = 0; asked && i < 4; ++i) asks.arrived(++answered, 0, agenda.now());
  }
  EXPECT_EQ(asks_for(kBurst + 1, settings.min_retry + 20us), 2);
}

TEST_F(AsksTest, ADistantPeerIsSoonAskedOnlyOnce) {
  EXPECT_GT(asks_for(1, 10ms), 1);
  for (std::uint64_t item = 2; item < 30; ++item) asks_for(item, 10ms);
  EXPECT_EQ(asks_for(30, 10ms), 1);
}

TEST_F(AsksTest, AnAnswerThatComesAfterWeGaveUpLengthensTheTimeout) {
  for (std::uint64_t item = 1; item < 30; ++item) {
    const auto lacks = [](std::uint64_t) { return false; };
    EXPECT_EQ(asks.due(item, item, lacks, agenda).size(), 1);
    agenda.set_time(agenda.now() + 10ms);
    EXPECT_TRUE(asks.due(item + 1, item, lacks, agenda).empty());
    EXPECT_TRUE(asks.arrived(item, 0, agenda.now()));
  }
  EXPECT_EQ(asks_for(30, 10ms), 1);
}

TEST_F(AsksTest, ALaggardIsPaced) {
  std::size_t asked = 0;
  for (int turn = 0; turn < 100; ++turn) {
    for (const auto& request : due_after(turn == 0 ? 1s : 0s, 1'000'000)) {
      asked += count_items(request.items);
    }
  }
  EXPECT_GT(asked, 0);
  EXPECT_LE(asked, 2 * kMostPerRequest);
}

// A replica that has just started knows no round trip, and its peers' stamps teach it none.
TEST_F(AsksTest, ALongWayWithLossGoesAtNearlyTheWholePaceAndAsksForLittleTwice) {
  constexpr std::uint64_t kItems = 40'000;
  asks.set_scale(kMostCatchUpScale);
  agenda.set_time(Instant(1s));
  std::vector<bool> have(2 * kItems);
  std::deque<std::pair<Instant, std::uint64_t>> coming;
  std::size_t asked = 0;
  for (std::uint64_t next = 0; next < kItems; agenda.set_time(agenda.now() + 50us)) {
    const auto has = [&](std::uint64_t item) -> bool { return have[item]; };
    for (const auto& request : asks.due(next, have.size() - 1, has, agenda)) {
      for_each_item(request.items, [&](std::uint64_t item) {
        if (++asked % 50 != 0) coming.emplace_back(agenda.now() + 2ms, item);
      });
    }
    for (; !coming.empty() && coming.front().first <= agenda.now(); coming.pop_front()) {
      asks.close(coming.front().second, wire::kMaxMessage);
      have[coming.front().second] = true;
    }
    while (have[next]) ++next;
  }
  const double bytes_per_second =
      kItems * wire::kMaxMessage / ((agenda.now() - Instant(1s)) / 1.0s);
  EXPECT_GT(bytes_per_second, 0.85 * kMostCatchUpScale * settings.catch_up_bytes_per_second);
  EXPECT_LT(asked, kItems * 1.15);
}

TEST_F(AsksTest, SeveralRequestsATurnKeepThePaceThoughTurnsAreRareAndNeverExceedIt) {
  asks.set_scale(kMostCatchUpScale);
  asks.set_requests_per_turn(8);
  agenda.set_time(Instant(1s));
  std::uint64_t next = 0;
  for (const Duration turn : {500us, 20us}) {
    const std::uint64_t first = next;
    for (const Instant end = agenda.now() + 200ms; agenda.now() < end;) {
      const auto has_none = [](std::uint64_t) { return false; };
      for (const auto& request : asks.due(next, 1'000'000, has_none, agenda)) {
        ASSERT_LE(count_items(request.items), kMostPerRequest);
        for_each_item(request.items, [&](std::uint64_t item) {
          EXPECT_EQ(item, next++);
          asks.close(item, wire::kMaxMessage);
        });
      }
      agenda.set_time(agenda.now() + turn);
    }
    const double bytes_per_second = (next - first) * wire::kMaxMessage / 0.2;
    EXPECT_NEAR(bytes_per_second / (kMostCatchUpScale * settings.catch_up_bytes_per_second), 1,
                0.05);
  }
}

TEST(ForEachItem, AGreedyRequestGetsABoundedAnswer) {
  std::size_t visited = 0;
  for_each_item({{1, 65535}, {1, 65535}}, [&](std::uint64_t) { ++visited; });
  EXPECT_EQ(visited, kMostPerRequest);
}

}  // namespace
}  // namespace tidelock::nopaxos
