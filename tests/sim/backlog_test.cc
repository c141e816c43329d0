// Followers that fall behind, because their disks hang or their links are narrow.
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

std::size_t entries_in_memory(const ReplicaHost& replica) {
  const nopaxos::ReplicaStatus status = replica.status();
  std::size_t count = 0;
  for (nopaxos::Slot slot = status.end; slot > status.trimmed; slot = slot.previous())
    count += replica.logged(slot) != nullptr ? 1 : 0;
  return count;
}

TEST(Backlog, AFollowerWhoseDiskHangsKeepsLittleOfTheLogInMemory) {
  constexpr std::size_t kWrites = 2000;
  Plan plan;
  plan.layout.resident_log_bytes = 1 << 10;
  Cluster cluster(plan);
  ClientHost& writer = cluster.add_client();
  cluster.follower(3).slow_disk(1h);
  for (std::size_t i = 0; i < kWrites; ++i) {
    const Wish wish{.value = Bytes(leases::kMaxValue, 'v')};
    ASSERT_TRUE(cluster.await(writer.acquire(fmt::format("job/{}", i), wish))->granted());
  }
  cluster.run_for(1s);
  ASSERT_LT(entries_in_memory(cluster.follower(0)), kWrites / 2);
  EXPECT_LT(entries_in_memory(cluster.follower(3)), kWrites / 2);
}

TEST(Backlog, AFollowerThatIsFarBehindOnASlowDiskDelaysNoCallOnceItIsNeeded) {
  Cluster cluster;
  ClientHost& writer = cluster.add_client({.retry_for = 1h});
  ReplicaHost& slow = cluster.follower(3);
  slow.limit_disk(20 << 10);
  for (int i = 0; i < 1200; ++i) {
    const Wish wish{.ttl = 1h, .value = Bytes(leases::kMaxValue, 'v')};
    ASSERT_TRUE(cluster.await(writer.acquire(fmt::format("job/{}", i), wish))->granted());
  }
  cluster.follower(0).crash();
  cluster.follower(1).crash();
  const CallPtr call = writer.acquire("printer");
  cluster.run_for(kProgressBound);
  const bool in_time = call->ended();
  slow.mend_disk();
  cluster.await(call);
  KNOWN_ISSUE(in_time);
}

bool catches_up_over_narrow_links(std::uint64_t bytes_per_second) {
  Cluster cluster({.settings = {.catch_up_bytes_per_second = bytes_per_second}});
  ReplicaHost& laggard = cluster.follower(3);
  ClientHost& writer = cluster.add_client({.retry_for = 1h});
  laggard.crash();
  for (int i = 0; i < 10'000; ++i)
    EXPECT_TRUE(cluster.await(writer.acquire(fmt::format("old/{}", i), {.ttl = 1h}))->granted());
  for (const ReplicaHost& replica : cluster.replicas())
    cluster.world().network.set_budget(replica.address(), 4000);
  const nopaxos::Slot missed = cluster.committed().end();
  laggard.start();
  cluster.run_for(kProgressBound);
  return laggard.status().end >= missed;
}

TEST(Backlog, CatchingUpSlowsDownToWhatTheLinksCarry) {
  EXPECT_TRUE(catches_up_over_narrow_links(100 << 10));
  EXPECT_TRUE(catches_up_over_narrow_links(nopaxos::Settings{}.catch_up_bytes_per_second));
}

}  // namespace
}  // namespace tidelock::sim
