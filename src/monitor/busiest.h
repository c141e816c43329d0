// The principals and hosts that ask the most of the whole cluster.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_status.h"
#include "leases/operations/operations.h"

namespace tidelock::monitor {

// Rates are in units of cost a second, over the last second, with refused calls.
struct Busy {
  std::string principal;
  std::string host;  // Empty for a whole principal.
  std::uint64_t rate = 0;
  std::optional<std::uint32_t> limit;  // The principal's `--rate`, if it has one.
};

// Each list is sorted, and at most frontend::kBusiest long.
struct Busiest {
  std::vector<Busy> principals;
  std::vector<Busy> hosts;

  [[nodiscard]] bool empty() const { return principals.empty() && hosts.empty(); }
};

// Each frontend reports only its own busiest, so a rate may be too low. A principal that is not in
// `principals` is named by its number.
[[nodiscard]] Busiest busiest_in(const server::ClusterStatus& status,
                                 const std::vector<leases::Principal>& principals);

[[nodiscard]] nlohmann::ordered_json busiest_json(const Busiest& busiest);

}  // namespace tidelock::monitor
