#include <fstream>

#include "jobs/wire_to_cut.h"
#include "processes/running.h"

namespace tidelock::server {
namespace {

using BehindANat = Running;

// The wire has a socket for each sequencer, so each knows the client by another address.
TEST_F(BehindANat, AClientThatTheStandbyWelcomedStillReachesTheOther) {
  start();
  config::Config own = config;
  const WireToCut wire(own);
  const config::Path own_file = folder.path() / "own.toml";
  std::ofstream(own_file) << config::format(own, own_file);

  for (int turn = 0; turn < 2; ++turn) {
    for (int newcomer = 0; newcomer < 30; ++newcomer) {
      ASSERT_TRUE(Client({.config_file = own_file, .retry_for = 30s}).get("printer").wait());
    }
    ASSERT_THAT(tidelock("failover"), Exits(0, "has taken over"));
    await_health();
  }
}

}  // namespace
}  // namespace tidelock::server
