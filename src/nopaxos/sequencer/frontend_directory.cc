#include "nopaxos/sequencer/frontend_directory.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxAllowances = 128;  // So that a Grant fits a datagram.

// Four bytes on the wire, and never zero.
RouteDigest digest_of(const std::vector<Endpoint>& frontends, Instant since) {
  const Bytes encoded = wire::encode(frontends);
  const std::uint64_t hash =
      XXH3_64bits_withSeed(encoded.data(), encoded.size(), since.time_since_epoch().count());
  return {1 + hash % ((1U << 28) - 1)};
}

// The max-min fair share of `limit`: no rate above it, and all rates together at the limit.
// Nothing if the rates fit the limit as they are.
std::optional<std::uint32_t> fair_share(std::uint32_t limit, std::vector<std::uint32_t>& rates) {
  std::ranges::sort(rates);
  for (std::size_t i = 0; i < rates.size(); ++i) {
    const auto share = static_cast<std::uint32_t>(limit / (rates.size() - i));
    if (rates[i] > share) return std::max(share, 1U);
    limit -= rates[i];
  }
  return std::nullopt;
}

}  // namespace

void FrontendDirectory::record(FrontendId frontend, const FrontendHeartbeat& heartbeat,
                               Instant now) {
  entries_[frontend] = {heartbeat, now};
}

void FrontendDirectory::update(Instant now, bool stalled) {
  if (now < update_at_) return;
  update_at_ = now + settings_.heartbeat_interval;
  absl::erase_if(entries_, [&](const auto& each) {
    return now - each.second.heard_at > settings_.frontend_timeout();
  });
  busy_ = count_busy();
  allowances_ = share_rates();

  // After a stall the frontends return one by one. The first must not be sent all the clients.
  std::vector<Endpoint> chosen = choose_frontends();
  if (stalled || chosen != candidates_) {
    candidates_ = std::move(chosen);
    candidates_since_ = now;
  }
  const bool settled = now - candidates_since_ >= 2 * settings_.failure_timeout;
  // Even the same list then gets a new digest, so that the clients that have strayed return to it.
  if (settled && !candidates_.empty()) {
    in_service_ = {digest_of(candidates_, candidates_since_), candidates_};
  }
  publishable_ = hears_all_in_service(now);
}

bool FrontendDirectory::hears_all_in_service(Instant now) const {
  return std::ranges::all_of(in_service_.frontends, [&](const Endpoint& endpoint) {
    return std::ranges::any_of(entries_, [&](const auto& each) {
      return each.second.heartbeat.endpoint == endpoint &&
             now - each.second.heard_at < settings_.failure_timeout;
    });
  });
}

// Proxies spare the sequencers' machines the clients' datagrams. Without proxies, the sequencers
// share the clients. But on a single machine a standby's frontend would only add a hop.
std::vector<Endpoint> FrontendDirectory::choose_frontends() const {
  const auto those = [&](auto&& wanted) {
    std::vector<Endpoint> endpoints;
    for (const auto& [frontend, entry] : entries_) {
      if (!entry.heartbeat.in_service || !wanted(frontend.node())) continue;
      // The threads of one sequencer have one endpoint.
      if (endpoints.empty() || endpoints.back() != entry.heartbeat.endpoint) {
        endpoints.push_back(entry.heartbeat.endpoint);
      }
    }
    return endpoints;
  };
  std::vector<Endpoint> chosen = those([](Node node) { return node.role == Role::kProxy; });
  if (chosen.empty() && settings_.sequencer_hosts == 1) {
    chosen = those([&](Node node) { return node == self_; });
  }
  return chosen.empty() ? those([](Node) { return true; }) : chosen;
}

// The capacity is shared among the frontends that carry the load. One with a few stray clients
// takes nothing from the others.
std::uint32_t FrontendDirectory::count_busy() const {
  constexpr std::uint64_t kBusyWithin = 8;  // Times less than the busiest.
  std::uint64_t most = 0;
  for (const auto& [frontend, entry] : entries_) most = std::max(most, entry.heartbeat.in_flight);
  return std::ranges::count_if(entries_, [&](const auto& each) {
    return each.second.heartbeat.in_flight > most / kBusyWithin;
  });
}

std::vector<Allowance> FrontendDirectory::share_rates() const {
  struct Demands {
    std::uint32_t limit = 0;
    std::vector<std::uint32_t> rates;
  };
  absl::btree_map<std::uint16_t, Demands> by_principal;
  for (const auto& [frontend, entry] : entries_) {
    for (const Demand& demand : entry.heartbeat.demands) {
      by_principal[demand.principal].limit = demand.limit;
      by_principal[demand.principal].rates.push_back(demand.rate);
    }
  }
  std::vector<Allowance> allowances;
  for (auto& [principal, demands] : by_principal) {
    const std::optional share = fair_share(demands.limit, demands.rates);
    if (share && allowances.size() < kMaxAllowances) allowances.push_back({principal, *share});
  }
  return allowances;
}

std::vector<FrontendId> FrontendDirectory::frontends() const {
  std::vector<FrontendId> all;
  for (const auto& [frontend, entry] : entries_) all.push_back(frontend);
  return all;
}

// A frontend inside this process costs no datagrams, so it need not linger.
Grant FrontendDirectory::grant(FrontendId frontend, Duration linger) const {
  return {.rate = settings_.capacity / std::max(busy_, 1U),
          .linger = frontend.node() == self_ ? 0ns : linger,
          .allowances = allowances_};
}

}  // namespace tidelock::nopaxos
