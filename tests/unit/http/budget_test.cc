#include <gtest/gtest.h>

#include <list>

#include "http/party.h"

namespace tidelock::http {
namespace {

TEST(Budgets, ManyGreedyPartiesLeaveRoomForTheNext) {
  constexpr std::size_t kPlaces = 4096;
  Budget budget(Room::kAnyRequest, kPlaces);
  std::list<Budget::Place> places;
  const auto take_all = [&] {
    const auto party = std::make_shared<Party>();
    while (budget.has_room_for(*party)) places.emplace_back(budget, party);
    return party->share_used(Room::kAnyRequest);
  };
  EXPECT_EQ(take_all(), kPlaces / 8 * 7);
  for (int party = 2; party <= 50; ++party) ASSERT_GT(take_all(), 0U) << "party " << party;
  while (take_all() > 0) continue;
  EXPECT_EQ(places.size(), kPlaces);
}

}  // namespace
}  // namespace tidelock::http
