#include <gtest/gtest.h>

#include <list>

#include "http/party.h"
#include "support/known_issue.h"

namespace tidelock::http {
namespace {

struct Budgets : testing::Test {
  static constexpr std::size_t kPlaces = 4096;

  std::size_t taken_by_a_greedy_party() {
    const auto party = std::make_shared<Party>();
    while (budget.has_room_for(*party)) places.emplace_back(budget, party);
    return party->share_used(Room::kAnyRequest);
  }

  Budget budget{Room::kAnyRequest, kPlaces};
  std::list<Budget::Place> places;
};

TEST_F(Budgets, FiftyGreedyPartiesAllGetRoom) {
  EXPECT_EQ(taken_by_a_greedy_party(), kPlaces / 8 * 7);
  for (int party = 2; party <= 50; ++party) ASSERT_GT(taken_by_a_greedy_party(), 0U) << party;
}

TEST_F(Budgets, AHundredGreedyPartiesLeaveRoomForTheNext) {
  for (int party = 0; party < 100; ++party) taken_by_a_greedy_party();
  ASSERT_LE(places.size(), kPlaces);
  KNOWN_ISSUE(taken_by_a_greedy_party() > 0);
}

}  // namespace
}  // namespace tidelock::http
