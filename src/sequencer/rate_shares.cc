#include "sequencer/rate_shares.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxAllowances = 88;  // So that a HeartbeatReply fits a datagram.
// Ordinary calls may always have 1/N of the rate, so a call that was costly is paid off in time.
// That comes on top of the urgent calls' share, so it must leave room for the error in the demands.
constexpr std::uint32_t kLeastOrdinaryPart = 32;
constexpr std::uint32_t kMostUnnamedHosts = 32;  // That count at one frontend.

using Rates = std::vector<std::uint64_t>;

std::uint64_t sum(const Rates& rates) { return std::reduce(rates.begin(), rates.end()); }

// The max-min fair share of `limit`: no rate above it, and all rates together at the limit.
// All of it, if the rates fit the limit as they are.
std::uint32_t fair_share(std::uint32_t limit, Rates rates) {
  std::ranges::sort(rates);
  std::uint64_t left = limit;
  for (std::size_t i = 0; i < rates.size(); ++i) {
    const auto share = static_cast<std::uint32_t>(left / (rates.size() - i));
    if (rates[i] > share) return std::max(share, 1U);
    left -= rates[i];
  }
  return limit;
}

// How many hosts a Demand without a host stands for, at least. The frontend's named hosts follow
// it, and none of the others asks for more than they do.
std::uint32_t hosts_in(std::span<const Demand> demands, std::size_t index) {
  const Demand& rest = demands[index];
  std::uint32_t hosts = 1;
  for (const Demand& named : demands.subspan(index + 1)) {
    if (named.host == 0 || named.principal != rest.principal) break;
    hosts = std::max(hosts, rest.urgent_rate / std::max(named.urgent_rate, 1U));
  }
  return std::min(hosts, kMostUnnamedHosts);
}

}  // namespace

RateShares::Shares::Shares(std::uint32_t rate, std::span<const Demand> demands)
    : limit(rate), ordinary(rate), urgent(rate) {
  std::uint64_t asked = 0;
  for (const Demand& demand : demands) {
    asked += demand.rate;
    frontends += demand.host == 0 ? 1 : 0;
  }
  over = asked > limit;
  if (!over) return;

  Rates of_frontends;
  Rates of_hosts;
  absl::btree_map<std::uint16_t, Rates> of_named_hosts;
  for (std::size_t i = 0; i < demands.size(); ++i) {
    const Demand& demand = demands[i];
    of_frontends.push_back(demand.rate - std::min(demand.urgent_rate, demand.rate));
    if (demand.host != 0) {
      of_named_hosts[demand.host].push_back(demand.urgent_rate);
    } else {
      const std::uint32_t hosts = hosts_in(demands, i);
      of_hosts.insert(of_hosts.end(), hosts, demand.urgent_rate / hosts);
    }
  }
  for (const auto& [host, rates] : of_named_hosts) of_hosts.push_back(sum(rates));

  const auto left =
      static_cast<std::uint32_t>(limit - std::min<std::uint64_t>(sum(of_hosts), limit));
  ordinary = fair_share(std::max(left, limit / kLeastOrdinaryPart), std::move(of_frontends));
  urgent = fair_share(limit, std::move(of_hosts));
  for (auto& [host, rates] : of_named_hosts) {
    urgent_at_a_frontend[host] = fair_share(urgent, std::move(rates));
  }
}

// All the frontends' shares together rise by the limit in a second, so a pause saves up no more
// than the rate would have allowed meanwhile.
void RateShares::Shares::follow(const Shares& earlier, Duration elapsed) {
  frontends = std::max({frontends, earlier.frontends, 1U});
  const double rise = std::chrono::duration<double>(elapsed).count() * limit / frontends;
  ordinary = std::min(ordinary, earlier.ordinary + rise);
  for (const auto& [host, before] : earlier.urgent_at_a_frontend) {
    if (before + rise >= urgent) continue;
    double& share = urgent_at_a_frontend.try_emplace(host, urgent).first->second;
    share = std::min(share, before + rise);
  }
}

bool RateShares::Shares::restrict_anyone() const {
  return over || ordinary < limit || !urgent_at_a_frontend.empty();
}

void RateShares::update(std::span<const Demand> of_all_frontends, Instant now) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const auto earlier = std::exchange(by_principal_, {});
  absl::btree_map<std::uint16_t, std::vector<Demand>> grouped;
  for (const auto& [principal, shares] : earlier) grouped.try_emplace(principal);
  for (const Demand& demand : of_all_frontends) grouped[demand.principal].push_back(demand);
  for (const auto& [principal, demands] : grouped) {
    const auto before = earlier.find(principal);
    Shares shares(demands.empty() ? before->second.limit : demands.back().limit, demands);
    if (before != earlier.end() && before->second.limit == shares.limit) {
      shares.follow(before->second, elapsed);
    }
    if (shares.restrict_anyone()) by_principal_.emplace(principal, std::move(shares));
  }
}

std::vector<Allowance> RateShares::allowances(std::span<const Demand> own) const {
  std::vector<Allowance> all;
  std::vector<Allowance> unasked;  // Callers may come, but these are left out first.
  for (const auto& [principal, shares] : by_principal_) {
    std::uint64_t urgent = shares.urgent;
    std::optional<std::uint32_t> limit;  // If the frontend has asked.
    for (std::size_t i = 0; i < own.size(); ++i) {
      const Demand& demand = own[i];
      if (demand.principal != principal) continue;
      limit = demand.limit;
      if (demand.host == 0) urgent *= hosts_in(own, i);
      const auto share = shares.urgent_at_a_frontend.find(demand.host);
      if (share == shares.urgent_at_a_frontend.end()) continue;
      const auto rate = static_cast<std::uint32_t>(share->second);
      all.push_back({.principal = principal, .urgent_rate = rate, .host = demand.host});
      urgent += std::min(rate, demand.urgent_rate);
    }
    const auto capped = std::min<std::uint64_t>(urgent, limit.value_or(shares.urgent));
    (limit ? all : unasked)
        .push_back({principal, static_cast<std::uint32_t>(shares.ordinary),
                    static_cast<std::uint32_t>(capped)});
  }
  all.insert(all.end(), unasked.begin(), unasked.end());
  all.resize(std::min(all.size(), kMaxAllowances));
  return all;
}

}  // namespace tidelock::nopaxos
