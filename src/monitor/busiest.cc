#include "monitor/busiest.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "admin/status/host_text.h"

namespace tidelock::monitor {
namespace {

using Json = nlohmann::ordered_json;
using frontend::Usage;

// A Host holds an IPv4 address in its IPv6 form.
Busy named(const Usage& usage, const std::vector<leases::Principal>& principals) {
  Busy busy{usage.principal == frontend::kStrangers ? "(keys not in force)"
                                                    : fmt::format("(number {})", usage.principal),
            server::host_text(usage.host), usage.rate};
  for (const leases::Principal& principal : principals) {
    if (leases::principal_of(principal.credential) != usage.principal) continue;
    busy.principal = principal.name;
    if (principal.policy.quota.rate != leases::kUnlimited) busy.limit = principal.policy.quota.rate;
  }
  return busy;
}

}  // namespace

Busiest busiest_in(const server::ClusterStatus& status,
                   const std::vector<leases::Principal>& principals) {
  // Sums come first: a host that spreads its calls over all frontends may lead at none of them.
  const auto merge = [&](std::vector<Usage> frontend::Stats::*list) {
    std::map<std::pair<leases::PrincipalId, frontend::Host>, std::uint64_t> sums;
    for (const server::FrontendReport* report : status.frontends()) {
      for (const Usage& usage : report->stats.*list)
        sums[{usage.principal, usage.host}] += usage.rate;
    }
    std::vector<Usage> ranked;
    for (const auto& [who, rate] : sums) rank(ranked, {who.first, who.second, rate});
    std::vector<Busy> busiest(ranked.size());
    std::ranges::transform(ranked, busiest.begin(),
                           [&](const Usage& usage) { return named(usage, principals); });
    return busiest;
  };
  return {merge(&frontend::Stats::busiest_principals), merge(&frontend::Stats::busiest_hosts)};
}

Json busiest_json(const Busiest& busiest) {
  Json json{{"principals", Json::array()}, {"hosts", Json::array()}};
  for (const Busy& busy : busiest.principals) {
    json["principals"].push_back({{"principal", busy.principal},
                                  {"rate", busy.rate},
                                  {"limit", busy.limit ? Json(*busy.limit) : Json()}});
  }
  for (const Busy& busy : busiest.hosts) {
    json["hosts"].push_back(
        {{"host", busy.host}, {"principal", busy.principal}, {"rate", busy.rate}});
  }
  return json;
}

}  // namespace tidelock::monitor
