#pragma once

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "bench/plan/workload.h"
#include "config/config.h"

namespace tidelock::bench {

// One runner that floods the cluster under the fleet's own key, from the plan's source address, for
// as long as this lives. Its calls are valid: half are reads, and half are renewals of leases that
// do not exist. It never waits for an answer or backs off, and it changes no lease.
class Flood {
 public:
  Flood(const config::Config& cluster, const FloodPlan& plan, std::uint64_t seed);

  // Datagrams of calls, on connections that the service has accepted and registered.
  [[nodiscard]] std::uint64_t datagrams_sent() const { return sent_; }

 private:
  std::atomic<std::uint64_t> sent_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace tidelock::bench
