// A group whose disks are so slow that answers take longer than any timeout.
#include "sim/flooder.h"
#include "sim/story.h"

namespace tidelock::sim {
namespace {

constexpr Duration kWriteTime = 600ms;

Plan small_windows() { return {.settings = {.flow = {.window = {8, 16}}}}; }

void slow_all_disks(Cluster& cluster) {
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(kWriteTime);
}

TEST(SlowGroup, ANewcomerIsServedThoughAnotherHostKeepsEveryWindowFull) {
  Cluster cluster(small_windows());
  const NoFailover no_failover(cluster);
  slow_all_disks(cluster);
  const Flooder flooder(cluster,
                        {.datagrams_per_second = 100,
                         .targets = {cluster.sequencer().address(), cluster.standby().address()}});
  cluster.run_for(2 * kWriteTime);
  for (const SequencerHost& frontend : cluster.sequencers()) {
    ASSERT_GT(frontend.stats().backlog, 0);
    EXPECT_TRUE(frontend.stats().in_service);
  }

  // It has one attempt, since a retry might be lucky and come just after an answer.
  ClientHost& newcomer = cluster.add_client({.retry_for = 1h});
  cluster.trap(from(newcomer) && all_but_the_first_with("printer"));
  EXPECT_TRUE(cluster.await(newcomer.read(leases::Get{"printer"}))->as<leases::Lease>());
}

TEST(SlowGroup, AFrontendsOwnRequestsKeepNoCallWaiting) {
  Cluster cluster(small_windows());
  const NoFailover no_failover(cluster);
  slow_all_disks(cluster);
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  cluster.trap(touching(client) && !touching(cluster.sequencer()));

  // The first call also makes the frontend ask for the principals.
  const CallPtr call = client.read(leases::Get{"printer"});
  cluster.run_for(kWriteTime / 2);
  EXPECT_EQ(cluster.sequencer().stats().calls, 1);
  EXPECT_EQ(cluster.sequencer().stats().backlog, 0);
  cluster.await(call);
}

}  // namespace
}  // namespace tidelock::sim
