#include "bench/run/snapshot_orders.h"

namespace tidelock::bench {

// It is the order that begins a backup. A snapshot that is being written is finished first.
void SnapshotOrders::press(const server::ClusterStatus& status) {
  constexpr std::uint64_t kManyLeases = 3'000'000;
  constexpr Duration kTimeout = 5ms;
  bool surveyed = false;
  for (std::size_t i = 0; i < status.replicas.size(); ++i) {
    const auto& report = status.replicas[i];
    if (!report || report->leases <= kManyLeases || meter_.snapshots_of(i) > 0) continue;
    if (!std::exchange(surveyed, true)) operator_.survey(kTimeout);  // An order needs a challenge.
    const nopaxos::Slot slot =
        wanted_.try_emplace(i, report->status.hard_state.sync_point).first->second;
    operator_.order(nopaxos::replica_node(i), server::BeginBackup{slot});
  }
}

}  // namespace tidelock::bench
