// D50: a key's grace runs while the old key can be used, whatever lease time does.
#include "sim/holders.h"

namespace tidelock::sim {
namespace {

struct Grace : testing::Test {
  Grace() {
    runner.use_key(add_principal(cluster, {}));
    admin.use_key(leases::kOperator);
  }

  void rotate() {
    const leases::Administer rotation{"runners", leases::Administer::Rotate{.grace = 5s}};
    EXPECT_TRUE(cluster.await(admin.write(rotation))->as<leases::Principal>());
  }
  bool old_key_works() {
    return cluster.await(runner.read(leases::Get{"printer"}))->as<leases::Lease>() != nullptr;
  }
  // The cluster answers calls throughout.
  void serve_for(Duration duration) {
    const TrueTime end = cluster.world().now() + duration;
    for (; cluster.world().now() < end; cluster.run_for(100ms)) old_key_works();
  }

  Cluster cluster;
  ClientHost& runner = cluster.add_client({.retry_for = 1h});
  ClientHost& admin = cluster.add_client({.retry_for = 1h});
};

TEST_F(Grace, StandsStillInAnOutage) {
  rotate();
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(3s);
  for (ReplicaHost& replica : cluster.replicas()) replica.resume();
  serve_for(4500ms);
  EXPECT_TRUE(old_key_works());
  serve_for(1s);
  EXPECT_FALSE(old_key_works());
}

TEST_F(Grace, LosesNothingToAnOutageThatCameBeforeIt) {
  ASSERT_TRUE(cluster.await(admin.acquire("registered"))->granted());
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(8s);
  for (ReplicaHost& replica : cluster.replicas()) replica.resume();
  rotate();
  serve_for(4500ms);
  EXPECT_TRUE(old_key_works());
  serve_for(1s);
  EXPECT_FALSE(old_key_works());
}

// The operator has no new key to hand out until the rotation is answered.
TEST_F(Grace, LosesNothingToAnOutageThatDelaysItsRotation) {
  ASSERT_TRUE(cluster.await(admin.acquire("registered"))->granted());
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  const CallPtr rotation =
      admin.write(leases::Administer{"runners", leases::Administer::Rotate{.grace = 5s}});
  cluster.run_for(4s);
  for (ReplicaHost& replica : cluster.replicas()) replica.resume();
  ASSERT_TRUE(cluster.await(rotation)->as<leases::Principal>());
  ASSERT_TRUE(old_key_works());
  serve_for(4500ms);
  EXPECT_TRUE(old_key_works());
}

TEST_F(Grace, EndsOnTimeThoughEverySyncIsSlow) {
  rotate();
  for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(600ms);
  ASSERT_TRUE(old_key_works());
  serve_for(10s);
  EXPECT_FALSE(old_key_works());
}

TEST_F(Grace, EndsOnTimeThoughSlowSyncsComeAndGo) {
  rotate();
  for (int i = 0; i < 7; ++i, cluster.run_for(100ms)) {
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(300ms);
    cluster.run_for(700ms);
    for (ReplicaHost& replica : cluster.replicas()) replica.slow_disk(0ms);
  }
  cluster.run_for(500ms);
  EXPECT_FALSE(old_key_works());
}

TEST_F(Grace, EndsOnTimeThoughOneLargeCallKeepsBeingLost) {
  ClientHost& stubborn = cluster.add_client({.retry_for = 1h});
  ASSERT_TRUE(cluster.await(stubborn.acquire("first"))->granted());
  rotate();
  Trap& fault = cluster.trap(carrying<nopaxos::Stamp>() && larger_than(450));
  stubborn.write(leases::Acquire{Bytes(255, 'n'), {7}, {.ttl = 1s, .value = Bytes(256, 'v')}});
  run_until_sprung(cluster, fault);
  ASSERT_TRUE(old_key_works());
  serve_for(10s);
  EXPECT_FALSE(old_key_works());
}

}  // namespace
}  // namespace tidelock::sim
