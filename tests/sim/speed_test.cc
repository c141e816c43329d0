// The simulated machines are as slow as their plan says. Other tests rely on that.
#include "sim/story.h"

namespace tidelock::sim {
namespace {

Duration time_for_1000_reads(Cluster& cluster) {
  constexpr int kClients = 100;
  const TrueTime began = cluster.world().now();
  std::vector<CallPtr> calls;
  for (int i = 0; i < kClients; ++i) {
    ClientHost& client = cluster.add_client();
    for (int j = 0; j < 1000 / kClients; ++j) calls.push_back(client.read(leases::Get{"printer"}));
  }
  for (const CallPtr& call : calls) EXPECT_TRUE(cluster.await(call)->as<leases::Lease>());
  return cluster.world().now() - began;
}

TEST(Speed, AStarvedCpuWorksOnlyInItsPartOfEachPeriod) {
  Cpu cpu;
  EXPECT_EQ(cpu.finish(7ms, 25ms), 32ms);
  cpu.set_share(0.2);
  EXPECT_EQ(cpu.finish(1ms), 1ms);
  EXPECT_EQ(cpu.finish(7ms), 10ms);
  EXPECT_EQ(cpu.finish(1ms, 4ms), 21ms);
}

TEST(Speed, ReplicasTakeTimeToExecuteAndLongerIfStarved) {
  Cluster cluster({.costs = {.execute = 20us}});
  const Duration usual = time_for_1000_reads(cluster);
  EXPECT_GT(usual, 10ms);
  for (ReplicaHost& replica : cluster.replicas()) replica.starve(0.2);
  EXPECT_GT(time_for_1000_reads(cluster), 3 * usual);
}

TEST(Speed, AFrontendTakesTimeForEachDatagram) {
  Cluster cluster({.proxies = 1, .costs = {.receive = 20us, .send = 50us}});
  EXPECT_GT(time_for_1000_reads(cluster), 7ms);
}

}  // namespace
}  // namespace tidelock::sim
