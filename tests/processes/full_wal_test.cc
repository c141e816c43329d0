// Real replicas whose WALs are over their bound.
#include <deque>
#include <fstream>

#include "processes/running.h"

namespace tidelock::server {
namespace {

// The sanitizers make a gigabyte of log too slow, and too large in memory.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::size_t kScaleDown = 64;
#else
constexpr std::size_t kScaleDown = 1;
#endif

class FullWals : public Running {
 protected:
  FullWals() {
    config.replicas.resize(3);
    config.protocol.group.replicas = 3;
    config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  }

  // Asks for a long name that is taken, which fills the log and leaves the state small.
  void load_until(const Operator::Wanted& wanted) {
    std::deque<Client> clients;
    while (clients.size() < 8) clients.emplace_back(ClientOptions{.config_file = file});
    for (const Instant limit = net::now() + 20min; !wanted(cluster->status());) {
      ASSERT_LT(net::now(), limit);
      std::vector<Pending<Lease>> calls;
      for (int i = 0; i < 8000; ++i) {
        calls.push_back(clients[i % clients.size()].acquire(name, {.value = name}));
      }
      for (auto& call : calls) std::ignore = call.wait();
    }
  }

  static Operator::Wanted each_wal(std::function<bool(nopaxos::WalSpace)> holds) {
    return [holds](const ClusterStatus& status) {
      return std::ranges::all_of(status.replicas, [&](const auto& replica) {
        return replica && holds(replica->status.wal);
      });
    };
  }

  const std::string name = std::string(250, 'n');
};

TEST_F(FullWals, AllReplicasRestartOverTheDefaultBoundAndServeAgain) {
  config::Config usual = config;
  usual.layout = {};
  usual.layout.segment_bytes /= kScaleDown;
  usual.protocol.snapshot_after_bytes /= kScaleDown;
  const std::size_t bound = usual.layout.max_segments * usual.layout.segment_bytes;

  // With a larger bound, and no snapshot, the WALs grow past the usual one.
  config = usual;
  config.layout.max_segments *= 16;
  config.protocol.snapshot_after_bytes = 4 * bound;
  start_without_failovers({Reason::kLeaderExited, Reason::kStartup});
  ASSERT_THAT(tidelock("set-principal default --rate unlimited --connection-rate unlimited "
                       "--timeout 60s"),
              Exits(0, ""));
  auto lease = client->acquire(name, {.ttl = 1h}).wait();
  load_until(each_wal([&](nopaxos::WalSpace wal) { return wal.used > bound; }));

  for (const std::uint8_t index : {0, 1, 2}) cluster->kill(replica_member(index));
  std::ofstream(file) << config::format(usual, file);
  for (const std::uint8_t index : {0, 1, 2}) cluster->start(replica_member(index));
  load_until(each_wal([](nopaxos::WalSpace wal) { return !wal.over_half(); }));

  await_health();  // Nothing here restarts a replica that has exited.
  EXPECT_EQ(client->get(name).wait()->holders.at(0).token, lease->token());
  EXPECT_TRUE(works());
}

}  // namespace
}  // namespace tidelock::server
