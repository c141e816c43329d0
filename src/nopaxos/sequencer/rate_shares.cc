#include "nopaxos/sequencer/rate_shares.h"

#include <algorithm>
#include <optional>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxAllowances = 96;  // So that a HeartbeatReply fits a datagram.

// The max-min fair share of `limit`: no rate above it, and all rates together at the limit.
// Nothing if the rates fit the limit as they are.
std::optional<std::uint32_t> fair_share(std::uint32_t limit, std::vector<Demand>& demands,
                                        std::uint32_t Demand::*rate) {
  std::ranges::sort(demands, {}, rate);
  for (std::size_t i = 0; i < demands.size(); ++i) {
    const auto share = static_cast<std::uint32_t>(limit / (demands.size() - i));
    if (demands[i].*rate > share) return std::max(share, 1U);
    limit -= demands[i].*rate;
  }
  return std::nullopt;
}

using ByHost = absl::btree_map<std::uint16_t, std::vector<Demand>>;

// Takes out the demands of the hosts that are the sole host of several frontends.
ByHost take_spread_hosts(std::vector<Demand>& demands) {
  const auto has_sole_host = [](const Demand& each) {
    return each.sole_host != 0 && each.urgent_rate > 0;
  };
  ByHost spread;
  for (const Demand& each : demands) {
    if (has_sole_host(each)) spread[each.sole_host].push_back(each);
  }
  absl::erase_if(spread, [](const auto& host) { return host.second.size() < 2; });
  std::erase_if(demands, [&](const Demand& each) { return spread.contains(each.sole_host); });
  return spread;
}

std::uint32_t urgent_share(std::uint32_t limit, std::vector<Demand>& demands) {
  return fair_share(limit, demands, &Demand::urgent_rate).value_or(limit);
}

// The urgent share if each spread host counts as one frontend.
std::uint32_t host_share(std::uint32_t limit, const ByHost& spread, std::vector<Demand> others) {
  for (const auto& [host, demands] : spread) {
    std::uint64_t sum = 0;
    for (const Demand& each : demands) sum += each.urgent_rate;
    others.push_back(
        {.urgent_rate = static_cast<std::uint32_t>(std::min<std::uint64_t>(sum, limit))});
  }
  return urgent_share(limit, others);
}

}  // namespace

RateShares::RateShares(std::span<const Demand> of_all_frontends) {
  absl::btree_map<std::uint16_t, std::vector<Demand>> grouped;
  for (const Demand& demand : of_all_frontends) grouped[demand.principal].push_back(demand);
  for (auto& [principal, demands] : grouped) {
    const std::uint32_t limit = demands.back().limit;
    const std::optional rate = fair_share(limit, demands, &Demand::rate);
    if (!rate || by_principal_.size() == kMaxAllowances) continue;
    Shares& shares = by_principal_[principal];
    shares.rate = *rate;
    shares.urgent_rate = urgent_share(limit, demands);
    ByHost spread = take_spread_hosts(demands);
    shares.urgent_rate_of_others = urgent_share(limit, demands);
    const std::uint32_t for_each_host = host_share(limit, spread, demands);
    for (auto& [host, its_demands] : spread) {
      shares.urgent_rate_of_spread[host] =
          std::max(shares.urgent_rate, urgent_share(for_each_host, its_demands));
    }
  }
}

std::vector<Allowance> RateShares::allowances(std::span<const Demand> own) const {
  std::vector<Allowance> all;
  for (const auto& [principal, shares] : by_principal_) {
    const auto demand = std::ranges::find(own, principal, &Demand::principal);
    std::uint32_t urgent_rate = shares.urgent_rate;
    if (demand != own.end() && demand->urgent_rate > 0) {
      const auto spread = shares.urgent_rate_of_spread.find(demand->sole_host);
      const bool is_spread = spread != shares.urgent_rate_of_spread.end();
      urgent_rate = is_spread ? spread->second : shares.urgent_rate_of_others;
    }
    all.push_back({principal, shares.rate, urgent_rate});
  }
  return all;
}

}  // namespace tidelock::nopaxos
