// A follower that is far behind, and has a slow disk, becomes needed.
#include "processes/running.h"

namespace tidelock::server {
namespace {

class SlowFollower : public Running {
 protected:
  // About 3 MB of log.
  void take_ballast() {
    for (int round = 0; round < 20; ++round) {
      std::vector<Pending<Lease>> calls;
      for (int i = 0; i < 500; ++i) {
        calls.push_back(client->acquire(fmt::format("ballast/{}/{}", round, i),
                                        {.ttl = 10min, .value = std::string(256, 'v')}));
      }
      for (auto& call : calls) std::ignore = call.wait()->detach();
    }
  }
};

TEST_F(SlowFollower, SkipsItsBacklogAndLosesNothingThoughTheOtherTwoDisksAreThenLost) {
  const std::uint8_t leader = start().leader().value();
  no_failover.reset();
  const auto replica = [&](int place) { return replica_member((leader + place) % 5); };
  const Member slow = replica(4);

  cluster->pause(slow);
  take_ballast();
  cluster->throttle_disk(slow.index, 128 << 10);
  cluster->kill(replica(1));
  cluster->kill(replica(2));
  cluster->resume(slow);
  std::ignore = client->acquire("printer", {.ttl = 10min}).wait()->detach();
  cluster->await([&](const ClusterStatus& status) {
    const auto& report = status.replicas[slow.index];
    return report && report->status.events[nopaxos::Event::kBacklogSkipped] > 0 && status.serving();
  });

  cluster->kill(slow);
  cluster->throttle_disk(slow.index, 0);
  cluster->wipe(replica(0).index);
  cluster->wipe(replica(3).index);
  for (int place = 0; place < 5; ++place) cluster->start(replica(place));
  await_health();
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1);
  EXPECT_EQ(client->get("ballast/19/499").wait()->holder_count, 1);
}

}  // namespace
}  // namespace tidelock::server
