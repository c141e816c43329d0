#include "support/known_issue.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

TEST(AfterALoss, AHolderIsNotToldThatItWasTakenOver) {
  World world;
  const auto lease = world.user().hold("printer", 1h);
  World successor({.counts_from = 1'000'000});
  world.service.restore(successor.service.snapshot());
  for (int tries = 0; tries < 2; ++tries) {  // The first finds its client's identity gone.
    lease->renew(world.now, {});
    world.run_for(1s);
  }
  ASSERT_EQ(lease->standing(world.now), Standing::kLost);
  KNOWN_ISSUE(lease->trouble(world.now) != Trouble::kTakenOver);
}

}  // namespace
}  // namespace tidelock::client
