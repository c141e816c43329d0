#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "nopaxos/frontend_messages.h"

namespace tidelock::nopaxos {

// Divides the rates of the principals that are over them among the frontends.
//
// Each frontend gets a max-min fair share, and urgent calls are shared out by themselves. But a
// host must not be able to take the others' part by calling many frontends. So the frontends whose
// urgent calls all come from one and the same host do not lower the other frontends' share,
// and the frontends of each such host get at least one host's share between them.
class RateShares {
 public:
  RateShares() = default;
  explicit RateShares(std::span<const Demand> of_all_frontends);

  // For the frontend that has these demands.
  [[nodiscard]] std::vector<Allowance> allowances(std::span<const Demand> own) const;

 private:
  struct Shares {
    std::uint32_t rate = 0;
    std::uint32_t urgent_rate = 0;
    std::uint32_t urgent_rate_of_others = 0;
    // For each host that is the sole host of several frontends: the share of each of those.
    absl::btree_map<std::uint16_t, std::uint32_t> urgent_rate_of_spread;
  };

  absl::btree_map<std::uint16_t, Shares> by_principal_;
};

}  // namespace tidelock::nopaxos
