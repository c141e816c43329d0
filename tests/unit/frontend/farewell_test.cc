#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

using Farewells = Rig;

TEST_F(Farewells, HaveARouteThoughAFailoverHasJustEmptiedTheList) {
  const nopaxos::Endpoint other{"else", 2};
  from_sequencer(nopaxos::InService{{7}, {other}});
  from_sequencer(nopaxos::InService{});
  frontend->send_route(ada.caller.connection, {{}, now});
  ASSERT_TRUE(route);
  EXPECT_THAT(route->frontends, ElementsAre(other));
}

}  // namespace
}  // namespace tidelock::frontend
