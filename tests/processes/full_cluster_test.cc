// A cluster that has as many leases as its limit allows.
#include "processes/losing.h"

namespace tidelock::server {
namespace {

using FullCluster = Losing;

TEST_F(FullCluster, CanBeRestartedOneServerAtATime) {
  config.limits.max_ttl = 10min;
  config.limits.max_leases = 1;
  start();
  const Lease lease = await_grant("printer", 10min);
  EXPECT_THAT(tidelock("wait-healthy"), Exits(0, "any one server can be stopped"));
}

}  // namespace
}  // namespace tidelock::server
