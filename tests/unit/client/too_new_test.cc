// A new client, with a cluster whose upgrade is not finalized.
#include "leases/operations/versions.h"
#include "unit/client/world.h"

namespace tidelock::client {
namespace {

TEST(TooNew, AWriteIsRefusedForGoodThoughACopyArrivesAfterTheUpgrade) {
  World world(Servers::kUnfinalized);
  World::User& ada = world.user();
  const leases::Relay operation{take("printer")};
  const Reply reply = world.await(ada.write(operation));
  ASSERT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_TRUE(leases::needs_finalize(std::get<leases::Failed>(reply.result.value())));

  world.service.finalize_upgrade();
  const Bytes copy =
      wire::encode<leases::Request>(leases::Write{reply.client, reply.number, {}, operation});
  world.service.execute(world.now - world.start, {ada.id, world.credential},
                        wire::encode<nopaxos::ToFrontend>(nopaxos::Call{.id = {99}, .body = copy}));
  EXPECT_EQ(world.service.census().leases, 0);
  world.await(ada.write(operation));
  EXPECT_EQ(world.service.census().leases, 1);
}

}  // namespace
}  // namespace tidelock::client
