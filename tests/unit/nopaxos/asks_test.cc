#include "nopaxos/asks.h"

#include <gtest/gtest.h>

namespace tidelock::nopaxos {
namespace {

class AsksTest : public testing::Test {
 protected:
  std::vector<ItemRequest> due_after(Duration wait, std::uint64_t last) {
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

TEST(ForEachItem, AGreedyRequestGetsABoundedAnswer) {
  std::size_t visited = 0;
  for_each_item({{1, 65535}, {1, 65535}}, [&](std::uint64_t) { ++visited; });
  EXPECT_EQ(visited, kMostPerRequest);
}

}  // namespace
}  // namespace tidelock::nopaxos
