#include "unit/client/world.h"

namespace tidelock::client {
namespace {

// docs/run.md promises this for every TTL from 1 s up.
TEST(ShortOutage, OfFortyPercentOfTheTtlCausesNoDoubtWheneverItBegins) {
  int doubts = 0;
  for (const leases::Millis ttl : {1000ms, 3000ms, 10'000ms}) {
    for (Duration start = ttl; start < ttl * 4 / 3; start += ttl / 200) {
      World world;
      auto& ada = world.user();
      ada.auto_renew = true;
      const auto lease = ada.hold("printer", ttl);
      world.run_for(start);
      ada.mute = ada.deaf = true;
      world.run_for(ttl * 2 / 5);
      ada.mute = ada.deaf = false;
      world.run_for(ttl / 2);
      if (!ada.changes.empty()) ++doubts;
    }
  }
  EXPECT_EQ(doubts, 0);
}

TEST(ShortOutage, TriesBeforeDoubtsAddNoDatagramToASearch) {
  World world;
  auto& ada = world.user();
  ada.auto_renew = true;
  std::vector<std::shared_ptr<Holding>> leases;
  for (int i = 0; i < 200; ++i) leases.push_back(ada.hold(std::to_string(i), 1s + i * 70ms));
  ada.mute = true;
  world.run_for(1500ms);
  ada.datagrams = 0;
  world.run_for(10s);
  EXPECT_NEAR(ada.datagrams, 10s / nopaxos::kMaxDeferral, 1);
}

}  // namespace
}  // namespace tidelock::client
