#include "sim/lasting_faults.h"

namespace tidelock::sim {

std::vector<LastingFault> network_faults(Cluster& cluster, const Server& server) {
  std::vector<LastingFault> faults;
  const auto add = [&](const std::string& what, const Filter& packets) {
    for (const auto& [way, link] : {std::pair("to", to(server)), std::pair("from", from(server)),
                                    std::pair("to and from", touching(server))}) {
      faults.push_back({fmt::format("losing {} {} {}", what, way, describe(server.address())),
                        [&cluster, lost = link && packets] { cluster.trap(lost); }});
    }
  };
  for (const std::size_t bytes : {100, 400, 900}) {
    add(fmt::format("datagrams over {} bytes", bytes), larger_than(bytes));
  }
  for (std::size_t kind = 0; kind < std::variant_size_v<nopaxos::Message>; ++kind) {
    add(fmt::format("messages of kind {}", kind), carrying(kind));
  }
  return faults;
}

std::vector<LastingFault> local_faults(Cluster& cluster, ReplicaHost& replica) {
  const std::string where = describe(replica.address());
  std::vector<LastingFault> faults{
      {"a stuck executor on " + where, [&replica] { replica.block_executor(true); }}};
  for (const int timeouts : {4, 40, 4000}) {
    const Duration write_time = timeouts * cluster.world().plan.settings.failure_timeout;
    faults.push_back({fmt::format("writes of {} timeouts on {}", timeouts, where),
                      [&replica, write_time] { replica.slow_disk(write_time); }});
  }
  return faults;
}

void expect_large_calls(Cluster& cluster, std::string_view despite, Duration within) {
  const TrueTime deadline = cluster.world().now() + within;
  ClientHost& client = cluster.add_client({.retry_for = 1h});
  const auto await = [&](const CallPtr& call) {
    cluster.eventually(
        fmt::format("large calls complete despite {}", despite), [&] { return call->ended(); },
        deadline - cluster.world().now());
  };
  const Bytes prefix = describe(client.address()) + "/";
  std::vector<Bytes> names;
  for (int i = 0; i < 3; ++i) names.push_back(fmt::format("{:x<232}{}", prefix, i));
  await(client.acquire_all(names, {.value = Bytes(leases::kMaxValue, 'v')}));
  std::vector<CallPtr> reads;
  for (const Bytes& name : names) reads.push_back(client.read(leases::List{name}));
  std::ranges::for_each(reads, await);
}

}  // namespace tidelock::sim
