// Faults that leave a server running and talking, and that never heal by themselves. Only a
// failover ends the outage that they cause.
#pragma once

#include <string>
#include <vector>

#include "sim/cluster.h"

namespace tidelock::sim {

// The service is back this soon after any one of them, with the default timeout.
inline constexpr Duration kBackWithin = 2s;

struct LastingFault {
  std::string name;
  std::function<void()> inject;
};

// Datagrams over some size are lost, or one kind of message is: inbound, outbound or both.
[[nodiscard]] std::vector<LastingFault> network_faults(Cluster& cluster, const Server& server);
// Its executor is stuck, or its disk is slow.
[[nodiscard]] std::vector<LastingFault> local_faults(Cluster& cluster, ReplicaHost& replica);

// Returns once a new client has made a write whose stamp, and reads whose results, nearly fill a
// datagram. Small calls would slip through some of these faults.
void expect_large_calls(Cluster& cluster, std::string_view despite, Duration within);

}  // namespace tidelock::sim
