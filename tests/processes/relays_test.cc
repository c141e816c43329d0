// Followers that relay the stamps, between real servers.
#include "processes/running.h"

namespace tidelock::server {
namespace {

using nopaxos::Event;

class RelayingServers : public Running {
 protected:
  RelayingServers() { config.protocol.relay_above_bytes_per_second = 0; }

  // Whether a write goes through, and the replicas, but for `left_out`, go on counting `event`.
  bool keep_counting(Event event, std::optional<std::uint8_t> left_out = {}) {
    const auto count = [&] {
      ClusterStatus status = cluster->status(10s);
      if (left_out) status.replicas[*left_out].reset();
      std::uint64_t sum = 0;
      for (const auto& replica : status.replicas)
        sum += replica ? replica->status.events[event] : 0;
      return sum;
    };
    const std::uint64_t before = count();
    return eventually([&] { return works() && count() > before + 20; });
  }
};

TEST_F(RelayingServers, ServeThroughTheLossOfEachFollower) {
  const std::uint8_t leader = *start_without_failovers().leader();
  for (std::uint8_t follower = 0; follower < config.replicas.size(); ++follower) {
    if (follower == leader) continue;
    cluster->isolate(replica_member(follower));
    EXPECT_TRUE(keep_counting(Event::kStampRelayed, follower));
    cluster->isolate(replica_member(follower), false);
  }
  await_health();
}

// So the sequencer does spare them their copies.
TEST_F(RelayingServers, AskForTheStampsThatNoRelayCanBring) {
  const std::uint8_t leader = *start_without_failovers().leader();
  for (std::uint8_t one = 0; one < config.replicas.size(); ++one) {
    for (std::uint8_t other = 0; other < one; ++other) {
      if (one != leader && other != leader)
        cluster->cut(replica_member(one), replica_member(other));
    }
  }
  EXPECT_TRUE(keep_counting(Event::kFollowerGap));
}

}  // namespace
}  // namespace tidelock::server
