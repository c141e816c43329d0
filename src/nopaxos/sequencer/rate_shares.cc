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

std::vector<std::uint16_t> spread_hosts(const std::vector<Demand>& demands) {
  absl::btree_map<std::uint16_t, int> frontends;
  std::vector<std::uint16_t> hosts;
  for (const Demand& each : demands) {
    if (each.sole_host == 0 || each.urgent_rate == 0) continue;
    if (++frontends[each.sole_host] == 2) hosts.push_back(each.sole_host);
  }
  return hosts;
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
    shares.urgent_rate = fair_share(limit, demands, &Demand::urgent_rate).value_or(limit);
    shares.spread_hosts = spread_hosts(demands);
    std::erase_if(demands, [&](const Demand& each) {
      return std::ranges::count(shares.spread_hosts, each.sole_host) > 0;
    });
    shares.urgent_rate_of_others = fair_share(limit, demands, &Demand::urgent_rate).value_or(limit);
  }
}

std::vector<Allowance> RateShares::allowances(std::span<const Demand> own) const {
  std::vector<Allowance> all;
  for (const auto& [principal, shares] : by_principal_) {
    const auto demand = std::ranges::find(own, principal, &Demand::principal);
    const bool is_other = demand != own.end() && demand->urgent_rate > 0 &&
                          std::ranges::count(shares.spread_hosts, demand->sole_host) == 0;
    all.push_back(
        {principal, shares.rate, is_other ? shares.urgent_rate_of_others : shares.urgent_rate});
  }
  return all;
}

}  // namespace tidelock::nopaxos
