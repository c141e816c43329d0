// At the limit on clients, one that shows a live handle is admitted as a guest.
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

struct Guests : ::testing::Test {
  World world{Servers::kCurrent, {.max_clients = 1}};
  std::shared_ptr<Holding> holding = world.user().hold("printer", 1h);
  leases::Handle handle = holding->handle();
};

TEST_F(Guests, AHandleCountsHoweverItsOperationIsWrapped) {
  const std::vector<leases::Operation> operations{
      leases::Conditional{{"printer", handle.token}, leases::SetValue{handle, "v"}},
      leases::Relay{leases::Renew{handle}},
      leases::GangStep{handle, {}, leases::GangStep::Confirm{}}};
  for (const leases::Operation& operation : operations) {
    EXPECT_EQ(world.await(world.newcomer().write(operation)).outcome, Outcome::kDone);
  }
}

TEST_F(Guests, ALiveHandleThatComesWhileDeadOnesAreBeingShownIsShownToo) {
  auto& gateway = world.newcomer();
  for (std::uint64_t secret = 1; secret <= 200; ++secret) {
    gateway.write(leases::Release{{handle.token, {secret}}});
  }
  world.run_for(50ms);
  EXPECT_NE(world.await(gateway.write(leases::Renew{handle})).as<leases::Renewed>(), nullptr);
}

}  // namespace
}  // namespace tidelock::client
