#include "admin/old_clients.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <vector>

#include "admin/host_text.h"

namespace tidelock::server {

std::string describe_old_clients(const ClusterStatus& status,
                                 std::span<const leases::Principal> principals) {
  frontend::Stats all;
  for (const FrontendReport* report : status.frontends()) all += report->stats;
  if (all.old_clients == 0) return {};

  std::vector<std::string> parts;
  std::uint64_t unnamed = all.old_clients;
  for (const frontend::Usage& host : all.old_client_hosts) {
    std::string name = std::to_string(host.principal);
    for (const leases::Principal& principal : principals) {
      if (leases::principal_of(principal.credential) == host.principal) name = principal.name;
    }
    parts.push_back(fmt::format("{} (principal {})", host_text(host.host), name));
    unnamed -= host.rate;
  }
  if (unnamed > 0) parts.emplace_back("and more hosts");
  return fmt::format(
      "clients of release 0.2, which cannot follow a change of replicas, are connected "
      "from {}; upgrade or stop them first (a stopped one can stay listed for up to 5 minutes)",
      absl::StrJoin(parts, ", "));
}

bool may_hide_old_clients(const ClusterStatus& status) {
  const std::optional leader = status.leader();
  if (!leader || status.replicas[*leader]->possibly_old_clients == 0) return false;
  const auto is_young = [](const auto& report) {
    return report && !report->peers.recent_frontends;
  };
  const auto is_silent = [&](Member one) { return !status.lists(one) || !status.process(one); };
  const auto heard_a_silent_one = [&](const PeersReport* report) {
    return std::ranges::any_of(members_in(report->recent_frontends.value_or(NodeBits{})),
                               is_silent);
  };
  return status.frontends().empty() || std::ranges::any_of(status.sequencers, is_young) ||
         std::ranges::any_of(status.proxies, is_young) ||
         std::ranges::any_of(status.all_peers(), heard_a_silent_one);
}

}  // namespace tidelock::server
