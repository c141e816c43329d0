#include <gtest/gtest.h>

#include <list>
#include <optional>

#include "http/party.h"

namespace tidelock::http {
namespace {

struct Budgets : testing::Test {
  static constexpr std::size_t kPlaces = 4096;

  std::size_t taken_by_a_greedy_party() {
    const auto party = std::make_shared<Party>();
    while (budget.make_room_for(*party)) {
      const auto place = places.emplace(places.end());
      place->emplace(budget, party, [this, place] { places.erase(place); });
    }
    return party->share_used(Room::kAnyRequest);
  }

  Budget budget{Room::kAnyRequest, kPlaces};
  std::list<std::optional<Budget::Place>> places;
};

TEST_F(Budgets, FiftyGreedyPartiesAllGetRoom) {
  EXPECT_EQ(taken_by_a_greedy_party(), kPlaces / 8 * 7);
  for (int party = 2; party <= 50; ++party) ASSERT_GT(taken_by_a_greedy_party(), 0U) << party;
}

TEST_F(Budgets, AHundredGreedyPartiesLeaveRoomForTheNext) {
  for (int party = 0; party < 100; ++party) taken_by_a_greedy_party();
  ASSERT_LE(places.size(), kPlaces);
  EXPECT_GT(taken_by_a_greedy_party(), 0U);
}

TEST_F(Budgets, AsManyPartiesAsPlacesGetOneEach) {
  for (std::size_t party = 0; party < kPlaces; ++party) ASSERT_GT(taken_by_a_greedy_party(), 0U);
  EXPECT_EQ(taken_by_a_greedy_party(), 0U);
  EXPECT_EQ(places.size(), kPlaces);
}

TEST_F(Budgets, AnUnprovenPartyDisplacesNobody) {
  for (int party = 0; party < 100; ++party) taken_by_a_greedy_party();
  EXPECT_FALSE(budget.make_room_for(Party(std::make_shared<Party>())));
  EXPECT_EQ(places.size(), kPlaces);
}

}  // namespace
}  // namespace tidelock::http
