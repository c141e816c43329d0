// Replicas that are far from each other, with the shipped timeouts.
#include <algorithm>
#include <string>

#include "sim/story.h"
#include "sim/workload.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

bool a_call_ends_in_time(Cluster& cluster) {
  const CallPtr call = cluster.add_client({.retry_for = 1h}).acquire("scanner");
  const TrueTime deadline = cluster.world().now() + kProgressBound;
  while (!call->ended() && cluster.world().now() < deadline) cluster.run_for(10ms);
  return call->ended();
}

// Each donor's answer comes after the next has been asked.
TEST(Distance, AFarReplicaFetchesASnapshot) {
  for (const std::uint8_t replicas : {3, 5}) {
    for (const Duration round_trip : {25ms, 35ms, 70ms, 150ms}) {
      SCOPED_TRACE(fmt::format("{} replicas, round trip {} ms", replicas, round_trip / 1ms));
      Cluster cluster({.settings = {.group = {replicas},
                                    .repair_window_slots = 8,
                                    .snapshot_after_bytes = 64 << 10,
                                    .log_tail_bytes = 0},
                       .ballast = 200});
      ReplicaHost& far = cluster.follower(1);
      far.crash();
      ClientHost& ada = cluster.add_client();
      const nopaxos::Slot left_at = cluster.leader().status().end;
      const auto has_the_log = [&](ReplicaHost& peer) {
        return &peer != &far && peer.status().trimmed <= left_at;
      };
      for (int name = 0; std::ranges::any_of(cluster.replicas(), has_the_log); ++name) {
        cluster.await(ada.acquire(std::to_string(name), {.value = Bytes(200, 'v')}));
      }
      cluster.world().network.delay(touching(far), round_trip / 2);
      far.start();
      cluster.run_for(5s);
      EXPECT_GT(far.status().events[Event::kSnapshotFetched], 0U);
      EXPECT_GT(far.status().durable, cluster.leader().status().trimmed);
    }
  }
}

Plan with_timeout(Duration failure_timeout) {
  return {.settings = {.failure_timeout = failure_timeout}};
}

// A leader renews its view only if a majority has answered within a timeout.
TEST(Distance, AnEmptiedReplicaIsAdmittedThoughAllAreFarApart) {
  const auto admitted = [](Duration failure_timeout) {
    Cluster cluster(with_timeout(failure_timeout));
    cluster.world().network.delay(carrying<nopaxos::Sync>() || carrying<nopaxos::SyncReply>(),
                                  30ms);
    cluster.run_for(1s);
    ReplicaHost& emptied = cluster.follower(0);
    emptied.wipe();
    emptied.start();
    cluster.run_for(10s);
    return emptied.status().voting;
  };
  ASSERT_TRUE(admitted(300ms));
  KNOWN_ISSUE(admitted(50ms));
}

// A candidate has two timeouts for two round trips.
TEST(Distance, AnElectionThatNeedsAFarReplicaEnds) {
  const auto serves = [](Duration failure_timeout) {
    Cluster cluster(with_timeout(failure_timeout));
    cluster.world().network.delay(touching(cluster.follower(3)), 75ms);
    cluster.run_for(1s);
    cluster.follower(0).crash();
    cluster.leader().crash();
    return a_call_ends_in_time(cluster);
  };
  ASSERT_TRUE(serves(500ms));
  KNOWN_ISSUE(serves(50ms));
}

}  // namespace
}  // namespace tidelock::sim
